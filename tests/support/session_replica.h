// One replica of the test game with its gateway and sessions, and no replication protocol.
#pragma once

#include "match/match.h"
#include "node/sessions/match_sessions.h"
#include "support/recording_sink.h"
#include "support/test_game.h"

namespace tickwire::test {

// Provides what the session layer uses, and refuses the rest.
class SessionIo : public WorkerIo {
 public:
  explicit SessionIo(std::uint64_t seed) : entropy_(seed) {}

  DatagramSink& get_client_sink() override { return sink; }
  EntropySource& get_entropy() override { return entropy_; }
  WallTime get_wall_time() override { return wall_time; }
  TimePoint read_clock() override { return {}; }
  void report_event(const NodeEvent& event) override { events.push_back(event); }

  DatagramSink& get_peer_sink() override { refuse_call(); }
  void submit_store_request(std::uint64_t /*id*/, StoreRequest /*request*/,
                            Duration /*max_queue_time*/) override {
    refuse_call();
  }
  void append_journal_record(ByteSpan /*record*/, bool /*is_urgent*/) override { refuse_call(); }
  void start_journal_commit() override { refuse_call(); }
  void submit_archive_task(std::uint64_t /*id*/, ArchiveTask /*task*/) override { refuse_call(); }
  void submit_background_task(std::uint64_t /*id*/, BackgroundWork /*kind*/,
                              std::function<void()> /*task*/) override {
    refuse_call();
  }
  void send_local_message(std::size_t /*index*/, LocalMessage /*message*/) override {
    refuse_call();
  }
  std::unique_ptr<GameProcess> start_game_process(std::uint64_t /*id*/) override { refuse_call(); }
  void record_tick_delay(TickStage /*stage*/, Duration /*delay*/) override { refuse_call(); }
  void record_work(WorkKind /*kind*/, std::size_t /*count*/) override { refuse_call(); }

  RecordingSink sink;
  WallTime wall_time{1000h};
  std::vector<NodeEvent> events;

 private:
  [[noreturn]] static void refuse_call() {
    fail_check("the session layer must not call this", std::source_location::current());
  }

  SeededEntropy entropy_;
};

struct SessionReplica {
  SessionReplica(const GameDefinition& game, std::unique_ptr<Match> initial_match,
                 std::shared_ptr<const Keyring> keyring, std::uint16_t index, TimePoint now)
      : endpoint{.id = Random(index).draw_bits(),
                 .worker = {.client_address = Address::from_ipv4(0x0a000001 + index, 7000)}},
        io(endpoint.id),
        match(std::move(initial_match)),
        gateway(game, std::move(keyring), io),
        sessions(gateway, *match, endpoint.id, now) {}

  [[nodiscard]] const Address& get_address() const { return endpoint.worker.client_address; }

  ReplicaEndpoint endpoint;
  SessionIo io;
  std::unique_ptr<Match> match;
  ClientGateway gateway;
  MatchSessions sessions;
  bool is_running = true;
};

}  // namespace tickwire::test
