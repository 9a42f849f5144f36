#include "runtime/process/node_config.h"

#include "runtime/sql/postgres_url.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

using Flags = std::map<std::string, std::string>;

class NodeConfigTest : public DirectoryTest {
 protected:
  Result<NodeConfig> load_text(std::string_view text, const Flags& flags = {}) {
    return load_node_config(write_file("node.toml", text), flags);
  }

  void expect_error(std::string_view text, const std::string& message, const Flags& flags = {}) {
    EXPECT_THAT(load_text(text, flags).get_status(),
                is_error(StatusCode::kInvalidArgument, message));
  }
};

TEST_F(NodeConfigTest, DefaultsListenOnlyOnLoopback) {
  const NodeConfig config = *load_node_config({}, {{"standalone", "true"}});

  EXPECT_TRUE(config.client.bind_address.is_loopback());
  EXPECT_TRUE(config.peer.bind_address.is_loopback());
  EXPECT_TRUE(config.api_address.is_loopback());
  EXPECT_FALSE(config.enables_fault_injection);
  EXPECT_EQ(config.failure_timeout, 100ms);
}

TEST_F(NodeConfigTest, FlagsOverrideTheFileAndPathsStartAtTheFile) {
  const NodeConfig config = *load_text(
      "name = 'a'\nthreads = 2\nkey_directory = 'keys'\n"
      "[client]\nbind = '0.0.0.0:7000'\nadvertise = '192.0.2.1:17000'\n"
      "[store]\nurl = 'postgresql://127.0.0.1:1,127.0.0.1:2/d'\n"
      "[journal]\nquota_mib = 1024.0\n",
      {{"threads", "8"}});

  EXPECT_EQ(config.name, "a");
  EXPECT_EQ(config.thread_count, 8);
  EXPECT_EQ(config.key_directory, get_path("keys"));
  EXPECT_THAT(config.client.advertised_addresses,
              testing::ElementsAre(*parse_address("192.0.2.1:17000")));
  EXPECT_EQ(config.store.url, "postgresql://127.0.0.1:1,127.0.0.1:2/d");
  EXPECT_EQ(config.journal.quota_bytes, 1 << 30);
}

TEST_F(NodeConfigTest, PathsInTheStoreUrlStartAtTheFile) {
  const auto load_url = [&](const std::string& url) {
    return load_text("standalone = true\nstore.url = '" + url + "'")->store.url;
  };
  EXPECT_EQ(load_url("sqlite:a.sqlite"), "sqlite:" + std::string(get_path("a.sqlite")));
  EXPECT_EQ(load_url("sqlite:/a.sqlite"), "sqlite:/a.sqlite");
  const PostgresSettings settings =
      parse_postgres_url(
          load_url("postgresql://h/d?sslrootcert=ca.pem&sslcert=%2Fa.pem&sslkey=a.key"))
          ->front();
  EXPECT_EQ(settings.at("sslrootcert"), get_path("ca.pem"));
  EXPECT_EQ(settings.at("sslcert"), "/a.pem");
  EXPECT_EQ(settings.at("sslkey"), get_path("a.key"));
  expect_error("store.url = 'sqlite::memory:'", "store.url is invalid");
}

TEST_F(NodeConfigTest, ReadsAFileWithByteOrderMarkAndCrlf) {
  EXPECT_EQ(load_text("\xef\xbb\xbf# comment\r\n\r\nstandalone = true\r\nzone = 'z'\r\n")->zone,
            "z");
}

TEST_F(NodeConfigTest, ErrorsNameFileLineAndKey) {
  expect_error("\n[client]\nbnid = 'x'", "node.toml:3: unknown key \"client.bnid\"");
  expect_error("\nthreads = 0",
               "node.toml:2: threads must be an integer from 1 to 256, but is \"0\"");
  expect_error("threads = -1", "node.toml:1: threads must be an integer from 1");
  expect_error("threads = 1.5", "node.toml:1: threads must be an integer from 1");
  expect_error("threads = '4'", "node.toml:1: threads must be an integer");
  expect_error("standalone = 1", "node.toml:1: standalone must be true or false");
  expect_error("name = 'a b'", "node.toml:1: name must be 1 to 64 characters");
  expect_error("api.bind = 'localhost:1'", "node.toml:1: api.bind must be IPV4:PORT");
  expect_error("client.advertise = [1]", "node.toml:1: client.advertise must be an array");
  expect_error("store.url = 'a:1'", "node.toml:1: store.url is invalid");
  expect_error("\n\nname = ", "node.toml:3: ");
  expect_error("", "--failure-timeout-ms must be an integer", {{"failure_timeout_ms", "1s"}});
  EXPECT_THAT(load_node_config(get_path("missing.toml"), {}).get_status(),
              is_error(StatusCode::kInvalidArgument, "missing.toml"));
}

