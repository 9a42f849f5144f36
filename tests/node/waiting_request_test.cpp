// The completion feed, reads of events that wait or filter, and the filtered list.
#include "node/voting_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;
using testing::SizeIs;

class WaitingRequestTest : public VotingTest {
 protected:
  void SetUp() override {
    start_match(6);
    node_index = find_uninvolved_node(match);
  }

  void submit_requests(const ControlRequest& request, std::size_t count = 1) {
    for (std::size_t index = 0; index < count; ++index) {
      cluster->submit_request(node_index, request, [this](ControlResponse response) {
        responses.push_back(std::move(response));
      });
    }
  }

  template <class Page>
  Page wait_for_page(Duration timeout, std::size_t count = 1) {
    EXPECT_TRUE(cluster->run_until([&] { return responses.size() == count; }, timeout));
    for (const ControlResponse& response : responses) {
      EXPECT_EQ(response.status.get_message(), "");
    }
    return std::get<Page>(std::exchange(responses, {}).at(count - 1).body);
  }

  static ReadEventsRequest make_echo_read(Duration wait_time, EventSequence first = 1) {
    return {.match_id = "m",
            .first_sequence = first,
            .wait_time = wait_time,
            .types = {std::to_string(get_test_schema().echo_event.index)}};
  }

  int node_index = 0;
  std::vector<ControlResponse> responses;
};

TEST_F(WaitingRequestTest, FeedAnswersSoonAfterTheEndWithTheResult) {
  submit_requests(ReadCompletionsRequest{.wait_time = 30s});
  cluster->run_for(10s);
  ASSERT_THAT(responses, IsEmpty());
  call<AppliedTick>(EndMatchRequest{"m"});
  const auto page = wait_for_page<CompletionPage>(100ms);
  ASSERT_THAT(page.completions, SizeIs(1));
  EXPECT_EQ(serialize(page.completions[0].result),
            serialize(std::optional(call<MatchResult>(GetResultRequest{"m"}))));
  EXPECT_GT(page.completions[0].summary.end_time, match.creation_time.value() + 10s);

  const TimePoint start_time = cluster->get_time();
  const auto empty_page = call<CompletionPage>(ReadCompletionsRequest{page.next_cursor, 3s});
  EXPECT_THAT(empty_page.completions, IsEmpty());
  EXPECT_EQ(empty_page.next_cursor, page.next_cursor);
  EXPECT_NEAR(to_seconds(cluster->get_time() - start_time), 3, 0.05);
}

TEST_F(WaitingRequestTest, FeedOmitsAResultThatWasAcknowledgedBeforeTheRequest) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    return StoreRequestFault{
        .response_delay = std::holds_alternative<StoreReadCompletions>(request) ? 500ms : 0ms};
  });
  submit_requests(ReadCompletionsRequest{.wait_time = 2s});
  cluster->run_for(100ms);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  submit_requests(ReadCompletionsRequest{.wait_time = 2s});
  EXPECT_THAT(wait_for_page<CompletionPage>(5s, 2).completions, IsEmpty());
}

TEST_F(WaitingRequestTest, EventReadFailsIfTheResultWasAcknowledgedBeforeTheRequest) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    return StoreRequestFault{.response_delay =
                                 std::holds_alternative<StoreReadEvents>(request) ? 500ms : 0ms};
  });
  submit_requests(make_echo_read(2s));
  cluster->run_for(100ms);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  submit_requests(make_echo_read(2s));
  ASSERT_TRUE(cluster->run_until([&] { return responses.size() == 2; }, 5s));
  EXPECT_EQ(responses[0].status.get_code(), StatusCode::kOk);
  EXPECT_EQ(responses[1].status.get_code(), StatusCode::kNotFound);
}

TEST_F(WaitingRequestTest, EventReadFindsAMatchThatWasCreatedBeforeTheRequest) {
  const ReadEventsRequest request{.match_id = "new", .wait_time = 2s};
  cluster->get_store().set_interceptor([this](int sender_index, const StoreRequest& /*request*/) {
    return StoreRequestFault{.response_delay = sender_index == node_index ? 800ms : 0ms};
  });
  submit_requests(request);
  cluster->run_for(300ms);
  call<MatchStatus>(CreateMatchRequest{make_test_spec("new")},
                    (node_index + 1) % cluster->get_node_count());
  ASSERT_THAT(responses, IsEmpty());
  submit_requests(request);
  ASSERT_TRUE(cluster->run_until([&] { return responses.size() == 2; }, 10s));
  EXPECT_EQ(responses[1].status.get_message(), "");
}

