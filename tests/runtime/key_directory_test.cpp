#include "runtime/disk/key_directory.h"

#include <sys/stat.h>
#include <unistd.h>

#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

using KeyDirectoryTest = DirectoryTest;

TEST_F(KeyDirectoryTest, GeneratesPrivateFilesAndNeverOverwritesThem) {
  ASSERT_TRUE(generate_key_directory(get_path("keys")).is_ok());
  const std::string keys = load_keyring(get_path("keys"))->format();

  EXPECT_THAT(generate_key_directory(get_path("keys")),
              is_error(StatusCode::kAlreadyExists, "cluster.keys"));
  EXPECT_TRUE(generate_key_directory_if_missing(get_path("keys")).is_ok());
  EXPECT_EQ(load_keyring(get_path("keys"))->format(), keys);
  for (const auto& entry : std::filesystem::directory_iterator(get_path("keys"))) {
    EXPECT_EQ(entry.status().permissions(), std::filesystem::perms(0600)) << entry;
  }
}

TEST_F(KeyDirectoryTest, RotationKeepsTheOwnerAndTheGroupsAccess) {
  ASSERT_TRUE(generate_key_directory(get_path()).is_ok());
  const std::filesystem::path path = get_path("cluster.keys");
  // Only root can give a file to another user.
  const uid_t owner = geteuid() == 0 ? 1234 : geteuid();
  ASSERT_EQ(chown(path.c_str(), owner, getegid()), 0);
  ASSERT_EQ(chmod(path.c_str(), 0644), 0);

  ASSERT_TRUE(save_keyring(get_path(), *load_keyring(get_path())).is_ok());
  struct stat attributes{};
  ASSERT_EQ(stat(path.c_str(), &attributes), 0);
  EXPECT_EQ(attributes.st_uid, owner);
  EXPECT_EQ(attributes.st_mode & 0777, 0640U);
}

TEST_F(KeyDirectoryTest, ReadsCredentialsWithByteOrderMarkCrlfAndComments) {
  const std::string first(32, 'a');
  const std::string second(40, 'b');
  write_file("issuer.credentials", "\xef\xbb\xbf" + first + "\r\n\r\n# new\r\n  " + second + " ");
  const ApiCredentials credentials = *load_api_credentials(get_path());

  EXPECT_THAT(credentials.issuer, testing::ElementsAre(first, second));
  EXPECT_TRUE(credentials.accepts_credential(ApiRole::kIssuer, first));
  EXPECT_FALSE(credentials.accepts_credential(ApiRole::kIssuer, first + "a"));
  EXPECT_FALSE(credentials.accepts_credential(ApiRole::kAdmin, first));
  EXPECT_FALSE(credentials.accepts_credential(ApiRole::kAdmin, ""));
}

TEST_F(KeyDirectoryTest, SuggestsNewKeysOnlyIfTheFileIsMissing) {
  const auto load_message = [&] { return load_keyring(get_path()).get_status().get_message(); };
  EXPECT_THAT(load_message(), testing::HasSubstr("keys generate"));

  // Unlike a file without permissions, a directory is also unreadable for root.
  std::filesystem::create_directory(get_path("cluster.keys"));
  EXPECT_THAT(load_message(), testing::HasSubstr("cannot read"));
  EXPECT_THAT(load_message(), testing::Not(testing::HasSubstr("keys generate")));
}

TEST_F(KeyDirectoryTest, RefusesAnEmptyCredentialFile) {
  ASSERT_TRUE(generate_key_directory(get_path()).is_ok());
  for (const char* text : {"", "# comment\r\n\r\n"}) {
    write_file("issuer.credentials", text);
    EXPECT_THAT(load_api_credentials(get_path()).get_status(),
                is_error(StatusCode::kInvalidArgument, "issuer.credentials has no credential"));
  }
}

TEST_F(KeyDirectoryTest, RefusesMissingShortAndSharedCredentials) {
  const auto load = [&] { return load_api_credentials(get_path()).get_status(); };
  EXPECT_THAT(load(), is_error(StatusCode::kInvalidArgument, "has no credential"));

  write_file("admin.credentials", "\nhunter2\n");
  EXPECT_THAT(load(), is_error(StatusCode::kInvalidArgument, "admin.credentials:2: "));
  EXPECT_THAT(load().get_message(), testing::Not(testing::HasSubstr("hunter2")));

  write_file("admin.credentials", std::string(32, 'a'));
  write_file("issuer.credentials", std::string(32, 'a'));
  EXPECT_THAT(load(), is_error(StatusCode::kInvalidArgument, "share a credential"));
}

}  // namespace
}  // namespace tickwire::test
