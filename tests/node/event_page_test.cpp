// A page of events must not suggest that the events end earlier than they do.
#include "node/result_fixture.h"

namespace tickwire::test {
namespace {

using testing::IsEmpty;

class EventPageTest : public ResultTest {
 protected:
  // They need many datagrams, but fit in one page.
  static constexpr std::size_t kEventCount = 700;

  void start_match(const SimulatedClusterOptions& options) {
    start_cluster(options);
    MatchSpec spec = make_test_spec("m");
    spec.allows_fault_injection = true;
    spec.parameters["event_interval_ticks"] = 0.0;
    match = call<MatchStatus>(CreateMatchRequest{spec}).summary;
    node_index = find_uninvolved_node(match);
  }

  EventPage read_page_across_partition(Duration partition_duration) {
    SimulatedNode& node = cluster->get_node(node_index);
    node.set_conditions({.is_partitioned_from_peers = true});
    cluster->get_queue().post(cluster->get_time() + partition_duration,
                              [&node] { node.set_conditions({}); });
    return read_page(1, node_index);
  }

  void expect_full_pages_after_timeouts(bool is_last_page) {
    for (const Duration partition_duration : {600ms, 1500ms, 3000ms}) {
      const EventPage page = read_page_across_partition(partition_duration);
      EXPECT_EQ(page.events.size(), kEventCount);
      EXPECT_EQ(page.is_last_page, is_last_page);
    }
  }

  // Both return the first page as it is read without a fault.
  EventPage play_events(std::size_t event_count) {
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(event_count)});
    cluster->run_for(1s);
    return read_page(1, node_index);
  }
  EventPage end_match_with_events(std::size_t event_count) {
    call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(event_count)});
    end_match();
    return read_page(1, node_index);
  }

  void throttle_holders(double kbit_s) {
    for (SimulatedNode* const holder : find_holders()) {
      holder->set_conditions({.egress_kbit_s = kbit_s});
    }
  }

  void expect_first_page(const EventPage& expected) {
    const EventPage page = read_page(1, node_index);
    EXPECT_EQ(page.events.size(), expected.events.size());
    EXPECT_TRUE(serialize(page) == serialize(expected));
  }

  int node_index = 0;
};

TEST_F(EventPageTest, LastPageIsFullOverAThrottledLink) {
  start_match({});
  const EventPage expected = end_match_with_events(kEventCount);
  ASSERT_TRUE(expected.is_last_page);
  throttle_holders(500);
  expect_first_page(expected);
}

TEST_F(EventPageTest, PageOfARunningMatchIsFullOverAThrottledLink) {
  start_match({});
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(kEventCount)});
  cluster->run_for(1s);
  const EventPage expected = read_page(1, node_index);
  get_node(match.primary).set_conditions({.egress_kbit_s = 500});
  expect_first_page(expected);
  EXPECT_EQ(read_record().primary.worker, match.primary.worker);
}

TEST_F(EventPageTest, JoinedPageEndsAtTheLimit) {
  start_match({});
  const EventPage expected = end_match_with_events(1001);
  ASSERT_FALSE(expected.is_last_page);
  throttle_holders(500);
  expect_first_page(expected);
}

TEST_F(EventPageTest, JoinedPageOfARunningMatchEndsAtTheLimit) {
  start_match({});
  const EventPage expected = play_events(1001);
  set_member_conditions({.egress_kbit_s = 500});
  expect_first_page(expected);
}

TEST_F(EventPageTest, PageOfAnAbortedMatchIsFullOverAThrottledLink) {
  start_match({});
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(kEventCount)});
  cluster->run_for(2s);
  restart_cluster_after_power_loss();
  cluster->run_for(30s);
  ASSERT_EQ(read_record().phase, MatchPhase::kAborted);
  const EventPage expected = read_page(1, node_index);
  ASSERT_EQ(expected.events.size(), kEventCount);
  throttle_holders(500);
  expect_first_page(expected);
}

TEST_F(EventPageTest, PageOfAFinishedMatchIsFullDespiteSlowAndDistantHolders) {
  start_match({.cluster = {.link_rtt_ms = 60}});
  const EventPage expected = end_match_with_events(1000);
  throttle_holders(100);
  expect_first_page(expected);
}

