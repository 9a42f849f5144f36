// Fills the matches with players and spectators, and follows each client until it is gone.
#pragma once

#include "scenario/runner/run_state.h"

namespace tickwire {

class PlayerRoster {
 public:
  using CommandBody = decltype(PlayerCommand::body);

  explicit PlayerRoster(RunState& state);

  // Adds the match's players, and starts its churn.
  void fill_match(TrackedMatch& match);
  // Adds one spectator after another, until one is refused or the limit is reached.
  void add_spectator(TrackedMatch& match);
  // Replaces the client by a new one with the same player id, and returns that.
  ClientIndex restart_client(ClientIndex client);
  // Queues `body` if the client still waits for its token.
  void send_command(ClientIndex client, CommandBody body);
  // Also applies to the clients that join during `interval`.
  void exclude_match(TrackedMatch& match, const TimeInterval& interval);
  void start_blackout(ClientIndex client, const TimeInterval& interval);
  void handle_notice(const PlayerNotice& notice);

  // Returns a random `share` of the clients that have started and are not leaving.
  std::vector<ClientIndex> draw_clients(double share);
  // Returns a random player of `match` who has a view and is not leaving.
  std::optional<ClientIndex> draw_player(const TrackedMatch& match);

 private:
  void add_player(TrackedMatch& match);
  StartClient create_start(const TrackedMatch& match, std::string player_id);
  ClientIndex add_client(TrackedMatch& match, StartClient start);
  void handle_token(ClientIndex index, const ControlResponse& response);
  void record_refusal(TrackedClient& client, const std::string& reason, bool is_overload);
  void schedule_churn(TrackedMatch& match, Duration delay);
  void replace_player(TrackedClient& client);
  std::size_t choose_link();

  RunState& state_;
  std::vector<double> link_credits_;
};

}  // namespace tickwire
