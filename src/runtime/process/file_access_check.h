// Root can read every file, so the other checks of `doctor` pass for it where the node would fail.
#pragma once

#include <optional>

#include "runtime/process/diagnostics.h"

namespace tickwire {

// Checks that `user`, a name or a uid, can read the keys and the TLS files of `config`. The default
// is "tickwire", if that account exists. Returns nullopt if the caller is not root.
std::optional<Finding> check_file_access(const NodeConfig& config,
                                         const std::optional<std::string>& user);

}  // namespace tickwire
