// Restores a running node's journal files if they are deleted, moved or replaced.
#pragma once

#include <array>
#include <filesystem>
#include <map>

#include "journal/journal_writer.h"
#include "runtime/system/system.h"

namespace tickwire {

// A write to a deleted file succeeds, but its data is lost when the file is closed. So this class
// keeps a descriptor of each segment that an open replica needs, and copies the segment back if its
// path no longer refers to it. Not thread-safe.
class JournalGuard {
 public:
  // Creates both directories, and locks them for as long as the result exists. Returns
  // kFailedPrecondition if another node has locked one, under whatever path.
  static Result<JournalGuard> open(std::filesystem::path data_directory,
                                   std::filesystem::path journal_directory);

  // Call it after each commit. Its records count as durable only if this succeeds.
  Status hold_segments(JournalWriter& writer);

  enum class Scope : std::uint8_t { kLastSegment, kAllSegments };
  // Call it before each commit. Restores what was deleted, moved or replaced, and then makes
  // `writer` start a new segment. Reports synced records that are gone to `writer`.
  Status restore_segments(JournalWriter& writer, Scope scope);

  [[nodiscard]] std::uint64_t get_restored_count() const { return restored_count_; }

 private:
  struct Lock {
    std::filesystem::path path;
    FileDescriptor directory;
  };
  struct Segment {
    std::filesystem::path path;
    FileDescriptor file;  // Closed if the segment has no records and was missing.
    std::uint64_t synced_size = 0;
    bool is_lost = false;
  };

  JournalGuard() = default;
  Status lock_directories();
  Status restore_segment(Segment& segment);
  static void record_data_loss(JournalWriter& writer, SegmentIndex index, Segment& segment);
  [[nodiscard]] const std::filesystem::path& get_journal_path() const { return locks_.back().path; }

  std::array<Lock, 2> locks_;
  std::map<SegmentIndex, Segment> segments_;
  std::uint64_t restored_count_ = 0;
};

}  // namespace tickwire
