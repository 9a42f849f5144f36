// The secrets of a cluster, in one directory that every node has a copy of:
//   cluster.keys         the Keyring
//   admin.credentials    bearer credentials of the HTTP API, one per line; several while rotating
//   issuer.credentials
//   reader.credentials   optional
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <vector>

#include "transport/keyring.h"

namespace tickwire {

// The issuer role issues connect tokens, and the admin role does everything else. The reader role
// does the part of that which only reads.
enum class ApiRole : std::uint8_t { kAdmin, kIssuer, kReader };
inline constexpr std::array kApiRoles{ApiRole::kAdmin, ApiRole::kIssuer, ApiRole::kReader};

// Returns "admin", "issuer" or "reader".
std::string_view to_string(ApiRole role);

// A client sends the last credential of a role, and a node accepts each.
struct ApiCredentials {
  std::vector<std::string> admin;
  std::vector<std::string> issuer;
  std::vector<std::string> reader{};

  [[nodiscard]] const std::vector<std::string>& get_list(ApiRole role) const {
    return *std::array{&admin, &issuer, &reader}.at(static_cast<std::size_t>(role));
  }
  [[nodiscard]] bool accepts_credential(ApiRole role, std::string_view credential) const;
};

// Creates `directory` with new secrets. Fails with kAlreadyExists if it holds any of the files.
Status generate_key_directory(const std::filesystem::path& directory);
// Does the same unless `directory` holds a keyring.
Status generate_key_directory_if_missing(const std::filesystem::path& directory);

Result<Keyring> load_keyring(const std::filesystem::path& directory);
Status save_keyring(const std::filesystem::path& directory, const Keyring& keyring);

// A role whose file is missing has no credential, but one of the files must exist.
Result<ApiCredentials> load_api_credentials(const std::filesystem::path& directory);
Status save_api_credentials(const std::filesystem::path& directory, ApiRole role,
                            const std::vector<std::string>& credentials);
std::string generate_api_credential();

}  // namespace tickwire