TEST_F(EventPageTest, PageOfARunningMatchIsFullDespiteASlowAndDistantPrimary) {
  for (const double kbit_s : {100, 200, 500}) {
    start_match({.cluster = {.link_rtt_ms = 60}});
    const EventPage expected = play_events(1000);
    get_node(match.primary).set_conditions({.egress_kbit_s = kbit_s});
    expect_first_page(expected);
  }
}

TEST_F(EventPageTest, LimitAboveTheDefaultReturnsAFullMatchInOnePage) {
  start_match({});
  for (int storm_index = 0; storm_index < 4; ++storm_index) {
    play_events(3000);
  }
  const auto read_long_page = [&](std::size_t limit) {
    return call<EventPage>(ReadEventsRequest{.match_id = "m", .limit = limit});
  };
  end_match();
  const EventPage page = read_long_page(20'000);
  ASSERT_EQ(page.events.size(), 12'000);
  const std::vector last_events(page.events.end() - 1000, page.events.end());
  EXPECT_TRUE(serialize(last_events) == serialize(read_page(11'001, node_index).events));
  EXPECT_TRUE(page.is_last_page);
  const EventPage partial_page = read_long_page(2500);
  EXPECT_EQ(partial_page.events.size(), 2500);
  EXPECT_EQ(partial_page.next_sequence, 2501);
  EXPECT_FALSE(partial_page.is_last_page);
  EXPECT_EQ(cluster->call_node(node_index, ReadEventsRequest{.match_id = "m", .limit = 20'001})
                .status.get_code(),
            StatusCode::kInvalidArgument);
}

TEST_F(EventPageTest, StandbyServesNoUnsavedEvent) {
  start_match({});
  const EventPage expected = play_events(kEventCount);
  set_member_conditions({.fsync_delay = 20s});
  cluster->submit_request(node_index, SendCommandRequest{"m", make_event_storm_command(10)},
                          [](const ControlResponse&) {});
  cluster->run_for(200ms);
  get_node(match.primary).set_conditions({.fsync_delay = 20s, .egress_kbit_s = 500});
  expect_first_page(expected);
}

TEST_F(EventPageTest, PageIsShortAndNotTheLastIfItsPartsTakeTooLong) {
  start_match({.cluster = {.link_rtt_ms = 60}});
  append_events(play_events(1000), live_events);
  set_member_conditions({.egress_kbit_s = 300});
  const EventPage page = read_page(1, node_index);
  EXPECT_FALSE(page.is_last_page);
  std::vector<Event> page_events;
  append_events(page, page_events);
  ASSERT_THAT(page_events.size(), testing::AllOf(testing::Gt(0), testing::Lt(live_events.size())));
  live_events.resize(page_events.size());
  EXPECT_TRUE(page_events == live_events);
}

TEST_F(EventPageTest, PageIsFullAfterTimeouts) {
  start_match({});
  call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(kEventCount)});
  cluster->run_for(1s);
  expect_full_pages_after_timeouts(false);
  end_match();
  expect_full_pages_after_timeouts(true);
}

TEST_F(EventPageTest, RepeatedAttemptChecksTheResultRevision) {
  start_match({});
  play_events(10);
  SimulatedNode& node = cluster->get_node(node_index);
  node.set_conditions({.is_partitioned_from_peers = true});
  cluster->get_queue().post(cluster->get_time() + 1500ms, [&node] { node.set_conditions({}); });
  EXPECT_THAT(get_error(ReadEventsRequest{.match_id = "m", .result_revision = 7}, node_index),
              is_error(StatusCode::kFailedPrecondition, "result_revision 7"));
}

// Emits an event in every tick.
template <std::size_t kPayloadBytes>
class FrequentEventGame : public TestGame {
 public:
  using TestGame::TestGame;

  void step(TickContext& context) override {
    TestGame::step(context);
    context.emit_event(get_test_schema().echo_event, to_byte_span(std::string(kPayloadBytes, 'e')),
                       {});
  }
};

// Each execution of such a read has another response, so their shards cannot be combined.
TEST_F(EventPageTest, GrowingPageIsFullDespiteLossBetweenNodes) {
  constexpr std::size_t kBacklogCount = 600;
  game = make_test_game<FrequentEventGame<40>>();
  start_match({.cluster = {.link_rtt_ms = 30, .link_loss_percent = 15}});
  cluster->run_for(30s);
  for (int index = 0; index < 20; ++index) {
    const Tick tick = call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(1)}).tick;
    cluster->run_for(500ms);
    EXPECT_GE(read_page(tick - kBacklogCount, node_index).events.size(), kBacklogCount);
  }
}

TEST_F(EventPageTest, JoinedPageEndsAtTheSizeLimit) {
  game = make_test_game<FrequentEventGame<200>>();
  start_match({});
  cluster->run_for(40s);
  const EventPage expected = play_events(1);
  ASSERT_FALSE(expected.is_last_page);
  ASSERT_LT(expected.events.size(), ReadEventsRequest().limit);
  set_member_conditions({.egress_kbit_s = 5000});
  expect_first_page(expected);
}

class LastPageTest : public ResultTest {
 protected:
  // Aborts the match, so that only the primary's copy has its last events.
  void SetUp() override {
    play_match({.cluster = {.node_count = 3}});
    node_index = get_node_index(match.standbys.at(0));
    for (const ReplicaEndpoint& standby : match.standbys) {
      get_node(standby).kill();
    }
    cluster->run_for(600ms);
    get_node(match.primary).kill();
    for (const ReplicaEndpoint& member :
         {match.primary, match.standbys.at(0), match.standbys.at(1)}) {
      get_node(member).restart();
    }
    ASSERT_TRUE(cluster->run_until([&] { return read_record().is_final(); }, 30s));
    cluster->run_for(3s);  // For all three uploads.
    event_count = count_readable_events();
  }

  std::size_t count_readable_events() {
    std::size_t count = 0;
    for (EventPage page; !page.is_last_page && !HasFailure(); count += page.events.size()) {
      page = read_page(count + 1, node_index);
    }
    EXPECT_GE(count, live_events.size());
    return count;
  }

  int node_index = 0;
  std::size_t event_count = 0;
};

TEST_F(LastPageTest, LossOfTheLongestCopyChangesNeitherTheEventsNorTheResult) {
  const auto expected = call<MatchResult>(GetResultRequest{"m"}, node_index);
  ASSERT_THAT(expected.missing_nodes, IsEmpty());
  const auto expect_same_answers = [&] {
    EXPECT_EQ(count_readable_events(), event_count);
    EXPECT_EQ(serialize(call<MatchResult>(GetResultRequest{"m"}, node_index)), serialize(expected));
    EXPECT_EQ(count_readable_events(), event_count);
  };
  get_node(match.primary).kill();
  expect_same_answers();
  get_node(match.standbys.at(1)).kill();
  get_node(match.primary).wipe_disk();
  get_node(match.primary).restart();
  cluster->run_for(60s);
  expect_same_answers();
}

TEST_F(ResultTest, PageIsNotTheLastWhileOtherNodesMayHaveSavedEvents) {
  play_match();
  const int node_index = find_uninvolved_node(match);
  set_member_conditions({.blocks_store = true});
  call<AppliedTick>(AbortMatchRequest{"m"}, node_index);
  cluster->run_for(5s);
  const auto result = call<MatchResult>(GetResultRequest{"m"}, node_index);
  ASSERT_THAT(result.missing_nodes, testing::SizeIs(3));
  EXPECT_THAT(get_error(ReadEventsRequest{"m"}, node_index),
              is_error(StatusCode::kUnavailable, match.primary.worker.node));
  const ReadEventsRequest pinned_read{.match_id = "m", .result_revision = result.result_revision};
  const auto page = call<EventPage>(pinned_read, node_index);
  EXPECT_TRUE(page.is_last_page);
  EXPECT_TRUE(page.may_lack_events);

  set_member_conditions({});
  cluster->run_for(15s);
  EXPECT_EQ(get_error(pinned_read).get_code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_error(AcknowledgeResultRequest{"m", {}, result.result_revision}).get_code(),
            StatusCode::kFailedPrecondition);
  EXPECT_FALSE(expect_complete_archive().may_lack_events);
}

}  // namespace
}  // namespace tickwire::test
