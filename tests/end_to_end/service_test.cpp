// A node as a service manager runs it: as another user, with a reload command and a log pipe.
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <regex>

#include "local_cluster/port_reservation.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

class ServiceTest : public DirectoryTest {
 protected:
  void SetUp() override { ASSERT_TRUE(generate_key_directory(get_path("keys")).is_ok()); }

  void start_node(const std::filesystem::path& log_file) {
    const std::string address = to_string(make_loopback_address(*ports.reserve_ports(1)));
    node = *ChildProcess::start(
        {{"env", "RUNTIME_DIRECTORY=" + get_path().string() + ":/run/other", kTestServer, "node",
          "--standalone", kLowSpaceLimit, "--threads=1", "--api-bind=" + address,
          "--client-bind=127.0.0.1:0", "--peer-bind=127.0.0.1:0", "--data-directory",
          get_path("data"), "--key-directory", get_path("keys")},
         log_file});
    ASSERT_TRUE(wait_until([&] {
      return HttpClient().call({.url = "http://" + address + "/readyz"}).status_code == 200;
    }));
  }

  // Runs the unit's ExecReload after the substitutions that systemd makes.
  [[nodiscard]] CommandResult run_reload_command() const {
    std::string unit = *read_file(TICKWIRE_SOURCE_DIRECTORY "/deploy/tickwire.service");
    unit = std::regex_replace(unit, std::regex("\\\\\n"), " ");
    unit = std::regex_replace(unit, std::regex(R"(\$\$)"), "$$");
    unit = std::regex_replace(unit, std::regex("%%"), "%");
    const std::size_t start = unit.find('=', unit.find("\nExecReload=")) + 1;
    return run_command({"env", "RUNTIME_DIRECTORY=" + get_path().string() + ":/run/other",
                        fmt::format("MAINPID={}", node->get_pid()), "sh", "-c",
                        unit.substr(start, unit.find('\n', start) - start)});
  }

  PortReservation ports;
  std::unique_ptr<ChildProcess> node;
};

TEST_F(ServiceTest, ReloadCommandFailsIfTheReloadFails) {
  ASSERT_NO_FATAL_FAILURE(start_node(get_path("log")));
  const std::string keys = *read_file(get_path("keys/cluster.keys"));
  write_file("keys/cluster.keys", "invalid");
  EXPECT_THAT(run_reload_command(), exits_with(1, "cluster.keys"));

  write_file("keys/cluster.keys", keys);
  EXPECT_THAT(run_reload_command(), exits_with(0));
}

TEST_F(ServiceTest, StopHasStatus0WhileTheLogIsBlocked) {
  ASSERT_EQ(mkfifo(get_path("log").c_str(), 0600), 0);
  const FileDescriptor pipe(open(get_path("log").c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
  const std::array<char, 4096> block{};
  while (write(pipe.get(), block.data(), block.size()) > 0) {
  }
  ASSERT_NO_FATAL_FAILURE(start_node(get_path("log")));

  node->send_signal(SIGTERM);
  EXPECT_EQ(node->wait_for_exit(kTestTimeout), 0);
}

TEST_F(ServiceTest, DoctorAsRootChecksThatTheNodesUserCanReadTheKeys) {
  if (run_command({"chown", "-R", "nobody", get_path()}).exit_status != 0) {
    GTEST_SKIP() << "this test needs root, and the user nobody";
  }
  const auto run_doctor = [&] {
    return run_command({"sh", "-c", R"(cd "$0" && "$@")", get_path(), kTestServer, "doctor",
                        "--standalone", kLowSpaceLimit, "--user=nobody", "--key-directory=keys"});
  };
  EXPECT_THAT(run_doctor().output, testing::HasSubstr("the user nobody can read"));

  ASSERT_EQ(chown(get_path("keys/cluster.keys").c_str(), 0, 0), 0);
  EXPECT_THAT(run_doctor(), exits_with(1, "cluster.keys: Permission denied"));
}

}  // namespace
}  // namespace tickwire::test
