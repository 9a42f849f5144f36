#include "runtime/disk/key_directory.h"

#include <fmt/format.h>

#include <algorithm>

#include "common/byte_stream.h"
#include "common/error.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"
#include "transport/base64.h"

namespace tickwire {
namespace {

constexpr std::size_t kMinCredentialSize = 32;
constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";

std::filesystem::path get_keyring_path(const std::filesystem::path& directory) {
  return directory / "cluster.keys";
}

std::filesystem::path get_credential_path(const std::filesystem::path& directory, ApiRole role) {
  return directory / fmt::format("{}.credentials", to_string(role));
}

bool has_file(const std::filesystem::path& path) {
  std::error_code error;
  return std::filesystem::exists(path, error);
}

Status load_credential_file(const std::filesystem::path& path,
                            std::vector<std::string>& credentials) {
  const Result<std::string> content = read_file(path);
  if (!content.is_ok()) {
    return content.get_status().get_code() == StatusCode::kNotFound ? Status()
                                                                    : content.get_status();
  }
  const std::size_t start = content->starts_with(kByteOrderMark) ? kByteOrderMark.size() : 0;
  std::size_t line_number = 0;
  for (std::string& line : split_text(content->substr(start), '\n')) {
    ++line_number;
    line.erase(line.find_last_not_of(" \t\r") + 1);
    line.erase(0, line.find_first_not_of(" \t"));
    if (line.empty() || line.starts_with('#')) {
      continue;
    }
    if (line.size() < kMinCredentialSize ||
        !std::ranges::all_of(line, [](char c) { return c > ' ' && c <= '~'; })) {
      return make_error(StatusCode::kInvalidArgument,
                        "{}:{}: a credential must have at least {} printable ASCII characters "
                        "and no space",
                        path.string(), line_number, kMinCredentialSize);
    }
    credentials.push_back(line);
  }
  if (credentials.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "{} has no credential; add one, or delete the file to disable its role",
                      path.string());
  }
  return {};
}

}  // namespace

std::string_view to_string(ApiRole role) {
  return std::array{"admin", "issuer", "reader"}.at(static_cast<std::size_t>(role));
}

bool ApiCredentials::accepts_credential(ApiRole role, std::string_view credential) const {
  return std::ranges::any_of(get_list(role), [&](const std::string& known) {
    return compare_in_constant_time(to_byte_span(known), to_byte_span(credential));
  });
}

Status generate_key_directory(const std::filesystem::path& directory) {
  for (const auto& path :
       {get_keyring_path(directory), get_credential_path(directory, ApiRole::kAdmin),
        get_credential_path(directory, ApiRole::kIssuer)}) {
    if (has_file(path)) {
      return make_error(StatusCode::kAlreadyExists, "{} exists; keys are never overwritten",
                        path.string());
    }
  }
  TICKWIRE_RETURN_IF_ERROR(create_directory_tree(directory));
  for (const ApiRole role : {ApiRole::kAdmin, ApiRole::kIssuer}) {
    TICKWIRE_RETURN_IF_ERROR(save_api_credentials(directory, role, {generate_api_credential()}));
  }
  SystemEntropy entropy;
  return save_keyring(directory, Keyring::generate(entropy));
}

Status generate_key_directory_if_missing(const std::filesystem::path& directory) {
  return has_file(get_keyring_path(directory)) ? Status() : generate_key_directory(directory);
}

Result<Keyring> load_keyring(const std::filesystem::path& directory) {
  const std::filesystem::path path = get_keyring_path(directory);
  const Result<std::string> content = read_file(path);
  if (!content.is_ok()) {
    // New keys would disconnect a node whose keys are only unreadable from its cluster.
    std::error_code error;
    const bool is_missing = !std::filesystem::exists(path, error) && !error;
    return make_error(StatusCode::kInvalidArgument, "{}{}", content.get_status().get_message(),
                      is_missing ? "; `keys generate` creates a key directory" : "");
  }
  Result<Keyring> keyring = Keyring::parse(*content);
  if (!keyring.is_ok()) {
    return make_error(StatusCode::kInvalidArgument, "{}: {}", path.string(),
                      keyring.get_status().get_message());
  }
  return keyring;
}

Status save_keyring(const std::filesystem::path& directory, const Keyring& keyring) {
  return write_private_file(get_keyring_path(directory), keyring.format());
}

Result<ApiCredentials> load_api_credentials(const std::filesystem::path& directory) {
  ApiCredentials credentials;
  TICKWIRE_RETURN_IF_ERROR(
      load_credential_file(get_credential_path(directory, ApiRole::kAdmin), credentials.admin));
  TICKWIRE_RETURN_IF_ERROR(
      load_credential_file(get_credential_path(directory, ApiRole::kIssuer), credentials.issuer));
  TICKWIRE_RETURN_IF_ERROR(
      load_credential_file(get_credential_path(directory, ApiRole::kReader), credentials.reader));
  if (credentials.admin.empty() && credentials.issuer.empty() && credentials.reader.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      "the key directory {} has no credential in admin.credentials, "
                      "issuer.credentials or reader.credentials",
                      directory.string());
  }
  for (const ApiRole role : kApiRoles) {
    const std::vector<std::string>& list = credentials.get_list(role);
    for (const ApiRole other : kApiRoles) {
      if (role < other &&
          std::ranges::find_first_of(list, credentials.get_list(other)) != list.end()) {
        return make_error(StatusCode::kInvalidArgument,
                          "{}.credentials and {}.credentials in {} share a credential",
                          to_string(role), to_string(other), directory.string());
      }
    }
  }
  return credentials;
}

Status save_api_credentials(const std::filesystem::path& directory, ApiRole role,
                            const std::vector<std::string>& credentials) {
  return write_private_file(get_credential_path(directory, role),
                            fmt::format("{}\n", fmt::join(credentials, "\n")));
}

std::string generate_api_credential() {
  Secret secret{};
  SystemEntropy().fill_bytes(secret);
  return encode_base64(secret);
}

}  // namespace tickwire
