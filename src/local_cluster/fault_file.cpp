#include "local_cluster/fault_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <thread>

#include "common/error.h"
#include "local_cluster/faulty_peer_link.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

using Words = std::array<std::uint64_t, sizeof(NodeConditions) / sizeof(std::uint64_t)>;
static_assert(sizeof(Words) == sizeof(NodeConditions) &&
              std::is_trivially_copyable_v<NodeConditions>);

Status inject_write_fault(const FaultFile* faults, const std::string& path) {
  if (!faults->load().is_disk_full) {
    return {};
  }
  errno = ENOSPC;
  return make_system_error("cannot write " + path);
}

// Ends early when the fault is removed.
void inject_sync_delay(const FaultFile* faults) {
  const TimePoint start_time = read_monotonic_clock();
  for (Duration remaining = faults->load().fsync_delay; remaining > Duration::zero();
       remaining = start_time + faults->load().fsync_delay - read_monotonic_clock()) {
    std::this_thread::sleep_for(std::min<Duration>(remaining, 50ms));
  }
}

class FaultInjectingFile final : public WritableFile {
 public:
  FaultInjectingFile(std::unique_ptr<WritableFile> file, std::string path, const FaultFile* faults)
      : file_(std::move(file)), path_(std::move(path)), faults_(faults) {}

  Status append(ByteSpan bytes) override {
    TICKWIRE_RETURN_IF_ERROR(inject_write_fault(faults_, path_));
    return file_->append(bytes);
  }

  Status sync() override {
    inject_sync_delay(faults_);
    return file_->sync();
  }

 private:
  std::unique_ptr<WritableFile> file_;
  std::string path_;
  const FaultFile* faults_;
};

}  // namespace

Result<std::unique_ptr<FaultFile>> FaultFile::open(const std::filesystem::path& path) {
  const FileDescriptor file(::open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0600));
  void* mapping = MAP_FAILED;
  if (file.is_open() && ftruncate(file.get(), sizeof(Words)) == 0) {
    mapping = mmap(nullptr, sizeof(Words), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  }
  if (mapping == MAP_FAILED) {
    return make_system_error("cannot map the fault file " + path.string());
  }
  return std::unique_ptr<FaultFile>(
      new FaultFile(static_cast<std::atomic<std::uint64_t>*>(mapping)));
}

FaultFile::~FaultFile() { munmap(words_, sizeof(Words)); }

void FaultFile::store(const NodeConditions& faults) {
  Words words{};
  std::memcpy(words.data(), &faults, sizeof faults);
  for (std::size_t index = 0; index < words.size(); ++index) {
    words_[index] = words[index];
  }
}

NodeConditions FaultFile::load() const {
  Words words{};
  for (std::size_t index = 0; index < words.size(); ++index) {
    words[index] = words_[index];
  }
  return std::bit_cast<NodeConditions>(words);
}

FaultInjector::FileResult FaultFile::create_faulty_file(
    const std::string& path, const std::function<FileResult()>& create_file) const {
  TICKWIRE_RETURN_IF_ERROR(inject_write_fault(this, path));
  FileResult file = create_file();
  TICKWIRE_RETURN_IF_ERROR(file);
  return {std::make_unique<FaultInjectingFile>(*std::move(file), path, this)};
}

std::unique_ptr<PeerInputFilter> FaultFile::create_peer_input_filter(std::uint64_t seed) const {
  return std::make_unique<FaultyPeerLink>(seed);
}

}  // namespace tickwire
