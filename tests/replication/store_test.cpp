// The match record, the in-memory store, and the channel that proposes changes.
#include <gmock/gmock.h>

#include "replication/store/config_channel.h"
#include "replication/store/memory_store.h"

namespace tickwire::replication {
namespace {

using Kind = StoreRequest::Kind;
using testing::HasSubstr;

ReplicaEndpoint make_endpoint(ReplicaId id) {
  return {id,
          {~id, Address::from_ipv4(0x7f000001, 7000), *parse_address("[::1]:7001"), "node",
           std::to_string(id), "zone"}};
}

MatchConfig make_config() {
  return {.build = "build",
          .spec_hash = ~std::uint64_t{0},
          .standby_count = 2,
          .term = 3,
          .primary = make_endpoint(1),
          .standbys = {make_endpoint(2), make_endpoint(3)},
          .min_tick = 77,
          .attempt_id = 5,
          .phase = MatchPhase::kAborted,
          .end_reason = "\"quoted\"\n",
          .end_time = WallTime(1234ms),
          .is_result_acknowledged = true,
          .complete_position = LogPosition{3, 80},
          .acknowledgement_time = WallTime(5678ms)};
}

Status parse_with_replacement(std::string_view pattern, std::string_view replacement) {
  std::string text = format_match_config(make_config());
  text.replace(text.find(pattern), pattern.size(), replacement);
  return parse_match_config(text).get_status();
}

TEST(MatchConfigTest, RecordKeepsEveryField) {
  EXPECT_EQ(*parse_match_config(format_match_config(make_config())), make_config());
}

TEST(MatchConfigTest, RecordWithoutAnAcknowledgementTimeIsValid) {
  EXPECT_TRUE(parse_with_replacement("\"acknowledgement_time_ms\":5678,", "").is_ok());
}

TEST(MatchConfigTest, EndReasonOfAnyBytesAndLengthGivesAReadableRecord) {
  MatchConfig config = make_config();
  config.end_reason = "text" + std::string(100000, '\xff');
  EXPECT_THAT(parse_match_config(format_match_config(config))->end_reason, HasSubstr("text"));
}

TEST(MatchConfigTest, InvalidRecordIsRefusedWithItsCause) {
  EXPECT_THAT(parse_with_replacement("\"version\":1", "\"version\":2").get_message(),
              HasSubstr("version (2)"));
  EXPECT_THAT(parse_with_replacement("\"term\":3", "\"term\":-3").get_message(),
              HasSubstr("term (-3)"));
  EXPECT_THAT(parse_with_replacement("aborted", "paused").get_message(), HasSubstr("phase"));
  EXPECT_THAT(parse_with_replacement("\"standby_count\":2", "\"standby_count\":1").get_message(),
              HasSubstr("standby_count (1)"));
  EXPECT_THAT(parse_with_replacement("0000000000000003", "0000000000000002").get_message(),
              HasSubstr("distinct"));
  EXPECT_EQ(parse_match_config("").get_status().get_code(), StatusCode::kDataLoss);
  EXPECT_EQ(parse_match_config(std::string(10000, '[')).get_status().get_code(),
            StatusCode::kDataLoss);
}

TEST(MemoryStoreTest, ComparisonsHoldOnlyAtTheCurrentRevision) {
  MemoryStore store;
  const Revision first =
      store.execute({Kind::kCompareAndSwap, "key", "first", 0}).entries.at(0).revision;
  EXPECT_EQ(store.execute({Kind::kCompareAndSwap, "key", "late", 0}).entries.at(0).value, "first");
  const StoreEntry second =
      store.execute({Kind::kCompareAndSwap, "key", "second", first}).entries.at(0);
  EXPECT_EQ(second.value, "second");
  EXPECT_EQ(store.execute({Kind::kCompareAndDelete, "key", "", first}).entries.size(), 1);
  EXPECT_TRUE(store.execute({Kind::kCompareAndDelete, "key", "", second.revision}).entries.empty());
}

TEST(MemoryStoreTest, ListReturnsTheRangeInKeyOrderUpToTheLimit) {
  MemoryStore store;
  for (const char* key : {"d", "b", "a", "c"}) {
    store.execute({Kind::kCompareAndSwap, key});
  }
  const auto entries = store.execute({.kind = Kind::kList, .key = "b", .range_end = "d"}).entries;
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].key + entries[1].key, "bc");
  EXPECT_EQ(store.execute({.kind = Kind::kList, .range_end = "z", .limit = 3}).entries.size(), 3);
}

class ConfigChannelTest : public testing::Test, public StoreClient {
 public:
  void submit(StoreRequest request, Callback callback) override {
    requests.push_back(std::move(request));
    callbacks.push_back(std::move(callback));
  }

  static constexpr TimePoint kStartTime{1h};
  std::vector<StoreRequest> requests;
  std::vector<Callback> callbacks;
  std::vector<StatusCode> results;
  std::optional<ConfigChannel> channel{
      std::in_place, "key", *this, [this](const Result<StoredConfig>& stored, TimePoint /*now*/) {
        results.push_back(stored.get_status().get_code());
      }};
};

