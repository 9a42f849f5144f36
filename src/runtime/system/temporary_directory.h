#pragma once

#include <filesystem>
#include <memory>

#include "tickwire/status.h"

namespace tickwire {

// A new private directory under TMPDIR, which the destructor removes with its contents.
class TemporaryDirectory {
 public:
  static Result<std::unique_ptr<TemporaryDirectory>> create();
  TemporaryDirectory(const TemporaryDirectory&) = delete;
  TemporaryDirectory& operator=(const TemporaryDirectory&) = delete;
  ~TemporaryDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }

 private:
  explicit TemporaryDirectory(std::filesystem::path path) : path_(std::move(path)) {}

  std::filesystem::path path_;
};

}  // namespace tickwire
