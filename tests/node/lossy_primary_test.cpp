// A primary whose machine drops a part of its input, without a queue that would show as a delay.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class LossyPrimaryTest : public ClusterTest {
 protected:
  // The primary's input is dropped for `drop_time` and passes for `pass_time`, in turn, as behind a
  // policer. Returns the views of a client in the fifth second of that fault.
  int count_views(Duration drop_time, Duration pass_time) {
    players.clear();
    events.clear();
    start_cluster();
    SimulatedNode& primary = cluster->find_node(create_match("m").primary.worker.node);
    const Client& client = join_match({"m", "alice"}).get_client();
    cluster->run_for(2s);
    int view_count = 0;
    for (Duration elapsed{}; elapsed < 5s; elapsed += 1ms) {
      const bool is_dropping = elapsed % (drop_time + pass_time) < drop_time;
      primary.set_conditions(
          {.blocks_cluster_input = is_dropping, .blocks_client_input = is_dropping});
      const Tick tick = client.get_view().get_tick();
      cluster->run_for(1ms);
      view_count += elapsed >= 4s && client.get_view().get_tick() > tick ? 1 : 0;
    }
    return view_count;
  }
};

// Whether a standby takes over depends on the phase of the drops, so this tries several periods.
TEST_F(LossyPrimaryTest, PrimaryThatCannotSendTheMinimumRateIsReplaced) {
  int failure_count = 0;
  for (Duration drop_time = 45ms; drop_time <= 85ms; drop_time += 5ms) {
    for (const Duration pass_time : {5ms, 10ms, 15ms}) {
      const bool is_rate_too_low = count_views(drop_time, pass_time) < 20;
      failure_count += is_rate_too_low && count_events(NodeEventKind::kPrimaryChanged) == 0 ? 1 : 0;
    }
  }
  EXPECT_EQ(failure_count, 0);
}

}  // namespace
}  // namespace tickwire::test
