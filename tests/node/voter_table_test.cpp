// The reports of one worker's voters, and outcome recovery from them, with explicit fsyncs.
#include "node/voting/voter_table.h"

#include <gtest/gtest.h>

#include "node/voting/outcome_recovery.h"

namespace tickwire::test {
namespace {

constexpr Incarnation kIncarnation = 1;

// A worker that is also its own control plane, and receives everything that it sends.
class VoterTableTest : public testing::Test,
                       public WorkerIo,
                       public DatagramSink,
                       public PeerReceiver {
 protected:
  void start_table(std::map<ReplicaId, Bytes> recovered_entries = {}) {
    context.options.recovered_voter_entries = std::move(recovered_entries);
    table.emplace(context);
    run_for(1ms);
  }

  void run_for(Duration duration) {
    for (const TimePoint end = context.get_now() + duration; context.get_now() < end;) {
      context.scheduler.set_now(context.get_now() + 1ms);
      while (context.scheduler.get_next_deadline() <= context.get_now()) {
        context.scheduler.run_next_timer();
      }
      context.link.flush(*this);
      for (Bytes& datagram : std::exchange(datagrams_, {})) {
        context.link.handle_datagram(datagram, context.get_now(), *this);
      }
    }
  }

  void sync_journal() {
    context.journal_progress.durable_record_count = context.journal_record_count;
    table->handle_journal_progress();
    run_for(10ms);
  }

  // The record lists the voters 1 and 2, both since `first_revision`.
  [[nodiscard]] PublishedRecord make_record(Revision revision,
                                            MatchPhase phase = MatchPhase::kRunning,
                                            Revision first_revision = 1) const {
    MatchConfig config;
    config.incarnation = kIncarnation;
    config.term = 1;
    config.primary = {1, context.options.endpoint};
    config.witnesses = {{2, context.options.endpoint}};
    config.first_revisions = {{1, first_revision}, {2, first_revision}};
    config.phase = phase;
    return {"m", revision, config};
  }

  std::shared_ptr<Voter> create_voter(const PublishedRecord& record) {
    std::shared_ptr<Voter> voter = table->create_voter("m", kIncarnation, 1);
    voter->adopt_record({record.config, record.revision}, context.get_now());
    return voter;
  }

  // The result stays empty until the response arrives.
  template <class Request>
  auto start_call(const Request& request) {
    auto response = std::make_shared<std::optional<typename Request::Response>>();
    context.rpc.call(context.options.endpoint, request, {1s},
                     [response](const auto& result) { response->emplace(*result); });
    run_for(10ms);
    return response;
  }

  // Replaces the table by voters that have stopped at revision 1, unless their report differs.
  void run_recovery(const std::map<VoterId, ReportVoterRequest::Response>& reports,
                    VoterId unknown_id = 0) {
    context.rpc.serve<DescribeVoterRequest>(
        [this, unknown_id](const auto& request, const auto& respond) {
          respond({request.voter_id == unknown_id ? VoterState::kUnknown : VoterState::kStopped,
                   make_record(1)});
        });
    context.rpc.serve<ReportVoterRequest>(
        [this, reports](const auto& request, const auto& respond) {
          ++report_count;
          respond(reports.at(request.voter_id));
        });
    context.rpc.serve<StoreOutcomeRequest>([this](const auto& request, const auto& respond) {
      respond(stores_outcome ? std::optional(PublishedRecord{"m", request.record.revision,
                                                             request.record.config})
                             : std::nullopt);
    });
    recovery_.emplace(context, registry, locator_);
    registry.add_record(make_record(1));
    context.messages.send_to_control_plane(VotersLoaded{});
    run_for(20s);
  }

  [[nodiscard]] bool has_published(MatchPhase phase) const {
    const FindMatchResponse record = registry.find_match({"m", kIncarnation});
    return record && record->config.phase == phase;
  }

  SeededEntropy entropy{1};
  const GameDefinition game{.schema = std::make_shared<const Schema>()};
  WorkerContext context{{.endpoint = {.id = 1, .peer_address = Address::from_ipv4(0x7f000001, 1)},
                         .keyring = std::make_shared<Keyring>(Keyring::generate(entropy))},
                        game,
                        *this,
                        TimePoint(1h)};
  VoterRegistry registry{context};
  std::optional<VoterTable> table;
  Revision announced_link = 0;
  VoterMessageBody last_message_body;
  std::map<ReplicaId, Bytes> written_entries;
  int report_count = 0;
  bool stores_outcome = true;

 private:
  std::span<std::byte> add_datagram(const Address& /*destination*/, std::size_t size) override {
    return datagrams_.emplace_back(size);
  }
  void handle_peer_message(const Peer& source, ByteSpan bytes) override {
    PeerMessage message;
    ASSERT_TRUE(deserialize(bytes, message));
    if (const auto* const request = std::get_if<RpcRequestMessage>(&message)) {
      context.rpc.handle_request(source, *request);
    } else if (const auto* const response = std::get_if<RpcResponseMessage>(&message)) {
      context.rpc.handle_response(source, *response);
    } else {
      VoterMessage voter_message;
      ASSERT_TRUE(decode_voter_message(std::get<VoterEnvelope>(message).body, voter_message));
      announced_link = std::max(announced_link, voter_message.linked_revision);
      last_message_body = voter_message.body;
    }
  }
  void send_local_message(std::size_t /*destination_index*/, LocalMessage message) override {
    context.scheduler.run_after({}, [this, message] { context.messages.handle_message(message); });
  }
  DatagramSink& get_peer_sink() override { return *this; }
  DatagramSink& get_client_sink() override { return *this; }
  EntropySource& get_entropy() override { return entropy; }
  WallTime get_wall_time() override { return {}; }
  TimePoint read_clock() override { return context.get_now(); }
  void handle_peer_gone(const Peer& /*peer*/) override {}
  void submit_store_request(std::uint64_t /*request_id*/, StoreRequest /*request*/,
                            Duration /*max_queue_time*/) override {}
  void submit_archive_task(std::uint64_t /*task_id*/, ArchiveTask /*task*/) override {}
  void report_event(const NodeEvent& /*event*/) override {}
  void append_journal_record(ByteSpan bytes, bool /*is_urgent*/) override {
    const JournalRecord record = decode_record(bytes).value();
    const ByteSpan entry = std::get<VoterEntryRecord>(record.body).entry;
    written_entries[record.replica_id].assign(entry.begin(), entry.end());
  }
  void start_journal_commit() override {}
  std::unique_ptr<GameProcess> start_game_process(std::uint64_t /*id*/) override { return nullptr; }
  void submit_background_task(std::uint64_t /*task_id*/, BackgroundWork /*kind*/,
                              std::function<void()> /*task*/) override {}
  void record_tick_delay(TickStage /*stage*/, Duration /*delay*/) override {}
  void record_work(WorkKind /*kind*/, std::size_t /*count*/) override {}

  std::deque<Bytes> datagrams_;
  MatchLocator locator_{context, registry};
  std::optional<OutcomeRecovery> recovery_;
};

TEST_F(VoterTableTest, ReportStopsTheVoterAndWaitsForItsFsync) {
  start_table();
  const std::shared_ptr<Voter> voter = create_voter(make_record(1));
  const auto report = start_call(ReportVoterRequest{1});
  EXPECT_TRUE(voter->is_stopped());
  EXPECT_FALSE(report->has_value());
  sync_journal();
  EXPECT_EQ(report->value(), make_record(1));
}

TEST_F(VoterTableTest, EndIsPublishedAfterItsFsync) {
  start_table();
  const std::shared_ptr<Voter> voter = create_voter(make_record(2, MatchPhase::kEnded));
  run_for(1s);
  EXPECT_FALSE(has_published(MatchPhase::kEnded));
  sync_journal();
  EXPECT_TRUE(has_published(MatchPhase::kEnded));
}

// After a crash without a power loss, the entry may have been read from the page cache.
TEST_F(VoterTableTest, RecoveredEndIsPublishedAfterAnotherFsync) {
  start_table({{1, encode_voter_entry({make_record(2, MatchPhase::kEnded)})}});
  run_for(1s);
  EXPECT_FALSE(has_published(MatchPhase::kEnded));
  sync_journal();
  EXPECT_TRUE(has_published(MatchPhase::kEnded));
}

// A record's own linked revision is 1.
TEST_F(VoterTableTest, RecoveredEntryLinksItsRevisionAfterAnotherFsync) {
  start_table({{2, encode_voter_entry({make_record(3), {1, 3}})}});
  run_for(1s);
  EXPECT_EQ(announced_link, 1U);
  sync_journal();
  EXPECT_EQ(announced_link, 3U);
}

TEST_F(VoterTableTest, RecoveredEntryLinksOnlyRevisionsThatListedItsVoter) {
  const PublishedRecord record = make_record(4, MatchPhase::kRunning, /*first_revision=*/2);
  start_table({{2, encode_voter_entry({record, {2, 4}})}});
  sync_journal();
  run_for(1s);
  EXPECT_EQ(announced_link, 1U);
}

TEST_F(VoterTableTest, RestoredVoterLinksItsRevisionByStoringALaterRecord) {
  start_table({{2, encode_voter_entry({make_record(1), {1, 1}})}});
  sync_journal();
  PublishedRecord later = make_record(5);
  later.config.witnesses.clear();
  later.config.first_revisions.erase(2);
  EXPECT_EQ(start_call(DescribeVoterRequest{2, later})->value().state, VoterState::kStopped);
  run_for(1s);
  EXPECT_EQ(announced_link, 1U);
  sync_journal();
  EXPECT_EQ(announced_link, 2U);
}

TEST_F(VoterTableTest, RestoredVoterDoesNotVote) {
  start_table({{2, encode_voter_entry({make_record(1), {1, 1}})}});
  const VoterMessage request{.incarnation = kIncarnation,
                             .sender = 1,
                             .receiver = 2,
                             .revision = 1,
                             .config = std::nullopt,
                             .body = PrepareRequest{{1, 1}}};
  table->handle_message(to_peer(context.options.endpoint), {encode_voter_message(request)});
  run_for(10ms);
  EXPECT_TRUE(std::holds_alternative<VoterGone>(last_message_body));
}

TEST_F(VoterTableTest, ReportWaitsUntilTheStopIsOnDisk) {
  start_table();
  create_voter(make_record(1));
  sync_journal();
  const auto report = start_call(ReportVoterRequest{1});
  EXPECT_FALSE(report->has_value());
  sync_journal();
  EXPECT_EQ(report->value(), make_record(1));
  const Result<VoterEntry> entry = decode_voter_entry(written_entries.at(1));
  EXPECT_TRUE(entry->is_stopped);
  EXPECT_EQ(entry->listed_revisions.last, 1U);
}

TEST_F(VoterTableTest, StoppedEntryAndEntryOfTheFirstFormatStoreNoLaterRecord) {
  Bytes first_format = serialize(std::string("m"));
  ByteWriter(first_format).write_bytes(encode_match_record({make_record(1).config, 1}));
  start_table(
      {{1, first_format}, {2, encode_voter_entry({make_record(1), {1, 1}, /*is_stopped=*/true})}});
  for (const VoterId id : {1, 2}) {
    EXPECT_EQ(start_call(DescribeVoterRequest{id, make_record(2)})->value().record, make_record(1));
  }
}

TEST_F(VoterTableTest, VoterWithoutAnEntryHasAReportOnlyIfItsIdIsUnused) {
  VoterIdRange range{.key = 7};
  PublishedRecord record = make_record(1);
  record.config.primary.id = range.allocate_id();
  start_table({{range.key, encode_voter_id_range(range)}});
  record.config.witnesses.at(0).id = range.allocate_id();
  for (const VoterEndpoint& voter : record.config.list_voters()) {
    start_call(DescribeVoterRequest{voter.id, record});
    EXPECT_EQ(start_call(ReportVoterRequest{voter.id})->value().has_value(),
              voter != record.config.primary);
  }
}

TEST_F(VoterTableTest, RecoveryAbortsWithAllReports) {
  run_recovery({{1, make_record(1)}, {2, make_record(1)}});
  EXPECT_TRUE(has_published(MatchPhase::kAborted));
}

TEST_F(VoterTableTest, RecoveryHasNoOutcomeUntilADiskHasIt) {
  stores_outcome = false;
  run_recovery({{1, make_record(1)}, {2, make_record(1)}});
  EXPECT_TRUE(has_published(MatchPhase::kRunning));
}

TEST_F(VoterTableTest, RecoveryHasNoOutcomeWhileAReportIsMissing) {
  run_recovery({{1, make_record(1)}, {2, std::nullopt}});
  EXPECT_GT(report_count, 0);
  EXPECT_TRUE(has_published(MatchPhase::kRunning));
}

TEST_F(VoterTableTest, RecoveryStopsNoVoterIfOneHasNoEntry) {
  run_recovery({{1, make_record(1)}, {2, std::nullopt}}, /*unknown_id=*/2);
  EXPECT_EQ(report_count, 0);
}

TEST_F(VoterTableTest, RecoveryFollowsAnEndThatOnlyAReportHas) {
  run_recovery({{1, make_record(1)}, {2, make_record(2, MatchPhase::kEnded)}});
  EXPECT_TRUE(has_published(MatchPhase::kEnded));
}

}  // namespace
}  // namespace tickwire::test
