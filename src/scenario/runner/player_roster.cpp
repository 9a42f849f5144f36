#include "scenario/runner/player_roster.h"

#include <fmt/core.h>

#include <cmath>

#include "tickwire/connection_status.h"

namespace tickwire {
namespace {

using ClientState = TrackedClient::State;

constexpr Duration kBlackoutRecoveryTime = 2s;

bool is_open_for_joins(const RunState& state, const TrackedMatch& match) {
  return match.state == TrackedMatch::State::kRunning && !state.is_draining();
}

Duration get_churn_interval(const Scenario& scenario) {
  return from_seconds(std::min(60 / scenario.players.churn_per_minute, 1e9));
}

}  // namespace

PlayerRoster::PlayerRoster(RunState& state)
    : state_(state), link_credits_(state.scenario.links.size()) {}

void PlayerRoster::fill_match(TrackedMatch& match) {
  for (int count = 0; count < state_.scenario.match.player_count; ++count) {
    add_player(match);
  }
  if (state_.scenario.players.churn_per_minute > 0) {
    const double first_interval_s = to_seconds(get_churn_interval(state_.scenario));
    schedule_churn(match, from_seconds(state_.random.draw_real(0, first_interval_s)));
  }
}

void PlayerRoster::add_spectator(TrackedMatch& match) {
  if (is_open_for_joins(state_, match) && match.spectator_count < kMaxSpectatorCount) {
    StartClient start = create_start(match, fmt::format("spectator-{}", match.spectator_count++));
    start.is_spectator = true;
    add_client(match, std::move(start));
  }
}

ClientIndex PlayerRoster::restart_client(ClientIndex client) {
  send_command(client, CrashClient{});
  TrackedClient& old_client = state_.clients[client];
  old_client.state = ClientState::kGone;
  old_client.play_interval.end = state_.get_now();
  const ClientIndex new_client = add_client(*old_client.match, old_client.start);
  state_.clients[new_client].crashes_game = old_client.crashes_game;
  for (const TimeInterval& blackout : old_client.blackouts) {
    start_blackout(new_client, blackout);
  }
  return new_client;
}

void PlayerRoster::send_command(ClientIndex client, CommandBody body) {
  TrackedClient& tracked = state_.clients[client];
  if (tracked.state == ClientState::kAwaitingToken) {
    tracked.queued_commands.push_back({client, std::move(body)});
  } else if (tracked.state != ClientState::kGone) {
    state_.host.send_player_command({client, std::move(body)});
  }
}

void PlayerRoster::exclude_match(TrackedMatch& match, const TimeInterval& interval) {
  std::erase_if(match.exclusions,
                [&](const TimeInterval& earlier) { return earlier.end <= state_.get_now(); });
  match.exclusions.push_back(interval);
  for (const ClientIndex client : match.clients) {
    send_command(client, ExcludeInterval{interval});
  }
}

void PlayerRoster::start_blackout(ClientIndex client, const TimeInterval& interval) {
  state_.clients[client].blackouts.push_back(interval);
  send_command(client, StartBlackout{interval});
  send_command(client, ExcludeInterval{interval.extend_end(kBlackoutRecoveryTime)});
}

void PlayerRoster::handle_notice(const PlayerNotice& notice) {
  using enum PlayerNotice::Kind;
  TrackedClient& client = state_.clients.at(notice.client);
  const std::string& player_id = client.start.player_id;
  if (notice.kind == kResumeMissed || notice.kind == kRateMissed) {
    if (client.crashes_game) {
      return;
    }
    state_.incidents.push_back(
        {notice.kind == kRateMissed ? Incident::Kind::kRateMissed : Incident::Kind::kResumeMissed,
         client.match, notice.interval,
         notice.reason.empty() ? player_id : player_id + " " + notice.reason,
         notice.last_play_time});
    // Faults may explain this miss, but the client must resume once they are over.
    if (notice.kind == kResumeMissed && !state_.options.is_cluster_external &&
        client.renewed_deadline <= notice.interval.end) {
      client.renewed_deadline = notice.interval.end + kPrimaryFaultTimeout;
      send_command(notice.client, ExpectResume{{notice.interval.end, client.renewed_deadline}});
    }
    return;
  }
  if (notice.kind == kUndecodable || notice.kind == kAcknowledgementMissed) {
    state_.incidents.push_back({notice.kind == kUndecodable
                                    ? Incident::Kind::kUndecodable
                                    : Incident::Kind::kAcknowledgementMissed,
                                client.match, notice.interval, player_id});
    return;
  }
  if (notice.kind == kMinimumRate) {
    std::erase_if(client.minimum_rate_intervals,
                  [](const TimeInterval& interval) { return interval.end == kNever; });
    client.minimum_rate_intervals.push_back(notice.interval);
    return;
  }
  if (client.state == ClientState::kGone || notice.kind == kPrimaryChanged) {
    return;
  }
  client.state = notice.kind == kJoined          ? ClientState::kPlaying
                 : notice.kind == kInputsDrained ? ClientState::kDrained
                                                 : ClientState::kGone;
  if (notice.kind == kJoined) {
    client.play_interval.start = notice.interval.start;
  } else if (client.state == ClientState::kGone) {
    client.play_interval.end = notice.interval.start;
  }
  if (notice.kind == kJoined && client.start.is_spectator) {
    add_spectator(*client.match);
  } else if (notice.kind == kLeft) {
    replace_player(client);
  } else if (notice.kind == kRefused) {
    record_refusal(client, notice.reason,
                   notice.reason == to_string(DisconnectReason::kOverloaded));
  } else if (notice.kind == kDisconnected) {
    ++state_.record.clients_disconnected[notice.reason];
    if (!notice.was_link_down && !client.crashes_game) {
      state_.add_incident(Incident::Kind::kDisconnect, *client.match,
                          fmt::format("{}: {}", player_id, notice.reason));
    }
  }
}

std::vector<ClientIndex> PlayerRoster::draw_clients(double share) {
  std::vector<ClientIndex> clients;
  for (ClientIndex index = 0; index < state_.clients.size(); ++index) {
    const TrackedClient& client = state_.clients[index];
    if ((client.state == ClientState::kConnecting || client.state == ClientState::kPlaying) &&
        !client.is_leaving) {
      clients.push_back(index);
    }
  }
  const auto total_count = static_cast<int>(clients.size());
  const auto drawn_count = static_cast<int>(std::lround(share * total_count));
  for (int index = 0; index < drawn_count; ++index) {
    std::swap(clients[index], clients[state_.random.draw_int(index, total_count - 1)]);
  }
  clients.resize(drawn_count);
  return clients;
}

std::optional<ClientIndex> PlayerRoster::draw_player(const TrackedMatch& match) {
  std::vector<ClientIndex> players;
  std::ranges::copy_if(match.clients, std::back_inserter(players), [&](ClientIndex index) {
    const TrackedClient& client = state_.clients[index];
    return client.state == ClientState::kPlaying && !client.start.is_spectator &&
           !client.is_leaving && !client.crashes_game;
  });
  if (players.empty()) {
    return std::nullopt;
  }
  return players[state_.random.draw_int(0, static_cast<int>(players.size()) - 1)];
}

void PlayerRoster::add_player(TrackedMatch& match) {
  add_client(match, create_start(match, fmt::format("player-{}", match.player_count++)));
}

StartClient PlayerRoster::create_start(const TrackedMatch& match, std::string player_id) {
  const std::size_t match_index = match.number / state_.options.shard_count;
  return {.match_id = match.id,
          .player_id = std::move(player_id),
          .link_index = choose_link(),
          .link_seed = state_.random.draw_bits(),
          .match_start_time = match.start_time,
          .path_delay = state_.options.path_delay,
          .hashes_views = match_index % state_.options.view_check_stride == 0};
}

ClientIndex PlayerRoster::add_client(TrackedMatch& match, StartClient start) {
  const ClientIndex index = state_.clients.size();
  IssueTokenRequest request{
      .match_id = match.id, .player_id = start.player_id, .is_spectator = start.is_spectator};
  state_.clients.push_back({.match = &match, .start = std::move(start)});
  std::erase_if(match.clients, [&](ClientIndex other) {
    return state_.clients[other].state == ClientState::kGone;
  });
  match.clients.push_back(index);
  for (const TimeInterval& exclusion : match.exclusions) {
    send_command(index, ExcludeInterval{exclusion});
  }
  if (state_.is_draining()) {
    send_command(index, StopInputs{});
  }
  state_.control.call(
      std::move(request),
      [this, index](const ControlResponse& response, TimePoint) { handle_token(index, response); },
      match.primary_node);
  return index;
}

void PlayerRoster::handle_token(ClientIndex index, const ControlResponse& response) {
  TrackedClient& client = state_.clients[index];
  const auto* const issued = std::get_if<IssuedToken>(&response.body);
  if (issued == nullptr) {
    const StatusCode code = response.status.get_code();
    client.state = ClientState::kGone;
    record_refusal(client, std::string(to_string(code)), code == StatusCode::kResourceExhausted);
    return;
  }
  client.state = ClientState::kConnecting;
  StartClient start = client.start;
  start.token = issued->token;
  send_command(index, std::move(start));
  for (PlayerCommand& command : std::exchange(client.queued_commands, {})) {
    send_command(index, std::move(command.body));
  }
}

void PlayerRoster::record_refusal(TrackedClient& client, const std::string& reason,
                                  bool is_overload) {
  ++state_.record.joins_refused[reason];
  if (!client.crashes_game) {
    state_.add_incident(
        is_overload ? Incident::Kind::kOverloadRefusal : Incident::Kind::kOtherRefusal,
        *client.match, fmt::format("refused {}: {}", client.start.player_id, reason));
  }
}

void PlayerRoster::schedule_churn(TrackedMatch& match, Duration delay) {
  state_.timers.run_after(delay, [this, &match] {
    if (!is_open_for_joins(state_, match)) {
      return;
    }
    if (const std::optional<ClientIndex> player = draw_player(match)) {
      state_.clients[*player].is_leaving = true;
      send_command(*player, LeaveMatch{});
    }
    schedule_churn(match, get_churn_interval(state_.scenario));
  });
}

// The link may have lost the client's notice that it leaves, so the backend frees the seat too.
void PlayerRoster::replace_player(TrackedClient& client) {
  TrackedMatch& match = *client.match;
  state_.control.call(
      KickPlayerRequest{match.id, client.start.player_id},
      [this, &match](const ControlResponse&, TimePoint) {
        if (is_open_for_joins(state_, match)) {
          add_player(match);
        }
      },
      match.primary_node);
}

// Smooth weighted round robin: every prefix of the clients is as close to the shares as it can be.
std::size_t PlayerRoster::choose_link() {
  double total_share = 0;
  for (std::size_t index = 0; index < link_credits_.size(); ++index) {
    link_credits_[index] += state_.scenario.links[index].share;
    total_share += state_.scenario.links[index].share;
  }
  const auto chosen = std::ranges::max_element(link_credits_);
  *chosen -= total_share;
  return static_cast<std::size_t>(chosen - link_credits_.begin());
}

}  // namespace tickwire
