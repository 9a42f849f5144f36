#include "node/directory/key_monitor.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <limits>

#include "node/services/node_list.h"
#include "transport/peer/peer_datagram.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxProbeCount = 8;
constexpr Duration kMinCheckInterval = 2s;
constexpr Duration kReportInterval = 1min;
// A rejection is a header and a tag of zeros. Every other datagram is longer.
constexpr std::size_t kRejectionBytes = PeerHeader::kSize + kAeadTagBytes;

}  // namespace

KeyMonitor::KeyMonitor(ServiceContext& context, Callback<bool> handle_result)
    : context_(context), handle_result_(std::move(handle_result)) {
  context_.rpc.serve<PingNodeRequest>(
      [](const PingNodeRequest&, const Callback<std::monostate>& respond) { respond({}); });
}

void KeyMonitor::request_check() {
  if (is_started_ && !std::exchange(is_check_pending_, true)) {
    const TimePoint now = context_.get_now();
    context_.scheduler.run_after(std::max(next_check_time_, now) - now, [this] { start_check(); });
  }
}

void KeyMonitor::handle_forged_datagram(const Address& source, ByteSpan datagram) {
  const Peer self = to_peer(context_.options.endpoint);
  const std::optional<PeerHeader> header = PeerHeader::read(datagram);
  if (!header || header->destination_id != self.id) {
    return;
  }
  if (const auto probe = probes_.find(header->source.id); probe != probes_.end()) {
    probe->second.state = std::max(probe->second.state, ProbeState::kRejected);
  } else {
    request_check();
  }
  if (datagram.size() > kRejectionBytes && rejection_limiter_.try_acquire(context_.get_now())) {
    Bytes rejection;
    rejection.reserve(kRejectionBytes);
    ByteWriter writer(rejection);
    PeerHeader{.source = self,
               .destination_id = header->source.id,
               .sequence = std::numeric_limits<std::uint64_t>::max()}
        .write(writer);
    rejection.resize(kRejectionBytes);
    std::ranges::copy(rejection,
                      context_.io.get_peer_sink().add_datagram(source, kRejectionBytes).begin());
  }
}

void KeyMonitor::start_check() {
  next_check_time_ = context_.get_now() + kMinCheckInterval;
  for (const NodeRecord* node :
       context_.nodes->shuffle_nodes(context_.io.get_entropy().draw_id())) {
    if (probes_.size() < kMaxProbeCount && node->get_name() != context_.options.endpoint.node) {
      probes_[node->control_plane.id] = {node->get_name()};
      context_.rpc.call(node->control_plane, PingNodeRequest(), {kDirectoryCallTimeout},
                        [this, id = node->control_plane.id](const Result<std::monostate>& answer) {
                          handle_probe_outcome(id, answer.get_status().get_code());
                        });
    }
  }
  pending_probe_count_ = probes_.size();
  if (probes_.empty()) {
    finish_check();
  }
}

void KeyMonitor::handle_probe_outcome(WorkerId worker, StatusCode outcome) {
  if (outcome != StatusCode::kUnavailable) {
    probes_.at(worker).state = ProbeState::kAnswered;
  }
  // A dead node need not delay the readiness once the others are a majority.
  const bool has_majority = 2 * count_probes(ProbeState::kAnswered) + 1 >= probes_.size();
  are_keys_accepted_ |= has_majority;
  if (--pending_probe_count_ == 0) {
    finish_check();
  }
}

void KeyMonitor::finish_check() {
  const std::size_t agreeing_count = count_probes(ProbeState::kAnswered) + 1;
  const std::size_t rejecting_count = count_probes(ProbeState::kRejected);
  are_keys_accepted_ = rejecting_count <= agreeing_count;
  handle_result_(are_keys_accepted_);
  is_check_pending_ = false;
  if (rejecting_count >= agreeing_count) {
    report_mismatch(!are_keys_accepted_);
    request_check();
  }
  probes_.clear();
}

void KeyMonitor::report_mismatch(bool is_minority) {
  if (context_.get_now() < next_report_time_) {
    return;
  }
  next_report_time_ = context_.get_now() + kReportInterval;
  std::vector<std::string_view> nodes;
  for (const auto& [id, probe] : probes_) {
    if (probe.state == ProbeState::kRejected) {
      nodes.push_back(probe.node);
    }
  }
  context_.io.report_event(
      {.kind = NodeEventKind::kClusterKeyMismatch,
       .time = context_.get_now(),
       .detail = fmt::format("this node's cluster keys differ from those of {}{}; give every node "
                             "the same cluster.keys in key_directory, and reload",
                             fmt::join(nodes, ", "),
                             is_minority ? ", so it is not ready and takes no matches" : "")});
}

std::size_t KeyMonitor::count_probes(ProbeState state) const {
  return static_cast<std::size_t>(
      std::ranges::count(probes_, state, [](const auto& entry) { return entry.second.state; }));
}

}  // namespace tickwire
