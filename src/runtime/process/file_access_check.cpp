#include "runtime/process/file_access_check.h"

#include <fmt/core.h>
#include <grp.h>
#include <pwd.h>
#include <sys/fsuid.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <future>

#include "common/error.h"
#include "runtime/disk/key_directory.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

// Affects only the calling thread. The C library's setgroups would change all threads.
void adopt_file_permissions(const passwd& account) {
  std::vector<gid_t> groups(NGROUPS_MAX);
  int group_count = NGROUPS_MAX;
  getgrouplist(account.pw_name, account.pw_gid, groups.data(), &group_count);
  syscall(SYS_setgroups, group_count, groups.data());
  setfsgid(account.pw_gid);
  setfsuid(account.pw_uid);
}

Status read_secret_files(const NodeConfig& config) {
  if (!config.key_directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(load_keyring(config.key_directory));
    TICKWIRE_RETURN_IF_ERROR(load_api_credentials(config.key_directory));
  }
  for (const std::string& path :
       {config.api_certificate_file, config.api_key_file, config.store.password_file}) {
    if (!path.empty()) {
      TICKWIRE_RETURN_IF_ERROR(read_file(path));
    }
  }
  return {};
}

}  // namespace

std::optional<Finding> check_file_access(const NodeConfig& config, const std::string& user) {
  passwd account{};
  passwd* found = nullptr;
  std::array<char, 16384> buffer{};
  getpwnam_r(user.c_str(), &account, buffer.data(), buffer.size(), &found);
  // Other checks report the files that root cannot read either.
  if (geteuid() != 0 || found == nullptr || !read_secret_files(config).is_ok()) {
    return std::nullopt;
  }
  const Status status = std::async(std::launch::async, [&] {
                          adopt_file_permissions(account);
                          return read_secret_files(config);
                        }).get();
  return status.is_ok()
             ? Finding{Severity::kOk, "file_access",
                       fmt::format("the user {} can read the keys and TLS files", user)}
             : Finding{
                   Severity::kError, "file_access",
                   fmt::format("as the user {}: {}; run chown, or name the node's user with --user",
                               user, status.get_message())};
}

}  // namespace tickwire
