#include <fmt/format.h>

#include "node/cluster_fixture.h"
#include "node/control/match_scan.h"

namespace tickwire::test {
namespace {

class MatchSweeperTest : public ClusterTest {
 protected:
  explicit MatchSweeperTest(Duration record_retention = WorkerOptions().record_retention) {
    start_cluster({.cluster = {.node_count = 5}, .record_retention = record_retention});
    match = create_match("m");
  }

  std::vector<SimulatedNode*> get_member_nodes() {
    return {&cluster->find_node(match.primary.worker.node),
            &cluster->find_node(match.standbys.at(0).worker.node),
            &cluster->find_node(match.standbys.at(1).worker.node)};
  }

  std::vector<StoreEntry> read_record() {
    return cluster->get_store().get_data().execute({.key = get_match_key("m")}).entries;
  }
  MatchPhase read_phase() { return parse_match_config(read_record().at(0).value)->phase; }

  void set_wall_clock_offset(Duration offset) {
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.wall_clock_offset = offset});
    }
  }

  MatchSummary match;
};

TEST_F(MatchSweeperTest, AbortsAtOnceWhenEveryMemberHasRestarted) {
  for (SimulatedNode* node : get_member_nodes()) {
    node->wipe_disk();
    node->restart();
  }
  cluster->run_for(1s);
  EXPECT_EQ(read_phase(), MatchPhase::kAborted);
}

TEST_F(MatchSweeperTest, AbortsSilentMembersOnlyAfterTenSeconds) {
  for (SimulatedNode* node : get_member_nodes()) {
    node->kill();
  }
  cluster->run_for(9500ms);
  EXPECT_EQ(read_phase(), MatchPhase::kRunning);
  cluster->run_for(15s);
  EXPECT_EQ(read_phase(), MatchPhase::kAborted);
}

TEST_F(MatchSweeperTest, WorkersReadASinglePageOfRecordsLessOften) {
  cluster->run_for(5s);
  int page_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    page_count += request.range_end == kMatchKeyRangeEnd ? 1 : 0;
  });
  cluster->run_for(1min);
  cluster->get_store().set_observer({});
  EXPECT_NEAR(page_count, 10 * cluster->get_node_count(), 10);
}

TEST_F(MatchSweeperTest, KeepsTheRecordUntilADayAfterItsAcknowledgement) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  set_wall_clock_offset(25h);
  cluster->run_for(10s);
  EXPECT_EQ(read_record().size(), 1U);

  set_wall_clock_offset(23h);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(10s);
  EXPECT_EQ(read_record().size(), 1U);

  // A holder that went down just before the acknowledgement must still find the record.
  set_wall_clock_offset(23h + 23h);
  cluster->run_for(10s);
  EXPECT_EQ(read_record().size(), 1U);

  set_wall_clock_offset(23h + 25h);
  cluster->run_for(10s);
  EXPECT_TRUE(read_record().empty());
}

TEST_F(MatchSweeperTest, ClockOfOneNodeDoesNotExpireARecord) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->get_node(0).set_conditions({.wall_clock_offset = 25h});
  cluster->run_for(40s);
  EXPECT_EQ(read_record().size(), 1U);
}

class ShortRetentionTest : public MatchSweeperTest {
 protected:
  ShortRetentionTest() : MatchSweeperTest(1min) {}
};

TEST_F(ShortRetentionTest, DeletesTheRecordAfterTheConfiguredRetention) {
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(1s);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->run_for(55s);
  EXPECT_EQ(read_record().size(), 1U);
  cluster->run_for(15s);
  EXPECT_TRUE(read_record().empty());
}

class ManyRecordsTest : public MatchSweeperTest {
 protected:
  // Adds the records of ended matches, with ids in the order of their creation. Those from
  // `first_expired_index` on were acknowledged long ago. Only the boundaries are really played.
  void add_records(int record_count, int first_expired_index) {
    MatchConfig config = *parse_match_config(read_record().at(0).value);
    config.phase = MatchPhase::kEnded;
    for (int index = 0; index < record_count; ++index) {
      const std::string match_id = fmt::format("a-{:05}", index);
      config.is_result_acknowledged = index >= first_expired_index;
      if (is_scan_boundary(match_id)) {
        create_match(match_id);
        call<AppliedTick>(EndMatchRequest{match_id});
        if (config.is_result_acknowledged) {
          call<std::monostate>(AcknowledgeResultRequest{match_id});
        }
        cluster->run_for(200ms);
      }
      MemoryStore& store = cluster->get_store().get_data();
      const std::string key = get_match_key(match_id);
      store.execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                     .key = key,
                     .value = format_match_config(config),
                     .expected_revision = store.execute({.key = key}).get_revision()});
    }
  }

  std::size_t count_keys(const std::string& first_key, const std::string& end_key) {
    return cluster->get_store()
        .get_data()
        .execute({.kind = StoreRequest::Kind::kList, .key = first_key, .range_end = end_key})
        .entries.size();
  }
};

TEST_F(ManyRecordsTest, NoRequestSpansMoreThanAFewThousandRecords) {
  add_records(10'000, 10'000);
  std::size_t max_key_count = 0;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    if (request.kind == StoreRequest::Kind::kList) {
      max_key_count = std::max(max_key_count, count_keys(request.key, request.range_end));
    }
  });
  std::vector<std::string> match_ids;
  for (MatchPage page{.has_more = true}; page.has_more && !HasFailure();) {
    page = call<MatchPage>(ListMatchesRequest{match_ids.empty() ? "" : match_ids.back(), 1000});
    std::ranges::transform(page.matches, std::back_inserter(match_ids), &MatchSummary::match_id);
  }
  cluster->run_for(5s);
  EXPECT_EQ(match_ids.size(), 10'001U);
  EXPECT_EQ(std::ranges::adjacent_find(match_ids, std::greater_equal()), match_ids.end());
  EXPECT_LT(max_key_count, 3000U);
}

TEST_F(ManyRecordsTest, ExpiredRecordsBehindUnacknowledgedOnesAreDeletedWithTheirBoundaries) {
  add_records(3000, 2000);
  ASSERT_GT(count_keys("boundaries/a-02000", "boundaries0"), 0U);
  cluster->run_for(1min);
  EXPECT_EQ(count_keys("matches/a-02000", "matches/b"), 0U);
  EXPECT_EQ(count_keys("boundaries/a-02000", "boundaries0"), 0U);
  EXPECT_EQ(count_keys("matches/a-", "matches/a-02000"), 2000U);
}

}  // namespace
}  // namespace tickwire::test
