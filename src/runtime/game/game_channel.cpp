#include "runtime/game/game_channel.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

namespace tickwire {

void GameMemory::Unmapper::operator()(GameMemory* memory) const {
  munmap(memory, sizeof(GameMemory));
}

Result<FileDescriptor> GameMemory::create_file() {
  FileDescriptor file(memfd_create("tickwire-game", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (!file.is_open() || ftruncate(file.get(), sizeof(GameMemory)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return make_system_error("creating the shared memory of a game process");
  }
  return file;
}

Result<GameMemory::Mapping> GameMemory::map_file(const FileDescriptor& file) {
  void* const address =
      mmap(nullptr, sizeof(GameMemory), PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (address == MAP_FAILED) {
    return make_system_error("mapping the shared memory of a game process");
  }
  madvise(address, sizeof(GameMemory), MADV_DONTDUMP);
  return Mapping(static_cast<GameMemory*>(address));
}

}  // namespace tickwire
