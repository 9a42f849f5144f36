// Network namespaces for tests that need addresses, routes and MTUs of their own.
#pragma once

#include <cstdlib>

#include "local_cluster/veth_network.h"
#include "runtime/network/xdp/xdp_program.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {

// Throws if a command fails.
inline void run_script(const std::string& script) {
  const CommandResult result = run_command({"sh", "-ec", "PATH=$PATH:/usr/sbin:/sbin\n" + script});
  if (result.exit_status != 0) {
    throw std::runtime_error(script + ": " + result.output);
  }
}

// A test must return unless this gives true. In the first process, it runs the test again in new
// user, mount and network namespaces and takes its result, or skips it if they are not permitted.
// In the second, it gives true: only the loopback device exists, and `ip netns` is private.
[[nodiscard]] inline bool enter_private_network() {
  constexpr const char* kVariable = "TICKWIRE_TEST_HAS_PRIVATE_NETWORK";
  if (std::getenv(kVariable) != nullptr) {  // NOLINT(concurrency-mt-unsafe)
    run_script("mount -t tmpfs tmpfs /run && ip link set lo up");
    return true;
  }
  const auto run_in_namespaces = [](std::vector<std::string> arguments) {
    arguments.insert(arguments.begin(), {"unshare", "--map-root-user", "--mount", "--net"});
    return run_command(std::move(arguments));
  };
  const CommandResult trial = run_in_namespaces(
      {"sh", "-ec",
       "PATH=$PATH:/usr/sbin:/sbin; mount -t tmpfs tmpfs /run; ip netns add trial; "
       "ip link add near type veth peer name far netns trial; ip address add fd00::1/64 dev near; "
       "ip tuntap add tunnel mode tun"});
  if (trial.exit_status != 0) {
    [&] { GTEST_SKIP() << "network namespaces are not available: " << trial.output; }();
    return false;
  }
  const testing::TestInfo& test = *testing::UnitTest::GetInstance()->current_test_info();
  EXPECT_THAT(run_in_namespaces(
                  {"env", "-u", "GTEST_TOTAL_SHARDS", "-u", "GTEST_SHARD_INDEX",
                   fmt::format("{}=1", kVariable), std::filesystem::read_symlink("/proc/self/exe"),
                   fmt::format("--gtest_filter={}.{}", test.test_suite_name(), test.name())}),
              exits_with(0, "[  PASSED  ] 1 test"));
  return false;
}

// Fails without root, and in a container, which hides the kernel's threads.
inline Status check_veth_support() {
  const std::string script =
      "PATH=$PATH:/usr/sbin:/sbin; grep kthreadd /proc/2/comm; mount -t sysfs sysfs /sys; "
      "ip link add near type veth peer name far; ethtool -K near gro on; "
      "tc qdisc add dev near root pfifo; chrt -f 1 true";
  const CommandResult trial = run_command({"unshare", "--mount", "--net", "sh", "-ec", script});
  return trial.exit_status == 0
             ? Status()
             : Status(StatusCode::kUnavailable, "veth links are not available: " + trial.output);
}

inline Status check_af_xdp_support() {
  TICKWIRE_RETURN_IF_ERROR(check_veth_support());
  if (!FileDescriptor(socket(AF_XDP, SOCK_RAW | SOCK_CLOEXEC, 0)).is_open()) {
    return make_system_error("AF_XDP is not available");
  }
  // The verifier's rejection of the program is EACCES or EINVAL, and must fail the test.
  const Status status = XdpProgram::load("lo").get_status();
  return status.get_message().ends_with("Operation not permitted") ? status : Status();
}

}  // namespace tickwire::test
