#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

class PasswordRedactionTest : public ClusterTest {};

TEST_F(PasswordRedactionTest, NoErrorHasThePasswordOfAnArgument) {
  const std::string keys = get_path("keys");
  ASSERT_EQ(run_command({kTestServer, "keys", "generate", keys}).exit_status, 0);
  const std::string url = "postgresql://user:hunter2@127.0.0.1:1/" + std::string(80, 'd');
  const std::string long_url = "postgresql://user:hunter2" + std::string(80, 'x') + "@127.0.0.1:1";
  for (std::vector<std::string> arguments : std::vector<std::vector<std::string>>{
           {"store", "status", "--store-uri=" + url},
           {"store", "status", "postgresql://user:a@b hunter2@127.0.0.1:1/d"},
           {"store", "status", "postgresql://127.0.0.1:1/d?password=hunter2"},
           {"store", "status", "--config", url},
           {"node", "--threads", long_url},
           {"match", "list", "--api-url=user:hunter2@127.0.0.1:1"},
           {"match", "list", "--api-url=http://user:hunter2@127.0.0.1:1", "--key-directory",
            keys}}) {
    arguments.insert(arguments.begin(), kTestServer);
    const CommandResult result = run_command(std::move(arguments));
    EXPECT_NE(result.exit_status, 0);
    EXPECT_THAT(result.output, testing::Not(testing::HasSubstr("hunter2")));
  }
}

}  // namespace
}  // namespace tickwire::test
