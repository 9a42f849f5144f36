#pragma once

#include <string>

namespace tickwire {

// The node settings replay.*.
struct ObjectStoreOptions {
  std::string bucket_url;  // Empty turns the upload off. Has no trailing slash.
  std::string key_prefix;
  std::string region;
  std::string credentials_file;
  std::string ca_file;
  bool allows_plaintext = false;
};

}  // namespace tickwire
