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
#include "common/text.h"
#include "runtime/disk/key_directory.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

struct Account {
  uid_t uid = 0;
  gid_t gid = 0;
  std::vector<gid_t> groups;
};

// A uid needs no entry in the user database, as in a container. Its gid is then the same number.
std::optional<Account> find_account(const std::string& user) {
  const std::optional<uid_t> uid = parse_integer<uid_t>(user);
  passwd entry{};
  passwd* found = nullptr;
  std::array<char, 16384> buffer{};
  uid ? getpwuid_r(*uid, &entry, buffer.data(), buffer.size(), &found)
      : getpwnam_r(user.c_str(), &entry, buffer.data(), buffer.size(), &found);
  if (found == nullptr) {
    return uid ? std::optional(Account{*uid, *uid}) : std::nullopt;
  }
  Account account{entry.pw_uid, entry.pw_gid, std::vector<gid_t>(NGROUPS_MAX)};
  int group_count = NGROUPS_MAX;
  getgrouplist(entry.pw_name, entry.pw_gid, account.groups.data(), &group_count);
  account.groups.resize(group_count);
  return account;
}

// Affects only the calling thread. The C library's setgroups would change all threads.
void adopt_file_permissions(const Account& account) {
  syscall(SYS_setgroups, account.groups.size(), account.groups.data());
  setfsgid(account.gid);
  setfsuid(account.uid);
}

Status read_secret_files(const NodeConfig& config) {
  if (!config.key_directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(load_keyring(config.key_directory));
    TICKWIRE_RETURN_IF_ERROR(load_api_credentials(config.key_directory));
  }
  for (const std::string& path :
       {config.api_certificate_file, config.api_key_file, config.client_certificate_file,
        config.client_key_file, config.store.password_file}) {
    if (!path.empty()) {
      TICKWIRE_RETURN_IF_ERROR(read_file(path));
    }
  }
  return {};
}

}  // namespace

std::optional<Finding> check_file_access(const NodeConfig& config,
                                         const std::optional<std::string>& user) {
  const std::string name = user.value_or("tickwire");
  const std::optional<Account> account = find_account(name);
  if (user && !account) {
    return Finding{Severity::kError, "file_access",
                   fmt::format("--user {} is neither an account nor a uid", quote_text(name))};
  }
  // Other checks report the files that root cannot read either.
  if (geteuid() != 0 || !account || !read_secret_files(config).is_ok()) {
    return std::nullopt;
  }
  const Status status = std::async(std::launch::async, [&] {
                          adopt_file_permissions(*account);
                          return read_secret_files(config);
                        }).get();
  return status.is_ok()
             ? Finding{Severity::kOk, "file_access",
                       fmt::format("the user {} can read the keys and TLS files", name)}
             : Finding{
                   Severity::kError, "file_access",
                   fmt::format("as the user {}: {}; run chown, or name the node's user with --user",
                               name, status.get_message())};
}

}  // namespace tickwire
