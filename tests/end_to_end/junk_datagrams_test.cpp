// A node whose sockets stay full of invalid datagrams is not mistaken for a failed one. If the
// flood makes it slower than its peers, it may hand its matches over.
#include "runtime/network/udp_socket.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

// Sends random datagrams to `destination` as fast as one thread can.
void send_junk(const std::stop_token& stop, const Address& destination) {
  const UdpSocket socket = *UdpSocket::open(make_loopback_address(0));
  Random random(destination.port);
  SendBatch batch;
  while (!stop.stop_requested()) {
    const auto size = static_cast<std::size_t>(random.draw_int(1, 200));
    for (int index = 0; index < 64; ++index) {
      std::ranges::generate(batch.add_datagram(destination, size),
                            [&] { return static_cast<std::byte>(random.draw_bits()); });
    }
    batch.flush(socket);
  }
}

class JunkDatagramsTest : public ClusterTest,
                          public testing::WithParamInterface<Address WorkerEndpoint::*> {};

TEST_P(JunkDatagramsTest, CauseNoTakeover) {
  start_cluster({.node_count = 3});
  const MatchSummary match = create_match(0, "m");
  const TestPlayer player(issue_token(0, "m", "p"));
  ASSERT_TRUE(player.wait_for_progress());
  {
    const std::jthread sender(send_junk, match.primary.worker.*GetParam());
    std::this_thread::sleep_for(2s);  // Twice the failure timeout.
  }
  EXPECT_TRUE(player.wait_for_progress());
  for (const auto& node : cluster->get_nodes()) {
    EXPECT_THAT(*read_file(node.log_file), testing::Not(testing::HasSubstr("takeover_started")));
  }
  EXPECT_THAT(http.call({.url = get_url(get_node_index(match.primary)) + "/metrics"}).body,
              testing::ContainsRegex("tickwire_rejected_datagrams_total[^ ]* [1-9][0-9.e+]{3}"));
}

INSTANTIATE_TEST_SUITE_P(Sockets, JunkDatagramsTest,
                         testing::Values(&WorkerEndpoint::client_address,
                                         &WorkerEndpoint::peer_address));

}  // namespace
}  // namespace tickwire::test
