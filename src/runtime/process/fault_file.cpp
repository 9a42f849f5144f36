#include "runtime/process/fault_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "runtime/system/system.h"

namespace tickwire {
namespace {

using Words = std::array<std::uint64_t, sizeof(NodeConditions) / sizeof(std::uint64_t)>;
static_assert(sizeof(Words) == sizeof(NodeConditions) &&
              std::is_trivially_copyable_v<NodeConditions>);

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

}  // namespace tickwire
