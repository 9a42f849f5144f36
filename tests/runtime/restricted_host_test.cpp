// The users, permissions and file systems that a node meets in containers and on managed hosts.
#include <fcntl.h>
#include <sys/fsuid.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <atomic>
#include <future>

#include "runtime/disk/disk_file_system.h"
#include "runtime/disk/journal_guard.h"
#include "runtime/disk/key_directory.h"
#include "runtime/process/file_access_check.h"
#include "support/runtime_fixture.h"

namespace {
std::atomic<bool> reports_no_free_inodes = false;
}  // namespace

// Replaces the C library's function, since no local file system reports this while it has room.
// NOLINTNEXTLINE(readability-inconsistent-declaration-parameter-name)
extern "C" int statvfs(const char* path, struct statvfs* attributes) noexcept {
  const tickwire::FileDescriptor file(open(path, O_PATH | O_CLOEXEC));
  const int result = file.is_open() ? fstatvfs(file.get(), attributes) : -1;
  if (reports_no_free_inodes) {
    attributes->f_files = 1000;
    attributes->f_ffree = attributes->f_favail = 0;
  }
  return result;
}

namespace tickwire::test {
namespace {

namespace fs = std::filesystem;
using RestrictedHostTest = DirectoryTest;

constexpr uid_t kUidWithoutAccount = 61'234;

TEST_F(RestrictedHostTest, DoctorChecksTheKeysAsAUidWithoutAnAccount) {
  NodeConfig config;
  config.key_directory = get_path("keys");
  ASSERT_TRUE(generate_key_directory(config.key_directory).is_ok());
  const auto get_severity = [&](const std::string& user) {
    const std::optional<Finding> finding = check_file_access(config, user);
    return finding ? std::optional(finding->severity) : std::nullopt;
  };
  EXPECT_EQ(get_severity("no-such-account"), Severity::kError);
  if (geteuid() != 0) {  // Only root can act as another user.
    EXPECT_EQ(get_severity(std::to_string(kUidWithoutAccount)), std::nullopt);
    return;
  }
  EXPECT_EQ(get_severity(std::to_string(kUidWithoutAccount)), Severity::kError);
  ASSERT_EQ(chown(get_path().c_str(), kUidWithoutAccount, 0), 0);
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(get_path())) {
    ASSERT_EQ(chown(entry.path().c_str(), kUidWithoutAccount, 0), 0);
  }
  EXPECT_EQ(get_severity(std::to_string(kUidWithoutAccount)), Severity::kOk);
}

TEST_F(RestrictedHostTest, JournalOpensBelowADirectoryThatCannotBeListed) {
  fs::create_directory(get_path("data"));
  fs::permissions(get_path("data"), fs::perms::all);
  fs::permissions(get_path(),
                  fs::perms::owner_exec | fs::perms::group_exec | fs::perms::others_exec);
  // Root ignores permissions, so the thread acts as another user.
  std::async(std::launch::async, [&] {
    setfsuid(kUidWithoutAccount);
    EXPECT_NE(sync_directory(get_path()).get_message(), "");
    EXPECT_EQ(
        JournalGuard::open(get_path("data"), get_path("data/journal")).get_status().get_message(),
        "");
  }).get();
  fs::permissions(get_path(), fs::perms::owner_all);
}

TEST_F(RestrictedHostTest, VolumeThatReportsNoFreeInodesHasSpaceIfItCreatesFiles) {
  const DiskFileSystem files(get_path());
  reports_no_free_inodes = true;
  const Result<std::uint64_t> free_bytes = files.get_free_bytes();
  reports_no_free_inodes = false;
  EXPECT_EQ(free_bytes.get_status().get_message(), "");
  EXPECT_TRUE(fs::is_empty(get_path()));
}

}  // namespace
}  // namespace tickwire::test
