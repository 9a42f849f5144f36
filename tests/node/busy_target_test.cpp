// A drain whose target refuses the copy because it is receiving it from another worker.
#include "node/archive/archive_calls.h"
#include "node/archive/evacuation_progress.h"
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

// A holder whose requests arrive, but whose chunks never do.
class StalledHolder final : private DatagramSink {
 public:
  explicit StalledHolder(const std::shared_ptr<const Keyring>& keyring)
      : link_(to_peer(endpoint_), keyring) {}

  Bytes encode_fetch_request(const WorkerEndpoint& target, TimePoint now) {
    const Bytes body = serialize(FetchCopyRequest{"m", {endpoint_, {}}});
    const PeerMessage message =
        RpcRequestMessage{++last_call_id_, FetchCopyRequest::kMethod, /*is_idempotent=*/true, body};
    link_.send(to_peer(target), serialize(message), now);
    link_.flush(*this);
    return datagram_;
  }

  [[nodiscard]] const Address& get_address() const { return endpoint_.peer_address; }

 private:
  std::span<std::byte> add_datagram(const Address& /*destination*/, std::size_t size) override {
    datagram_.resize(size);
    return datagram_;
  }

  WorkerEndpoint endpoint_{.id = 1, .peer_address = Address::from_ipv4(0x7f000001, 1)};
  PeerLink link_;
  Bytes datagram_;
  std::uint64_t last_call_id_ = 0;
};

class BusyTargetTest : public ResultTest {
 protected:
  bool has_reported_remaining_copy() {
    cluster->run_for(1ms);
    return std::ranges::count(events, describe_remaining_copies(1), &NodeEvent::detail) > 0;
  }
};

TEST_F(BusyTargetTest, DrainEndsIfTheTransfersOfItsTargetDoNotProgress) {
  play_match({.cluster = {.node_count = 3}});
  end_match();
  SeededEntropy entropy(1);
  const auto keyring = std::make_shared<const Keyring>(Keyring::generate(entropy));
  for (int index = 0; index < cluster->get_node_count(); ++index) {
    cluster->get_node(index).post_to_workers(
        [keyring](Worker& worker, TimePoint now) { worker.set_keyring(keyring, now); });
  }
  const ReplicaEndpoint target = match.standbys.at(0);
  ASSERT_TRUE(get_node(target).get_disk().remove_file(make_archive_name("m")).is_ok());
  const auto request_fetch = [holder = std::make_shared<StalledHolder>(keyring), target](
                                 Worker& worker, TimePoint now) {
    Bytes datagram = holder->encode_fetch_request(target.worker, now);
    worker.handle_peer_datagram(holder->get_address(), datagram, now);
  };

  SimulatedNode& node = get_node(match.primary);
  node.start_drain();
  const TimePoint deadline = cluster->get_time() + 2 * EvacuationProgress::kTimeout;
  while (node.is_running() && cluster->get_time() < deadline) {
    get_node(target).post_to_workers(request_fetch);
    cluster->run_for(250us);
  }
  EXPECT_FALSE(node.is_running());
  EXPECT_TRUE(has_reported_remaining_copy());
}

TEST_F(BusyTargetTest, DrainContinuesWhileItsTargetReceivesASlowTransfer) {
  play_match({.cluster = {.node_count = 5}});
  for (int storm = 0; storm < 30; ++storm) {
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)});
    cluster->run_for(100ms);
  }
  end_match();
  get_node(match.standbys.at(1)).kill();
  SimulatedNode& slow_node = get_node(match.standbys.at(0));
  slow_node.set_conditions({.peer_delay = 300ms});
  slow_node.post_to_workers([](Worker& worker, TimePoint now) { worker.start_cordon(now); });
  cluster->run_for(3s);

  SimulatedNode& node = get_node(match.primary);
  node.start_drain();
  const TimePoint start_time = cluster->get_time();
  ASSERT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 120s));
  EXPECT_GT(cluster->get_time() - start_time, EvacuationProgress::kTimeout + 5s);
  EXPECT_FALSE(has_reported_remaining_copy());
}

}  // namespace
}  // namespace tickwire::test