TEST_F(WaitingRequestTest, RequestThatJoinsAnOlderReadKeepsItsTimeLimit) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  cluster->get_store().set_interceptor([this](int sender_index, const StoreRequest& /*request*/) {
    return StoreRequestFault{.response_delay = sender_index == node_index ? 1800ms : 0ms};
  });
  for (const ControlRequest& request : {ControlRequest(make_echo_read(1s)),
                                        ControlRequest(ReadCompletionsRequest{.wait_time = 1s})}) {
    submit_requests(request);
    cluster->run_for(100ms);
    submit_requests(request);
    cluster->run_for(1s + 5s);
    EXPECT_EQ(responses.size(), 2U) << request.index();
    cluster->run_for(10s);
    responses.clear();
  }
}

TEST_F(WaitingRequestTest, CopiesOfOneFeedPageAreBoundedInBytes) {
  constexpr std::size_t kRequestCount = 200;
  MatchConfig record;
  record.phase = MatchPhase::kEnded;
  record.primary.id = 1;
  const ResultCopy copy{.replica_id = 1, .is_over = true, .result = std::string(32768, 'x')};
  submit_requests(ReadCompletionsRequest{.wait_time = 30s}, kRequestCount);
  cluster->run_for(1s);
  for (record.incarnation = 1; record.incarnation <= 32; ++record.incarnation) {
    const MatchReport report{fmt::format("r{}", record.incarnation), 2, record, {}, false, {copy}};
    ASSERT_TRUE(cluster->get_store().get_data().execute(StoreReportMatches{{report}}).is_ok());
  }
  cluster->run_for(1s);
  ASSERT_EQ(responses.size(), kRequestCount);
  const auto count_responses = [&](StatusCode code) {
    return std::ranges::count(responses, code, [](const ControlResponse& response) {
      return response.status.get_code();
    });
  };
  EXPECT_EQ(count_responses(StatusCode::kOk), 32);
  EXPECT_EQ(count_responses(StatusCode::kResourceExhausted), kRequestCount - 32);
}

TEST_F(WaitingRequestTest, FeedReportsAStoreOutageAndContinuesAfterIt) {
  submit_requests(ReadCompletionsRequest{.wait_time = 30s});
  cluster->run_for(1s);
  cluster->get_store().set_all_member_states(StoreMemberState::kKilled);
  call<AppliedTick>(EndMatchRequest{"m"});
  EXPECT_EQ(get_error(ReadCompletionsRequest{.wait_time = 2s}).get_code(),
            StatusCode::kUnavailable);
  cluster->get_store().set_all_member_states(StoreMemberState::kRunning);
  EXPECT_THAT(wait_for_page<CompletionPage>(5s).completions, SizeIs(1));
}

TEST_F(WaitingRequestTest, FeedHasAMatchThatHasLostItsVoters) {
  node_index = 0;
  while (std::ranges::count(voters, SimulatedNode::make_name(node_index),
                            [](const VoterEndpoint& voter) { return voter.worker.node; }) > 0) {
    ++node_index;
  }
  apply_to_nodes(voters, &SimulatedNode::lose_power);
  ASSERT_TRUE(wait_for_phase(MatchPhase::kUnresolved));
  submit_requests(ReadCompletionsRequest{.wait_time = 30s});
  const auto page = wait_for_page<CompletionPage>(kUploadGracePeriod + 200ms);
  ASSERT_THAT(page.completions, SizeIs(1));
  EXPECT_EQ(page.completions[0].summary.phase, MatchPhase::kUnresolved);
}

TEST_F(WaitingRequestTest, WaitingRequestsShareTheirStoreRequests) {
  const auto count_store_requests = [&] {
    cluster->run_for(1s);
    const std::size_t count = cluster->get_store().get_attempt_count();
    cluster->run_for(8s);
    return static_cast<double>(cluster->get_store().get_attempt_count() - count);
  };
  const ReadCompletionsRequest request{.wait_time = 60s};
  submit_requests(request);
  const double single_count = count_store_requests();
  submit_requests(request, kMaxLongPollCount - 1);
  EXPECT_LT(count_store_requests(), 1.1 * single_count);
  EXPECT_THAT(get_error(request, node_index), is_error(StatusCode::kResourceExhausted, "wait_s"));
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  EXPECT_THAT(wait_for_page<CompletionPage>(1s, kMaxLongPollCount).completions, SizeIs(1));
}

