// One client of a scenario: a Bot on the public Client, behind a link model, with its recording.
#pragma once

#include <memory>
#include <optional>

#include "scenario/bots/client_meter.h"
#include "scenario/bots/minimum_rate_detector.h"
#include "scenario/bots/player_group.h"
#include "scenario/bots/tcp_path.h"
#include "scenario/runner/run_schedule.h"
#include "tickwire/client.h"

namespace tickwire {

// What the players of one group share.
struct PlayerContext {
  const Scenario& scenario;
  const Application& application;
  PlayerHost& host;
  PlayerOptions options;
  MatchParameters parameters;
  TimePoint start_time;
  TimeInterval measured_interval = get_measured_interval(scenario, start_time);
  PlayerRecord record{};
  std::shared_ptr<ClientWorkspace> workspace = std::make_shared<ClientWorkspace>();
};

// The client library sees a clock of its own, which drifts, and runs only at the player's frames.
class BotPlayer final : private ClientListener {
 public:
  BotPlayer(PlayerContext& context, ClientIndex index, const StartClient& start, TimePoint now);

  void handle_command(const PlayerCommand& command, TimePoint now);
  void run_frame(TimePoint now);
  void send_due_datagrams(TimePoint now);
  // Adds this client to the group's record. Does nothing the second time.
  void stop(TimePoint now);

  // Both return kNever once the client has stopped and its last datagram has left.
  [[nodiscard]] TimePoint get_next_frame_time() const { return next_frame_time_; }
  [[nodiscard]] TimePoint get_next_send_time() const;

 private:
  enum class InputPhase : std::uint8_t { kPlaying, kDraining, kDrained };
  struct Path {
    LinkModel link;
    std::unique_ptr<PlayerSocket> socket{};
  };
  // A fault in an external cluster, which is visible only as a change of the primary.
  struct ExternalFault {
    TimePoint start_time;
    TimePoint primary_change_time;
  };

  void handle_primary_change(Term term) override;
  void handle_view(const World& view, const ViewChanges& changes) override;
  void handle_input_replication(InputSequence sequence) override;
  void handle_input_acknowledgement(InputSequence sequence) override;

  std::vector<Path> create_paths(TimePoint now);
  Status connect(const std::string& token);
  Status open_sockets();
  void prefetch_state() const;
  void read_sockets();
  void record_downlink(const Address& source, ByteSpan datagram, TimePoint receive_time);
  void deliver_datagrams();
  [[nodiscard]] std::size_t get_packet_size(const Address& server, ByteSpan datagram) const;
  void record_send_delay(Duration delay, TimePoint now);
  void submit_inputs();
  void queue_datagrams();
  void deliver_events();
  void check_resumption();
  void check_external_resumption();
  void check_acknowledgement_delay();
  void check_decoding();
  void check_snapshot_rate();
  void advance_drain();
  void handle_disconnect();
  void stop_with_notice(PlayerNotice::Kind kind, std::string reason = {});
  void send_notice(PlayerNotice::Kind kind, const TimeInterval& interval, std::string reason = {});
  [[nodiscard]] bool is_stalled() const;
  [[nodiscard]] bool has_unreplicated_input() const;
  [[nodiscard]] std::optional<TimePoint> get_last_play_time() const;
  [[nodiscard]] TimePoint get_client_time() const;

  PlayerContext& context_;
  ClientIndex index_;
  std::string match_id_;
  TimePoint match_start_time_;
  const LinkSection& link_section_;
  Random random_;
  Duration link_delay_;  // The least delay of the link model.
  Duration base_delay_;  // With the real path.
  double clock_drift_;
  std::vector<Path> paths_;
  LinkMonitor monitor_;
  std::unique_ptr<TcpPath> tcp_path_;  // If the link blocks UDP. It then drives the first link.
  ClientMeter meter_;
  MinimumRateDetector rate_detector_;
  ClientHistory history_;
  std::uint64_t undecodable_count_ = 0;  // As last reported.
  bool hashes_views_;
  bool is_light_;
  bool needs_view_freeze_ = is_light_;  // A light bot decodes only its first second of views.

  std::unique_ptr<Bot> bot_;
  std::optional<Client> client_;
  TimePoint now_;
  TimePoint next_frame_time_;
  TimePoint next_read_time_ = now_;
  InputPhase input_phase_ = InputPhase::kPlaying;
  bool is_leaving_ = false;
  std::optional<GameFault> pending_game_fault_;
  std::vector<TimeInterval> resume_windows_;
  std::optional<ExternalFault> external_fault_;  // Until the client has resumed.
  std::optional<TrafficSecond> previous_second_;
  // An input that was replicated at `awaited_replication_time_`, and that is to be acknowledged.
  InputSequence awaited_sequence_ = 0;
  TimePoint awaited_replication_time_;
};

}  // namespace tickwire
