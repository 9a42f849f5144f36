// Backlogs of results with a store that is far away, or that fails for one match.
#include "node/services/event_page.h"
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

class DistantStoreTest : public UploadTest {
 protected:
  // The store has the rows of the matches, and none of their events.
  void create_backlog(int match_count) {
    start_cluster({.cluster = {.node_count = 3}});
    block_uploads();
    for (int index = 0; index < match_count; ++index) {
      const std::string match_id = fmt::format("m{}", index);
      create_match(match_id);
      call<AppliedTick>(SendCommandRequest{match_id, make_event_storm_command(3)});
      cluster->run_for(100ms);
      call<AppliedTick>(EndMatchRequest{match_id});
    }
    ASSERT_EQ(count_complete_results(match_count), 0);
  }

  int count_complete_results(int match_count) {
    int count = 0;
    for (int index = 0; index < match_count; ++index) {
      count += has_complete_result(fmt::format("m{}", index)) ? 1 : 0;
    }
    return count;
  }
};

TEST_F(DistantStoreTest, BacklogIsUploadedAndReadAtARoundTripOf100Ms) {
  constexpr int kMatchCount = 300;
  create_backlog(kMatchCount);
  cluster->get_store().set_round_trip_time(100ms);
  cluster->get_store().set_interceptor({});
  cluster->run_for(30s);
  EXPECT_EQ(count_complete_results(kMatchCount), kMatchCount);

  ReadCompletionsRequest request;
  for (int page_index = 0; page_index < kMatchCount / 100; ++page_index) {
    const auto page = call<CompletionPage>(request);
    EXPECT_EQ(page.completions.size(), 100);
    request.cursor = page.next_cursor;
  }
  EXPECT_THAT(drain_node(cluster->get_node(0), 30s), is_success());
}

TEST_F(DistantStoreTest, NodesShareABacklogOfLargeResults) {
  constexpr int kMatchCount = 90;
  constexpr std::size_t kResultBytes = 300'000;  // Approximate. Most batches end inside one.
  start_cluster({.cluster = {.node_count = 3}});
  for (int index = 0; index < kMatchCount; ++index) {
    MatchSpec spec = make_test_spec(fmt::format("m{}", index));
    spec.allows_fault_injection = true;
    call<MatchStatus>(CreateMatchRequest{spec});
    for (int storm_index = 0; storm_index < 5; ++storm_index) {
      call<AppliedTick>(SendCommandRequest{spec.match_id, make_event_storm_command(2500)});
    }
  }
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& /*request*/) {
    return StoreRequestFault{.drops_request = true};
  });
  for (int index = 0; index < kMatchCount; ++index) {
    call<AppliedTick>(EndMatchRequest{fmt::format("m{}", index)});
  }
  cluster->run_for(5s);
  set_store_path({.one_way_delay = 100ms});
  const TimePoint deadline = cluster->get_time() + 30s;
  while (count_complete_results(kMatchCount) < kMatchCount) {
    ASSERT_LT(cluster->get_time(), deadline);
    cluster->run_for(200ms);
  }
  EXPECT_LT(sent_bytes[0] + sent_bytes[1] + sent_bytes[2], kMatchCount * kResultBytes * 3 / 2);
  EXPECT_LT(get_store_data().count_event_pages(),
            kMatchCount * kResultBytes / kArchivePageBytes * 3 / 2);
}

TEST_F(DistantStoreTest, MatchWhoseRequestsTimeOutBlocksNoOther) {
  constexpr int kMatchCount = 20;
  create_backlog(kMatchCount);
  cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
    const auto is_blocked = [](const MatchReport& report) { return report.match_id == "m7"; };
    const auto* const batch = std::get_if<StoreReportMatches>(&request);
    const auto* const copies = std::get_if<StoreUploadCopies>(&request);
    return StoreRequestFault{
        .drops_request = (batch != nullptr && std::ranges::any_of(batch->reports, is_blocked)) ||
                         (copies != nullptr && std::ranges::any_of(copies->uploads, is_blocked,
                                                                   &StoreUploadCopy::report))};
  });
  cluster->run_for(60s);
  EXPECT_EQ(count_complete_results(kMatchCount), kMatchCount - 1);
}