TEST_F(ConfigChannelTest, ProposalIsResentUnchangedUntilTheRevisionMoves) {
  channel->set_revision(4);
  channel->propose(make_config(), make_config(), StorePriority::kFailover, /*is_handover=*/false,
                   kStartTime);
  // Neither a timeout nor an answer with the old revision shows that the write will not commit.
  callbacks[0]({}, kStartTime + 1ms);
  channel->resend_proposal_if_due(kStartTime + 10ms);
  callbacks.at(1)({true, {{"key", format_match_config(make_config()), 4}}}, kStartTime + 11ms);
  channel->resend_proposal_if_due(kStartTime + 20ms);
  // The StoreClient repeats a request that is in progress.
  channel->resend_proposal_if_due(kStartTime + 1s);
  ASSERT_EQ(requests.size(), 3);
  callbacks.at(2)({}, kStartTime + 2s);
  channel->resend_proposal_if_due(kStartTime + 2s);
  ASSERT_EQ(requests.size(), 4);
  for (const StoreRequest& request : requests) {
    EXPECT_EQ(request.value, requests[0].value);
    EXPECT_EQ(request.expected_revision, 4);
  }

  channel->set_revision(5);
  EXPECT_EQ(channel->get_proposal(), nullptr);
  EXPECT_EQ(channel->get_next_deadline(), kNever);
}

TEST_F(ConfigChannelTest, ProposalIsResentWithTheStoredFormattingOfTheKnownRecord) {
  MatchConfig proposal = make_config();
  ++proposal.attempt_id;
  channel->set_revision(4);
  channel->propose(make_config(), proposal, StorePriority::kFailover, /*is_handover=*/false,
                   kStartTime);
  EXPECT_EQ(requests.at(0).expected_value, format_match_config(make_config()));
  const std::string stored_value = format_match_config(make_config()) + "\n";
  callbacks.at(0)({true, {{"key", stored_value, 4}}}, kStartTime + 1ms);
  channel->resend_proposal_if_due(kStartTime + 10ms);
  EXPECT_EQ(requests.at(1).expected_value, stored_value);
  EXPECT_THAT(results, testing::ElementsAre(StatusCode::kOk));
}

TEST_F(ConfigChannelTest, AnotherRecordAtTheKnownRevisionIsDataLoss) {
  MatchConfig other = make_config();
  ++other.attempt_id;
  channel->set_revision(4);
  channel->propose(make_config(), make_config(), StorePriority::kFailover, /*is_handover=*/false,
                   kStartTime);
  callbacks.at(0)({true, {{"key", format_match_config(other), 4}}}, kStartTime + 1ms);
  channel->resend_proposal_if_due(kStartTime + 1s);
  EXPECT_EQ(requests.at(1).expected_value, format_match_config(make_config()));
  EXPECT_THAT(results, testing::ElementsAre(StatusCode::kDataLoss));
}

TEST_F(ConfigChannelTest, UrgentReadResendsADeferrableProposalOnceWithItsPriority) {
  channel->propose(make_config(), make_config(), StorePriority::kMaintenance, /*is_handover=*/false,
                   kStartTime);
  channel->refresh(0s, kStartTime + 100ms);
  channel->refresh(0s, kStartTime + 200ms);
  ASSERT_EQ(requests.size(), 2);
  EXPECT_EQ(requests[1].priority, StorePriority::kFailover);
  EXPECT_EQ(requests[1].value, requests[0].value);
}

TEST_F(ConfigChannelTest, UnreadableRecordIsPolledAFewTimesPerSecond) {
  for (TimePoint now = kStartTime; now < kStartTime + 60s; now += 1ms) {
    const std::size_t previous_count = callbacks.size();
    channel->refresh(0s, now);
    if (callbacks.size() > previous_count) {
      callbacks.back()({true, {{"key", "not JSON", 4}}}, now);
    }
  }
  EXPECT_GT(requests.size(), 60);
  EXPECT_LT(requests.size(), 5 * 60);
}

TEST_F(ConfigChannelTest, MissingKeyIsDataLossOnlyIfItWasKnownBeforeTheRead) {
  channel->refresh(0s, kStartTime);
  channel->set_revision(4);
  callbacks.at(0)({.is_answered = true}, kStartTime);
  channel->refresh(0s, kStartTime + 1s);
  callbacks.at(1)({.is_answered = true}, kStartTime + 1s);
  EXPECT_THAT(results, testing::ElementsAre(StatusCode::kOk, StatusCode::kDataLoss));
}

TEST_F(ConfigChannelTest, ResponseAfterDestructionIsIgnored) {
  channel->refresh(0s, kStartTime);
  channel.reset();
  callbacks.at(0)({.is_answered = true}, kStartTime);
  EXPECT_TRUE(results.empty());
}

}  // namespace
}  // namespace tickwire::replication
