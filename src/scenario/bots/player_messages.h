// Messages between the director and the groups of bot players, which may be on other threads.
#pragma once

#include <string>
#include <variant>

#include "match/fault_injection.h"
#include "scenario/time_interval.h"

namespace tickwire {

// Numbers the clients of a run from 0. A player who restarts is a new client.
using ClientIndex = std::size_t;

struct StartClient {
  std::string match_id;
  std::string player_id;
  std::string token;
  bool is_spectator = false;
  std::size_t link_index = 0;
  std::uint64_t link_seed = 0;  // The same after a restart, so that the round trip stays the same.
  TimePoint match_start_time;   // The scheduled time of tick 0.
  Duration path_delay{};        // Half the round trip of the real network, outside the link model.
  bool hashes_views = true;     // If false, the checker sees only the order of the views.
};
// Leaves the match once every input is replicated.
struct LeaveMatch {};
// Stops without a word to the server.
struct CrashClient {};
// Submits no further input, and reports kInputsDrained once every input is replicated.
struct StopInputs {};
struct RebindSocket {};
struct CrashGame {
  GameFault fault = GameFault::kCrash;
};
struct StartBlackout {
  TimeInterval interval;
};
// Leaves the interval out of the lag figures.
struct ExcludeInterval {
  TimeInterval interval;
};
// Reports kResumeMissed unless the client has views and input acknowledgements at the end, or its
// link was down.
struct ExpectResume {
  TimeInterval interval;
};

struct PlayerCommand {
  ClientIndex client = 0;
  std::variant<StartClient, LeaveMatch, CrashClient, StopInputs, RebindSocket, CrashGame,
               StartBlackout, ExcludeInterval, ExpectResume>
      body;
};

struct PlayerNotice {
  enum class Kind : std::uint8_t {
    kJoined,  // The client has its first view.
    kInputsDrained,
    kPrimaryChanged,  // Only with an external cluster, whose nodes report nothing.
    kResumeMissed,
    kRateMissed,  // The server sent fewer than 20 snapshots per second on a link that carries them.
    kUndecodable,            // The client has rejected snapshots, which no loss or delay explains.
    kAcknowledgementMissed,  // Inputs were replicated throughout, but one was not acknowledged.
    kMinimumRate,            // An interval of MinimumRateDetector has started or ended.
    // After each of the following, the client is gone.
    kLeft,
    kMatchEnded,
    kRefused,
    kDisconnected,
  };

  ClientIndex client = 0;
  Kind kind = Kind::kJoined;
  TimeInterval interval;  // Of a miss or a rate, or the instant of any other notice.
  std::string reason{};
  bool was_link_down = false;  // kDisconnected: the link was down for the whole session timeout.
  // The earlier of its last view and, if an input is waiting, its last acknowledgement.
  std::optional<TimePoint> last_play_time{};
};

}  // namespace tickwire