TEST_F(DistantStoreTest, LargePageOfAResultTakesFewRoundTrips) {
  constexpr std::size_t kLimit = 20'000;
  play_match();
  emit_storms(30);
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(5s);
  cluster->get_store().set_round_trip_time(40ms);
  const TimePoint start_time = cluster->get_time();
  std::size_t byte_count = 0;
  EventSequence next_sequence = 1;
  for (bool is_last_page = false; !is_last_page;) {
    const auto page = call<EventPage>(ReadEventsRequest{"m", next_sequence, kLimit});
    ASSERT_LE(page.events.size(), kLimit);
    for (const SavedEvent& saved : page.events) {
      ASSERT_EQ(saved.event.sequence, next_sequence++);
      byte_count += EventPageBuilder::count_bytes(saved);
    }
    is_last_page = page.is_last_page;
  }
  EXPECT_EQ(next_sequence - 1, get_store_data().execute(StoreGetMatch{"m"})->result.event_count);
  EXPECT_GT(static_cast<double>(byte_count) / to_seconds(cluster->get_time() - start_time), 5e5);
}

TEST_F(DistantStoreTest, NodeDeletesAllPagesOfALargeAcknowledgedResult) {
  play_match();
  emit_storms(30);
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(5s);
  ASSERT_GT(get_store_data().execute(StoreGetMatch{"m"})->result.event_count,
            2 * kMaxDeletedEventsPerRequest);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(1s);
  EXPECT_EQ(get_store_data().count_event_pages(), 0);
}

TEST_F(UploadTest, FormerMembersOfRunningMatchesSendNoRequestForEachMatch) {
  start_cluster({.cluster = {.node_count = 4}});
  for (int index = 0; index < 20; ++index) {
    create_match(std::to_string(index));
  }
  cluster->run_for(1s);
  SimulatedNode& node = cluster->get_node(0);
  node.kill();
  cluster->run_for(3s);
  node.restart();
  cluster->run_for(20s);
  ASSERT_GE(list_outbox_files(node.get_disk())->size(), 10U);

  int request_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    request_count += std::holds_alternative<StoreGetMatch>(request) ? 1 : 0;
  });
  cluster->run_for(20s);
  cluster->get_store().set_observer({});
  EXPECT_EQ(request_count, 0);
}

TEST_F(DistantStoreTest, MatchesWithoutAQuorumBecomeUnresolved) {
  constexpr int kMatchCount = 90;
  start_cluster({.cluster = {.node_count = 5}});
  for (int index = 0; index < kMatchCount; ++index) {
    create_match(fmt::format("m{}", index));
  }
  cluster->get_store().set_round_trip_time(100ms);
  cluster->run_for(5s);
  for (int node_index = 1; node_index < 5; ++node_index) {
    cluster->get_node(node_index).kill();
  }
  cluster->run_for(30s);
  const Result<StoredMatches> page = get_store_data().execute(StoreListMatches{"", 1000});
  EXPECT_EQ(std::ranges::count(page->matches, true, &StoredMatch::is_unresolved), kMatchCount);
}

// The replicas upload at once, and the store keeps the pages of each.
TEST_F(DistantStoreTest, AcknowledgementDeletesThePagesOfEveryCopy) {
  play_match({.cluster = {.node_count = 3}});
  emit_storms(200);
  cluster->get_store().set_round_trip_time(100ms);
  submit_end_request(0);
  cluster->run_for(60s);
  ASSERT_TRUE(has_complete_result("m"));
  ASSERT_GT(get_store_data().count_event_pages(), 0U);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(60s);
  EXPECT_EQ(get_store_data().count_event_pages(), 0U);
}

}  // namespace
}  // namespace tickwire::test
