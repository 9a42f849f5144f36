// Reads of many pages of events.
#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

class EventReadLoadTest : public ArchiveTest {
 protected:
  // The match has one echo event, followed by `storm_count` times 3,000 others.
  void emit_events(int storm_count) {
    start_cluster({.cluster = {.node_count = 3}});
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    call<MatchStatus>(CreateMatchRequest{spec});
    call<AppliedTick>(SendCommandRequest{"m", "emit"});
    for (int count = 0; count < storm_count; ++count) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(3000)});
    }
  }

  ReadEventsRequest echo_read{.match_id = "m",
                              .types = {std::to_string(get_test_schema().echo_event.index)}};
};

TEST_F(EventReadLoadTest, ConcurrentScansGetALimitedRateOfPagesAndNoError) {
  emit_events(10);
  const TimePoint start_time = cluster->get_time();
  EventSequence scanned_count = 0;
  for (const ControlResponse& response :
       call_concurrently(std::vector<ControlRequest>(128, echo_read))) {
    ASSERT_EQ(response.status.get_message(), "");
    scanned_count += std::get<EventPage>(response.body).next_sequence - 1;
  }
  const double byte_rate = static_cast<double>(scanned_count * (kInjectedEventBytes + 24)) /
                           to_seconds(cluster->get_time() - start_time);
  EXPECT_THAT(byte_rate, testing::AllOf(testing::Gt(8e6), testing::Lt(17e6)));
  EXPECT_EQ(count_events(NodeEventKind::kPrimaryChanged), 0);
}

TEST_F(EventReadLoadTest, WaitingReadDoesNotHoldItsFirstEventUntilTheEndOfTheScan) {
  emit_events(20);
  cluster->set_peer_path({.delay = 20ms});
  echo_read.wait_time = 30s;
  const TimePoint start_time = cluster->get_time();
  EXPECT_THAT(call<EventPage>(echo_read).events, testing::SizeIs(1));
  EXPECT_LT(cluster->get_time() - start_time, 2500ms);
}

TEST_F(EventReadLoadTest, ScanThatLosesItsSourceAnswersWithinTheRequestTimeout) {
  emit_events(20);
  cluster->set_peer_path({.delay = 20ms});
  std::optional<ControlResponse> response;
  cluster->submit_request(0, echo_read,
                          [&](ControlResponse value) { response = std::move(value); });
  cluster->run_for(1500ms);
  ASSERT_FALSE(response);
  cluster->set_peer_path({.loss_share = 1});
  EXPECT_TRUE(cluster->run_until([&] { return response.has_value(); }, 3100ms));
}

using EventDecodingTest = ClusterTest;

TEST_F(EventDecodingTest, NodeOfAnotherBuildDecodesARunningMatchDuringAStoreOutage) {
  start_cluster({.cluster = {.node_count = 4}});
  const int node_index = find_uninvolved_node(create_match("m"));
  call<AppliedTick>(SendCommandRequest{"m", "emit"});
  cluster->get_node(node_index).kill();
  game.build = "test-2";
  cluster->get_node(node_index).restart();
  cluster->run_for(5s);
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  const auto page = call<EventPage>(
      ReadEventsRequest{.match_id = "m", .types = {"echo"}, .is_decoded = true}, node_index);
  EXPECT_THAT(page.events, testing::ElementsAre(testing::Field(&SavedEvent::name, "echo")));
}

}  // namespace
}  // namespace tickwire::test
