// A log file whose sync costs half the CPU time of write and fdatasync (journal/journal-sync.md).
// It overwrites zeros that were written earlier, so that no metadata changes, and bypasses the page
// cache.
#pragma once

#include <array>
#include <optional>

#include "journal/file_system.h"
#include "runtime/disk/synced_size_file.h"
#include "runtime/system/system.h"

namespace tickwire {

class DirectLogFile final : public WritableFile {
 public:
  // `file` is empty and was opened with O_RDWR and O_DSYNC. `path` names it in errors.
  DirectLogFile(FileDescriptor file, std::string path);
  // Writes what is buffered, and removes the zeros.
  ~DirectLogFile() override;

  Status append(ByteSpan bytes) override;
  Status sync() override;

 private:
  static constexpr std::size_t kBlockBytes = 4096;
  struct alignas(kBlockBytes) Block {
    std::array<std::byte, kBlockBytes> bytes{};
  };

  Status write_first_batch();
  Status write_padded_batch();
  Status write_buffer(std::size_t byte_count);
  [[nodiscard]] Status verify_sentinel_block() const;
  void update_sentinel_block(std::size_t complete_block_count);

  FileDescriptor file_;
  std::string path_;
  std::optional<SyncedSizeFile> size_file_{path_};
  std::vector<Block> blocks_;  // The file's content from `buffer_offset_`, followed by zeros.
  // The last block before `buffer_offset_` that is not all zeros.
  Block sentinel_block_;
  std::optional<std::uint64_t> sentinel_offset_;
  std::uint64_t buffer_offset_ = 0;
  std::uint64_t synced_size_ = 0;
  std::uint64_t size_ = 0;
  std::uint64_t padded_size_ = 0;
  bool has_failed_ = false;
};

}  // namespace tickwire
