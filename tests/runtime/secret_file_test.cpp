// Files with a secret, as an editor or a template may save them.
#include "local_cluster/local_postgres.h"
#include "runtime/replays/object_store.h"
#include "runtime/sql/store_connector.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

class SecretFileTest : public DirectoryTest {};

TEST_F(SecretFileTest, CredentialWithQuotesOrACommentIsRefused) {
  for (const std::string value : {"\"key\"", "'key'", "key  # A comment.", "key ; A comment."}) {
    const ObjectStoreOptions options{
        .bucket_url = "http://127.0.0.1:1/bucket",
        .key_prefix = "replays",
        .credentials_file = write_file(
            "credentials", "aws_secret_access_key = secret\naws_access_key_id = " + value)};
    EXPECT_THAT(ObjectStore::open(options).get_status().get_message(),
                HasSubstr("has quotes or a comment in the value of aws_access_key_id"));
  }
}

TEST_F(SecretFileTest, BlankLinesAfterAPasswordAreIgnoredAndOtherWhiteSpaceIsReported) {
  const auto postgres = *LocalPostgres::start({.directory = get_path()});
  const std::string password = parse_postgres_url(postgres->get_url())->front().at("password");
  const auto get_error = [&](const std::string& content) {
    StoreConnector connector({.url = postgres->get_url(),
                              .password_file = write_file("password", content),
                              .requires_synchronous_standby = false});
    return connector.connect().get_status().get_message();
  };
  EXPECT_EQ(get_error(password + "\r\n  \n"), "");
  EXPECT_THAT(get_error(password + " \n"), HasSubstr("store.password_file has white space"));
}

}  // namespace
}  // namespace tickwire::test
