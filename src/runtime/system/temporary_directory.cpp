#include "runtime/system/temporary_directory.h"

#include <cstdlib>

#include "common/error.h"
#include "runtime/system/system.h"

namespace tickwire {

Result<std::unique_ptr<TemporaryDirectory>> TemporaryDirectory::create() {
  std::error_code error;
  const std::filesystem::path parent = std::filesystem::temp_directory_path(error);
  if (error) {
    return make_error(StatusCode::kInternal, "TMPDIR is not usable: {}", error.message());
  }
  std::string path = std::filesystem::absolute(parent) / "tickwire-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    return make_system_error("cannot create a directory in " + parent.string());
  }
  return std::unique_ptr<TemporaryDirectory>(new TemporaryDirectory(path));
}

TemporaryDirectory::~TemporaryDirectory() {
  std::error_code error;
  std::filesystem::remove_all(path_, error);
}

}  // namespace tickwire
