// The members of SessionTable that report which replica the clients reach.
#include <algorithm>

#include "node/sessions/session_table.h"

namespace tickwire {

bool SessionTable::is_missing_clients(TimePoint now) const {
  std::optional<TimePoint> last_receive_time;
  for (std::size_t player = 0; player < sessions_.size(); ++player) {
    if (is_connected(player)) {
      const Session& session = *sessions_[player];
      if (!session.has_address()) {
        return true;
      }
      last_receive_time = std::max(last_receive_time, std::optional(session.get_receive_time()));
    }
  }
  return now - last_receive_time.value_or(now) > kMaxKeepAliveSilence;
}

bool SessionTable::reaches_most_clients(TimePoint now) const {
  std::size_t count = 0;
  std::size_t reached_count = 0;
  for (std::size_t player = 0; player < sessions_.size(); ++player) {
    if (is_connected(player)) {
      const LinkEstimator& estimator = sessions_[player]->get_estimator();
      const Duration silence = estimator.get_state(now).silence;
      // The report of a reply takes a round trip, and waits for the client's next probe. A full
      // link also passes some replies, while it drops the primary's larger datagrams.
      const bool is_reached = context_.is_primary()
                                  ? silence < kRecentTime
                                  : silence < kRecentTime / 2 &&
                                        estimator.get_reported_send_time() > now - 2 * kRecentTime;
      ++count;
      reached_count += is_reached ? 1 : 0;
    }
  }
  return 2 * reached_count > count;
}

// Each player counts once, even with a session and a waiting join.
double SessionTable::get_probing_share(TimePoint now) const {
  if (waiting_joins_.empty() && context_.last_probe_time <= now - kRecentTime) {
    return 0;
  }
  const auto is_probing = [&](const Session& session) {
    // Until a client reports a stall, it probes three times as often.
    const Duration max_age = session.is_client_stalled() ? kRecentTime : kRecentTime / 3;
    return (session.is_client_stalled() || session.is_client_probing()) &&
           now - session.get_receive_time() < max_age;
  };
  std::size_t count = 0;
  std::size_t probing_count = 0;
  for (std::size_t player = 0; player < sessions_.size(); ++player) {
    if (is_connected(player)) {
      ++count;
      probing_count += is_probing(*sessions_[player]) ? 1 : 0;
    }
  }
  for (const WaitingJoin& join : waiting_joins_) {
    if (is_waiting(join, now)) {
      const auto player = context_.seats.find_player(join.request.claims.player_id);
      const bool has_session = player && is_connected(*player);
      count += has_session ? 0 : 1;
      probing_count += has_session && is_probing(*sessions_[*player]) ? 0 : 1;
    }
  }
  return static_cast<double>(probing_count) / static_cast<double>(std::max<std::size_t>(count, 1));
}

}  // namespace tickwire
