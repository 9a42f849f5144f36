#include "local_cluster/veth_network.h"

#include <fmt/format.h>
#include <unistd.h>

#include <thread>

#include "common/error.h"
#include "local_cluster/child_process.h"
#include "transport/aead.h"

namespace tickwire {
namespace {

constexpr Duration kScriptTimeout = 30s;
// A timer wakes each receiving thread, as with a NIC's interrupt coalescing. Otherwise every packet
// would cost the sender an inter-processor interrupt. The players' interval adds to the view lag.
constexpr Duration kNodePollInterval = 1ms;
constexpr Duration kPlayerPollInterval = 200us;

Result<FileDescriptor> create_network_namespace() {
  Result<FileDescriptor> result = FileDescriptor();
  std::thread([&] {
    if (unshare(CLONE_NEWNET) == 0) {
      result = open_network_namespace();
    } else {
      result = make_system_error("veth links require root: cannot create a network namespace");
    }
  }).join();
  return result;
}

std::vector<pid_t> find_napi_threads(const std::string& device) {
  std::vector<pid_t> pids;
  for (const auto& entry : std::filesystem::directory_iterator("/proc")) {
    const Result<std::string> name = read_file(entry.path() / "comm");
    if (name.is_ok() && name->starts_with("napi/" + device + "-")) {
      pids.push_back(std::stoi(entry.path().filename()));
    }
  }
  return pids;
}

}  // namespace

Result<std::unique_ptr<VethNetwork>> VethNetwork::create(std::filesystem::path log_file) {
  const Result<FileDescriptor> server_namespace = create_network_namespace();
  TICKWIRE_RETURN_IF_ERROR(server_namespace);
  Result<FileDescriptor> player_namespace = create_network_namespace();
  TICKWIRE_RETURN_IF_ERROR(player_namespace);
  std::unique_ptr<VethNetwork> network(new VethNetwork);
  network->log_file_ = std::move(log_file);
  network->player_namespace_ = std::move(*player_namespace);
  network->server_scope_.emplace(*server_namespace);
  TICKWIRE_RETURN_IF_ERROR(network->run_script("ip link set lo up"));
  return network;
}

// A private mount gives the script the /sys of the calling thread's network namespace.
Status VethNetwork::run_script(const std::string& script) const {
  const Result<std::unique_ptr<ChildProcess>> shell =
      ChildProcess::start({{"unshare", "--mount", "sh", "-ec",
                            "PATH=$PATH:/usr/sbin:/sbin; mount -t sysfs sysfs /sys\n" + script},
                           log_file_});
  TICKWIRE_RETURN_IF_ERROR(shell);
  if ((*shell)->wait_for_exit(kScriptTimeout) == 0) {
    return {};
  }
  const Result<std::string> output = read_file(log_file_);
  return make_error(StatusCode::kFailedPrecondition, "cannot set up the veth links: {}",
                    output.is_ok() ? *output : output.get_status().get_message());
}

// veth uses NAPI only if the receiver has GRO on and the sender has TSO off. The queueing
// discipline holds packets while veth's ring of 256 entries is full. Returns the NAPI threads.
Result<std::vector<pid_t>> VethNetwork::start_device(const VethLink& end, Duration poll_interval,
                                                     const std::vector<int>& cores) const {
  TICKWIRE_RETURN_IF_ERROR(
      run_script(fmt::format("ip address add {1}/30 dev {0}; ip link set {0} mtu 1500 up\n"
                             "ethtool -K {0} gro on tso off >/dev/null\n"
                             "tc qdisc replace dev {0} root pfifo limit 10000\n"
                             "cd /sys/class/net/{0}; echo {2} >gro_flush_timeout\n"
                             "echo 100 >napi_defer_hard_irqs; echo 1 >threaded",
                             end.device, end.ip, poll_interval / 1ns)));
  std::vector<pid_t> pids = find_napi_threads(end.device);
  if (pids.empty()) {
    return make_error(StatusCode::kFailedPrecondition,
                      "cannot set up the veth links: /proc shows no NAPI thread of {}", end.device);
  }
  // Like a softirq, the threads preempt every ordinary thread.
  TICKWIRE_RETURN_IF_ERROR(run_script(
      fmt::format("for pid in {}; do taskset -pc {} $pid >/dev/null; chrt -fp 1 $pid; done",
                  fmt::join(pids, " "), fmt::join(cores, ","))));
  return pids;
}

Result<VethLink> VethNetwork::add_link(std::size_t queue_count, const std::vector<int>& node_cores,
                                       const std::vector<int>& player_cores) {
  const std::size_t index = link_count_++;
  const std::string subnet = fmt::format("10.{}.{}", 88 + index / 256, index % 256);
  // A NAPI thread is found by its device's name, which must therefore be unique on the machine.
  const std::string name = fmt::format("tw{:06x}", SystemEntropy().draw_id() & 0xffffff);
  const VethLink node_end{name + "n", subnet + ".1"};
  const VethLink player_end{name + "p", subnet + ".2"};
  TICKWIRE_RETURN_IF_ERROR(run_script(fmt::format(
      "ip link add {0} numtxqueues {2} numrxqueues {2} type veth peer name {1} "
      "numtxqueues {2} numrxqueues {2} netns /proc/{3}/fd/{4}",
      node_end.device, player_end.device, queue_count, getpid(), player_namespace_.get())));
  const Result<std::vector<pid_t>> pids = start_device(node_end, kNodePollInterval, node_cores);
  TICKWIRE_RETURN_IF_ERROR(pids);
  receive_thread_pids_.insert(receive_thread_pids_.end(), pids->begin(), pids->end());
  const NetworkNamespaceScope scope(player_namespace_);
  TICKWIRE_RETURN_IF_ERROR(start_device(player_end, kPlayerPollInterval, player_cores));
  return node_end;
}

Duration VethNetwork::get_receive_cpu_time() const {
  Duration cpu_time{};
  for (const pid_t pid : receive_thread_pids_) {
    cpu_time += read_process_usage(pid).cpu_time;
  }
  return cpu_time;
}

}  // namespace tickwire
