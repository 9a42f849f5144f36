// Output is released only from the match's own history, and only if two machines have it.
#include "replication/replica_fixture.h"
#include "replication/watermarks.h"

namespace tickwire::test {
namespace {

using enum ReplicaEventKind;
using namespace replication;

// Bypasses the cluster, which would destroy `receiver` as soon as it has finished.
void deliver_message(ReplicaCluster::Host& receiver, const WorkerEndpoint& sender,
                     const ReplicaMessage& message) {
  Bytes bytes;
  encode_message(message, bytes);
  ASSERT_TRUE(receiver.replica.handle_message(sender, bytes, receiver.cluster.now));
}

class DeposedPrimaryTest : public testing::Test {
 protected:
  // Machine 0 keeps ticks that no other replica has. Its successor saves the last frame, and cannot
  // record the end.
  void SetUp() override {
    match.isolate_machine(0, true);
    ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
    ASSERT_TRUE(match.run_until([&] { return match.config.standbys.size() == 2; }, 1s));
    match.run_for(50ms);
    match.can_vote = false;
    match.final_tick = match.released.size() + 5;
    ASSERT_TRUE(match.run_until([&] { return match.saved_tick == match.final_tick; }, 1s));
    ASSERT_GT(deposed.replica.get_last_tick(), deposed.replica.get_replicated_tick());
  }

  RunningMatch match;
  ReplicaCluster::Host& deposed = match.get_primary();
};

TEST_F(DeposedPrimaryTest, ReleasesNothingForAnEndedRecordThatDoesNotListIt) {
  const Tick replicated_tick = deposed.replica.get_replicated_tick();
  MatchConfig ended = match.config;
  ended.phase = MatchPhase::kEnded;
  deliver_message(deposed, match.config.primary.worker,
                  {.sender = match.config.primary.id,
                   .revision = match.get_primary().replica.get_revision() + 1,
                   .config = ended,
                   .body = ConfigNotice{}});
  EXPECT_EQ(deposed.replica.get_role(), ReplicaRole::kDiscarded);
  EXPECT_EQ(deposed.replica.get_replicated_tick(), replicated_tick);
  EXPECT_LE(deposed.replica.get_saved_tick(), replicated_tick);
}

TEST(SealTest, RequestOfAnEarlierRevisionSealsNothing) {
  RunningMatch match({.machine_count = 6});
  match.kill_machine(0);
  ASSERT_TRUE(match.wait_for_event(kPrimaryChanged));
  ASSERT_TRUE(match.wait_until_steady());
  match.run_for(500ms);
  const MatchConfig config = match.config;
  deliver_message(*match.find_host(config.standbys.at(0).id), config.standbys.at(1).worker,
                  {.sender = config.standbys.at(1).id,
                   .revision = 1,
                   .config = std::nullopt,
                   .body = TakeoverQuery{.is_seal = true}});
  match.run_for(1s);
  EXPECT_EQ(match.config.term, config.term);
}

// Returns the replicated and the saved tick of a primary on the machine "a" that has one frame and
// has not fsynced it. Standbys on `standby_machines` have fsynced it.
std::pair<Tick, Tick> compute_watermarks(const std::vector<std::string>& standby_machines) {
  ReplicaCluster cluster({});
  ReplicaCluster::Host host(cluster, 0);
  ReplicaState state({.match_id = "m", .endpoint = {1, {.machine = "a"}}}, host, host.voter, {},
                     cluster.now);
  state.config.standby_count = 2;
  state.config.term = 1;
  state.config.primary = state.options.endpoint;
  for (const std::string& machine : standby_machines) {
    state.config.standbys.push_back({2 + state.config.standbys.size(), {.machine = machine}});
  }
  state.log.append_frame({}, {.has_events = true});
  StreamSet streams(state);
  streams.apply_config(cluster.now);
  for (ReplicationStream& stream : streams) {
    stream.handle_ack({.term = 1, .last_tick = 1, .durable_tick = 1}, 0, cluster.now);
  }
  advance_watermarks(state, streams, {}, cluster.now);
  return {state.replicated_tick, state.saved_tick};
}

TEST(SharedMachineTest, WatermarksCountMachines) {
  using Ticks = std::pair<Tick, Tick>;
  EXPECT_EQ(compute_watermarks({"b", "c"}), Ticks(1, 1));
  EXPECT_EQ(compute_watermarks({"b", "b"}), Ticks(1, 0));
  EXPECT_EQ(compute_watermarks({"a"}), Ticks(0, 0));
}

}  // namespace
}  // namespace tickwire::test
