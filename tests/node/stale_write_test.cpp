// Writes to a match's record whose comparisons hold again although the writes are obsolete.
#include "node/result_fixture.h"
#include "support/known_failure.h"

namespace tickwire::test {
namespace {

class StaleWriteTest : public ResultTest {
 protected:
  Revision get_key_revision(const std::string& key) {
    return get_store_data().execute({.key = key}).get_revision();
  }

  Revision write_empty_value(const std::string& key) {
    return get_store_data()
        .execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                  .key = key,
                  .expected_revision = get_key_revision(key)})
        .get_revision();
  }

  void advance_store_revision(Revision target_revision) {
    while (write_empty_value("padding") < target_revision) {
    }
  }

  // A standby is paused from a restore until the acknowledgement, whose revision exceeds the one
  // that the standby knows by `revision_offset`.
  void acknowledge_while_standby_is_paused(Revision revision_offset) {
    play_match();
    const MemoryStore backup = get_store_data();
    advance_store_revision(1000);
    stop_first_standby().restart();
    cluster->run_for(2s);
    const Revision target_revision = get_key_revision(get_match_key("m")) + revision_offset;
    SimulatedNode& standby = get_node(read_record().standbys.at(1));
    standby.set_conditions({.is_paused = true});
    get_store_data() = backup;
    cluster->run_for(30s);
    advance_store_revision(target_revision - 1);
    call<std::monostate>(AcknowledgeResultRequest{"m"}, get_node_index(match.primary));
    ASSERT_EQ(get_key_revision(get_match_key("m")), target_revision);
    standby.set_conditions({});
  }

  bool wait_for_unacknowledged_record() {
    return cluster->run_until([&] { return !read_record().is_result_acknowledged; }, 10s);
  }

  // Requests the creation of "m". Returns its first write, which the rollback marker has refused.
  StoreRequest refuse_first_creation_attempt() {
    start_cluster();
    std::optional<StoreRequest> attempt;
    cluster->get_store().set_observer([&](const StoreRequest& request) {
      if (!attempt && request.is_write() && request.key == get_match_key("m")) {
        attempt = request;
        write_empty_value(std::string(kRollbackKey));
      }
    });
    cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                            [](const ControlResponse&) {});
    EXPECT_TRUE(cluster->run_until([&] { return attempt.has_value(); }, 2s));
    cluster->get_store().set_observer(nullptr);
    cluster->run_for(15ms);
    EXPECT_FALSE(has_record());
    delete_key(std::string(kRollbackKey));
    return attempt.value_or(StoreRequest());
  }

  MatchPhase repeat_creation() {
    cluster->run_for(10s);
    return create_match("m").phase;
  }
};

TEST_F(StaleWriteTest, StandbyKeepsAnAcknowledgementAtAnotherRevision) {
  acknowledge_while_standby_is_paused(/*revision_offset=*/1);
  EXPECT_FALSE(wait_for_unacknowledged_record());
}

TEST_F(StaleWriteTest, CreationSucceedsAfterARefusedAttempt) {
  refuse_first_creation_attempt();
  EXPECT_EQ(repeat_creation(), MatchPhase::kRunning);
}

TEST_F(StaleWriteTest, StandbyKeepsAnAcknowledgementAtAReusedRevision) {
  acknowledge_while_standby_is_paused(/*revision_offset=*/0);
  EXPECT_FALSE(wait_for_unacknowledged_record());
}

TEST_F(StaleWriteTest, DelayedAcknowledgementKeepsAnotherRecordAtAReusedRevision) {
  play_match();
  const MemoryStore backup = get_store_data();
  advance_store_revision(1000);
  end_match();
  std::vector<StoreRequest> writes;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    if (request.is_write() && request.key == get_match_key("m") && request.companion) {
      writes.push_back(request);
    }
  });
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  cluster->get_store().set_observer(nullptr);
  ASSERT_THAT(writes, testing::SizeIs(1));
  const StoreRequest& write = writes.front();

  get_store_data() = backup;
  advance_store_revision(write.expected_revision - 1);
  ASSERT_EQ(write_empty_value(write.key), write.expected_revision);
  get_store_data().execute(write);
  EXPECT_EQ(get_key_revision(write.key), write.expected_revision);
}

// A standby learns the record from a message, and must reproduce the stored bytes without a read.
TEST_F(StaleWriteTest, FirstAttemptOfATakeoverExpectsTheStoredValue) {
  play_match();
  const StoreEntry record = get_store_data().execute({.key = get_match_key("m")}).entries.at(0);
  std::optional<std::string> expected_value;
  cluster->get_store().set_observer([&](const StoreRequest& request) {
    if (!expected_value && request.is_write() && request.key == record.key) {
      expected_value = request.expected_value;
    }
  });
  get_node(match.primary).kill();
  cluster->run_for(1s);
  cluster->get_store().set_observer(nullptr);
  EXPECT_EQ(expected_value, record.value);
  RecordProperty("record_bytes", static_cast<int>(record.value.size()));
}

using StaleWriteKnownIssueTest = StaleWriteTest;

TEST_F(StaleWriteKnownIssueTest, CreationSucceedsAfterALateDuplicateOfARefusedAttempt) {
  const StoreRequest attempt = refuse_first_creation_attempt();
  get_store_data().execute(attempt);
  const MatchPhase phase = repeat_creation();
  expect_known_failure([&] { EXPECT_EQ(phase, MatchPhase::kRunning); });
}

}  // namespace
}  // namespace tickwire::test