TEST_F(NodeConfigTest, RefusesToServeOtherHostsWithoutKeys) {
  for (const char* key : {"client.bind", "peer.bind", "api.bind"}) {
    expect_error("standalone = true", "key_directory is required to serve a non-loopback address",
                 {{key, "192.0.2.1:7000"}});
  }
  expect_error("store.url = 'postgresql://127.0.0.1:1'", "key_directory is required");
}

TEST_F(NodeConfigTest, PlaintextApiOnAnotherAddressNeedsConsent) {
  const std::string text = "standalone = true\nkey_directory = 'k'\napi.bind = '192.0.2.1:7400'";

  expect_error(text, "requires api.certificate_file");
  EXPECT_TRUE(load_text(text, {{"api.allow_plaintext", "true"}}).is_ok());
}

TEST_F(NodeConfigTest, RefusesSettingsThatContradictEachOther) {
  const std::string text = "standalone = true\nkey_directory = 'k'";
  expect_error("", "store.url is required; pass --config");
  expect_error(text, "exclude each other", {{"witness_only", "true"}});
  expect_error(text, "client.advertise must be an address that", {{"client.bind", "[::]:7000"}});
  expect_error(text, "need 3 ports", {{"peer.bind", "127.0.0.1:65534"}, {"threads", "2"}});
  expect_error(text, "require each other", {{"api.key_file", "key.pem"}});
}

TEST_F(NodeConfigTest, EtcdSettingNamesTheUpgradeStep) {
  expect_error("[etcd]\nendpoints = ['http://127.0.0.1:1']", "`tickwire migrate`");
}

TEST_F(NodeConfigTest, ErrorDoesNotQuoteThePasswordOfAStoreUrl) {
  for (const char* url : {"mysql://user:hunter2@host", "postgresql://user:hunter2%zz@host"}) {
    EXPECT_THAT(load_text("", {{"store.url", url}}).get_status().get_message(),
                testing::AllOf(testing::HasSubstr("--store-url"),
                               testing::Not(testing::HasSubstr("hunter2"))));
  }
}

TEST_F(NodeConfigTest, ClientsGetOneAddressPerFamily) {
  const std::string text =
      "standalone = true\nkey_directory = 'k'\n"
      "[client]\nbind = '[::]:7000'\nadvertise = ['192.0.2.1:7000', '[2001:db8::1]:7100']";
  EXPECT_THAT(
      load_text(text)->client.advertised_addresses,
      testing::ElementsAre(*parse_address("192.0.2.1:7000"), *parse_address("[2001:db8::1]:7100")));
  expect_error(text, "client.bind must be [::]:PORT", {{"client.bind", "0.0.0.0:7000"}});
  expect_error(text, "at most one IPv4 and one IPv6",
               {{"client.advertise", "192.0.2.1:1,192.0.2.2:1"}});
  expect_error(text, "others can send to", {{"client.advertise", "192.0.2.1:1,[::]:1"}});
  expect_error(text, "IPV4:PORT or", {{"peer.advertise", "192.0.2.1:1,[2001:db8::1]:1"}});
}

TEST_F(NodeConfigTest, ExampleFileIsValid) {
  EXPECT_EQ(load_node_config(TICKWIRE_SOURCE_DIRECTORY "/deploy/node.toml", {})
                .get_status()
                .get_message(),
            "");
}

TEST_F(NodeConfigTest, ManualListsEverySettingWithItsDefault) {
  const std::string manual = *read_file(TICKWIRE_SOURCE_DIRECTORY "/docs/deployment.md");
  for (const NodeSetting& setting : get_node_settings()) {
    const std::string default_cell =
        setting.default_text.empty() ? "" : "`" + setting.default_text + "`";
    EXPECT_THAT(manual, testing::HasSubstr("| `" + setting.key + "` | " + default_cell));
  }
}

}  // namespace
}  // namespace tickwire::test
