// Root can read every file, so the other checks of `doctor` pass for it where the node would fail.
#pragma once

#include <optional>

#include "runtime/process/diagnostics.h"

namespace tickwire {

// Checks that `user` can read the keys and the TLS files of `config`. Returns nullopt if the caller
// is not root, or `user` does not exist.
std::optional<Finding> check_file_access(const NodeConfig& config, const std::string& user);

}  // namespace tickwire