TEST_F(WaitingRequestTest, EventReadsWaitForTheirTypeWithoutLoadingThePrimary) {
  const auto measure_load = [&] {
    cluster->run_for(5s);
    return get_node(match.primary).get_worker_stats().load;
  };
  submit_requests(make_echo_read(60s));
  const double single_load = measure_load();
  submit_requests(make_echo_read(60s), 3999);
  EXPECT_LT(measure_load(), 1.1 * single_load);
  ASSERT_THAT(responses, IsEmpty());
  const Tick tick = call<AppliedTick>(SendCommandRequest{"m", "emit"}).tick;
  const auto page = wait_for_page<EventPage>(100ms, 4000);
  ASSERT_THAT(page.events, SizeIs(1));
  EXPECT_EQ(page.events[0].event.tick, tick);
  EXPECT_GT(page.events[0].event.sequence, 1);
  EXPECT_GT(page.next_sequence, page.events[0].event.sequence);
}

TEST_F(WaitingRequestTest, EventReadFollowsAFailoverAndEndsWithTheMatch) {
  submit_requests(make_echo_read(60s));
  cluster->run_for(1s);
  get_node(match.primary).lose_power();
  cluster->run_for(2s);
  call<AppliedTick>(SendCommandRequest{"m", "emit"}, node_index);
  const auto page = wait_for_page<EventPage>(2s);
  EXPECT_THAT(page.events, SizeIs(1));
  EXPECT_THAT(call<EventPage>(make_echo_read(500ms, page.next_sequence), node_index).events,
              IsEmpty());
  submit_requests(make_echo_read(60s, page.next_sequence));
  cluster->run_for(1s);
  call<AppliedTick>(EndMatchRequest{"m"}, node_index);
  EXPECT_TRUE(wait_for_page<EventPage>(1s).is_last_page);
}

TEST_F(WaitingRequestTest, FilteredPageSpansManyUnfilteredOnes) {
  MatchSpec spec = make_test_spec("busy");
  spec.parameters["event_interval_ticks"] = 1.0;
  call<MatchStatus>(CreateMatchRequest{spec});
  for (int count = 0; count < 3; ++count) {
    cluster->run_for(18s);
    call<AppliedTick>(SendCommandRequest{"busy", "emit"});
  }
  ReadEventsRequest request = make_echo_read(0s);
  request.match_id = "busy";
  EXPECT_THAT(call<EventPage>(request).events, SizeIs(3));
  call<AppliedTick>(EndMatchRequest{"busy"});
  request.limit = 2;
  const auto first_page = call<EventPage>(request);
  EXPECT_THAT(first_page.events, SizeIs(2));
  EXPECT_FALSE(first_page.is_last_page);
  request.first_sequence = first_page.next_sequence;
  const auto last_page = call<EventPage>(request);
  EXPECT_THAT(last_page.events, SizeIs(1));
  EXPECT_TRUE(last_page.is_last_page);
}

TEST_F(WaitingRequestTest, DrainDoesNotWaitForThem) {
  submit_requests(ReadCompletionsRequest{.wait_time = 60s});
  submit_requests(make_echo_read(60s));
  cluster->run_for(1s);
  SimulatedNode& node = cluster->get_node(node_index);
  node.start_drain();
  EXPECT_TRUE(cluster->run_until([&] { return !node.is_running(); }, 15s));
  EXPECT_THAT(responses, SizeIs(2));
}

TEST_F(WaitingRequestTest, ListFindsLabelsAndFreeSeatsAfterAFailover) {
  MatchSpec spec = make_test_spec("duel");
  spec.player_capacity = 2;
  spec.labels = {{"mode", "duel"}};
  const MatchSummary duel = call<MatchStatus>(CreateMatchRequest{spec}).summary;
  EXPECT_EQ(duel.labels, spec.labels);
  EXPECT_EQ(duel.build, game.build);
  EXPECT_EQ(duel.free_seat_count, 2);
  node_index = find_uninvolved_node(duel);
  get_node(duel.primary).kill();
  join_match({"duel", "p"}, node_index);
  cluster->run_for(5s);
  const auto list_matches = [&](std::size_t min_free_seats) {
    return call<MatchPage>(ListMatchesRequest{.filter = {.labels = spec.labels,
                                                         .min_free_seats = min_free_seats}},
                           node_index)
        .matches;
  };
  EXPECT_THAT(list_matches(1),
              ElementsAre(Field(&MatchSummary::creation_time, duel.creation_time)));
  EXPECT_THAT(list_matches(2), IsEmpty());
  spec.labels = {{"mode", "other"}};
  EXPECT_EQ(get_error(CreateMatchRequest{spec}, node_index).get_code(), StatusCode::kAlreadyExists);
  spec.labels = {{"mode", "a,b"}};
  EXPECT_THAT(get_error(CreateMatchRequest{spec}, node_index),
              is_error(StatusCode::kInvalidArgument, "the label mode"));
}

}  // namespace
}  // namespace tickwire::test
