// The backend's operations. Any node accepts them for any match; the HTTP API maps onto them.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/endpoints.h"
#include "common/serialization.h"
#include "common/time.h"
#include "match/event_types.h"
#include "match/match_spec.h"
#include "node/services/player_link.h"
#include "node/services/worker_stats.h"
#include "replication/match_config.h"
#include "store/match_queries.h"
#include "tickwire/event.h"

namespace tickwire {

// The limit for create_match and Game::start on one replica.
inline constexpr Duration kMaxGameLoadTime = 60s;
// A creation waits this long for games that load. In a burst, four loads can run in sequence.
inline constexpr Duration kMaxCreationTime = 5 * kMaxGameLoadTime;

inline constexpr std::size_t kMaxPageSize = 1000;
inline constexpr Duration kMaxWaitTime = 60s;
inline constexpr std::size_t kMaxLongPollCount = 4096;  // With a wait time, on one node.

// The node that receives the request issues the tokens, so only it needs `player_data`.
struct RosterPlayer {
  std::string player_id;
  std::string player_data{};
  TICKWIRE_FIELDS(player_id)
};

// Returns RosterTokens once the reservations are saved. It reserves a seat for each player that has
// none, or fails with kFailedPrecondition and reserves nothing.
struct ReserveSeatsRequest {
  std::string match_id;
  std::vector<RosterPlayer> players;
  Duration lifetime = 60s;  // Of the tokens and the reservations.
  TICKWIRE_FIELDS(match_id, players, lifetime)
};

// Returns PlayerList, or kFailedPrecondition unless the match runs.
struct ListPlayersRequest {
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

// Returns BroadcastPath, or kFailedPrecondition unless the match runs and has a broadcast.
struct IssueBroadcastPathRequest {
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

// Returns MatchStatus. With a `match_id`, the same spec again returns the existing match. Without
// one, each request creates a match with a generated id.
struct CreateMatchRequest {
  MatchSpec spec;
  // If there are players, a ReserveSeatsRequest with these two follows the creation.
  std::vector<RosterPlayer> players{};
  Duration token_lifetime = 60s;
  std::string preferred_node{};  // Gets the primary if it has capacity. Empty for any node.
  TICKWIRE_FIELDS(spec, players, token_lifetime, preferred_node)
};

// Returns IssuedToken.
struct IssueTokenRequest {
  std::string match_id;
  std::string player_id;
  std::string player_data;
  bool is_spectator = false;
  Duration lifetime = 60s;
  TICKWIRE_FIELDS(match_id, player_id, player_data, is_spectator, lifetime)
};

// Returns MatchStatus. Here and below, `incarnation` selects one of several matches that have got
// the same id because the store lost a commit. The default is the one that owns the id.
struct GetMatchRequest {
  std::string match_id;
  std::optional<Incarnation> incarnation{};
  TICKWIRE_FIELDS(match_id, incarnation)
};

// Returns MatchPage, in the order of match ids.
struct ListMatchesRequest {
  std::string after_match_id;
  std::size_t limit = 100;
  MatchFilter filter{};
  TICKWIRE_FIELDS(after_match_id, limit, filter)
};

// Returns CompletionPage, once it has an entry or `wait_time` has passed.
struct ReadCompletionsRequest {
  FeedCursor cursor{};
  Duration wait_time{};
  std::size_t limit = 100;
  bool includes_acknowledged = false;
  TICKWIRE_FIELDS(cursor, wait_time, limit, includes_acknowledged)
};

// The next two return AppliedTick once the tick that has applied them is saved.
struct SendCommandRequest {
  std::string match_id;
  std::string command;
  // If not empty, the command is applied once, and each repeat returns the first tick and reply.
  std::string command_id{};
  TICKWIRE_FIELDS(match_id, command, command_id)
};

struct KickPlayerRequest {
  std::string match_id;
  std::string player_id;
  TICKWIRE_FIELDS(match_id, player_id)
};

// The next two return AppliedTick, with the last tick, once the voters have decided the outcome.
struct EndMatchRequest {
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

struct AbortMatchRequest {
  std::string match_id;
  std::string reason{};  // Becomes part of the match's `end_reason`.
  TICKWIRE_FIELDS(match_id, reason)
};

// Returns EventPage: saved events of every audience.
struct ReadEventsRequest {
  std::string match_id;
  EventSequence first_sequence = 1;
  std::size_t limit = 1000;
  std::optional<Incarnation> incarnation{};
  // Here and below, the request fails with kFailedPrecondition if the result has another revision.
  std::optional<std::uint64_t> result_revision{};
  Duration wait_time{};  // For the first event of the page.
  // Only the receiving node reads the following.
  std::vector<std::string> types{};  // Names or decimal indices. Empty selects all.
  bool is_decoded = false;
  bool is_read_only = false;  // The read does not count as one that an acknowledgement covers.
  TICKWIRE_FIELDS(match_id, first_sequence, limit, incarnation, result_revision, wait_time)
};

// Returns MatchResult, or kFailedPrecondition while the match runs.
struct GetResultRequest {
  std::string match_id;
  std::optional<Incarnation> incarnation{};
  bool is_read_only = false;  // See ReadEventsRequest.
  TICKWIRE_FIELDS(match_id, incarnation)
};

// Allows the cluster to delete the events and the result. Returns std::monostate.
struct AcknowledgeResultRequest {
  std::string match_id;
  std::optional<Incarnation> incarnation{};
  std::optional<std::uint64_t> result_revision{};
  TICKWIRE_FIELDS(match_id, incarnation, result_revision)
};

// Returns WorkerPage.
struct ListWorkersRequest {
  std::string cursor;  // WorkerPage::next_cursor, or empty for the first page.
  std::size_t limit = 100;
  TICKWIRE_FIELDS(cursor, limit)
};

using ControlRequest =
    std::variant<CreateMatchRequest, IssueTokenRequest, GetMatchRequest, ListMatchesRequest,
                 SendCommandRequest, KickPlayerRequest, EndMatchRequest, ReadEventsRequest,
                 GetResultRequest, AcknowledgeResultRequest, ListWorkersRequest, AbortMatchRequest,
                 ReadCompletionsRequest, ReserveSeatsRequest, ListPlayersRequest,
                 IssueBroadcastPathRequest>;

// From a record of the match.
struct MatchSummary {
  std::string match_id;
  MatchPhase phase = MatchPhase::kRunning;
  std::string end_reason;
  Term term = 0;
  ReplicaEndpoint primary;
  std::vector<ReplicaEndpoint> standbys;
  bool is_result_acknowledged = false;
  Incarnation incarnation = 0;
  std::vector<ReplicaEndpoint> witnesses{};
  // For the machines that the cluster has. 0 unless the primary has answered.
  std::size_t desired_voter_count = 0;
  // False if the store has not answered. Not in messages, which summarize only running matches.
  bool is_acknowledgement_known = true;
  std::string build{};
  MatchLabels labels{};
  std::optional<WallTime> creation_time{};
  std::optional<WallTime> end_time{};
  std::optional<std::size_t>
      free_seat_count{};  // Of a running match. In a list, it is seconds old.

  [[nodiscard]] std::size_t count_voters() const {
    return (primary.id == 0 ? 0 : 1) + standbys.size() + witnesses.size();
  }

  TICKWIRE_FIELDS(match_id, phase, end_reason, term, primary, standbys, is_result_acknowledged,
                  incarnation, witnesses, desired_voter_count, build, labels, creation_time,
                  end_time, free_seat_count)
};

// What only the primary knows.
struct MatchProgress {
  Tick replicated_tick = 0;
  Tick saved_tick = 0;
  std::size_t player_count = 0;
  std::size_t spectator_count = 0;
  int snapshot_rate_limit = 0;
  // On the monotonic clock of the primary's machine: the scheduled time of tick 0, and the time of
  // this report.
  TimePoint start_time;
  TimePoint report_time;
  // The nodes of the standbys that could take over now, if known.
  std::optional<std::vector<std::string>> ready_standby_nodes;
  int failure_tolerance = 1;
  bool is_degraded = false;  // See Replica::is_degraded.
  TICKWIRE_FIELDS(replicated_tick, saved_tick, player_count, spectator_count, snapshot_rate_limit,
                  start_time, report_time, ready_standby_nodes, failure_tolerance, is_degraded)
};

struct RosterToken {
  std::string player_id;
  std::string token;  // For Client::connect. A secret of that player.
  WallTime expiry_time;
  TICKWIRE_FIELDS(player_id, token, expiry_time)
};

struct RosterTokens {
  std::vector<RosterToken> tokens;  // In the order of the request.
  TICKWIRE_FIELDS(tokens)
};

struct PlayerStatus {
  enum class State : std::uint8_t { kReserved, kConnected, kDisconnected };

  std::string player_id;
  State state = State::kReserved;
  std::optional<PlayerIndex> seat{};  // A reservation has none yet.
  bool is_spectator = false;
  std::optional<PlayerLink> link{};  // If connected.
  TICKWIRE_FIELDS(player_id, state, seat, is_spectator, link)
};

struct PlayerList {
  Tick tick = 0;                        // The list's. A failover can undo it.
  std::vector<PlayerStatus> players{};  // By seat, and then the reservations.
  TICKWIRE_FIELDS(tick, players)
};

struct MatchStatus {
  MatchSummary summary;
  std::optional<MatchProgress> progress;  // Absent if the match is over or its primary is silent.
  std::vector<RosterToken> tokens{};      // After a creation with players.
  TICKWIRE_FIELDS(summary, progress)
};

struct MatchPage {
  std::vector<MatchSummary> matches;
  bool has_more = false;
  std::string next_after_match_id{};  // With `has_more`.
  TICKWIRE_FIELDS(matches, has_more, next_after_match_id)
};

struct IssuedToken {
  std::string token;  // For Client::connect. A secret of that player.
  WallTime expiry_time;
  TICKWIRE_FIELDS(token, expiry_time)
};

struct BroadcastPath {
  std::string path;  // Contains the credential. A segment's name completes it.
  TICKWIRE_FIELDS(path)
};

struct AppliedTick {
  Tick tick = 0;
  std::string reply{};  // The game's, to a command.
  TICKWIRE_FIELDS(tick, reply)
};

struct SavedEvent {
  Event event;
  Audience audience;
  // For ReadEventsRequest::is_decoded. The receiving node sets them.
  std::string name{};
  std::optional<EventValues> fields{};
  TICKWIRE_FIELDS(event.sequence, event.tick, event.type.index, event.payload, audience.kind,
                  audience.target)
};

struct EventPage {
  std::vector<SavedEvent> events{};
  bool is_last_page = false;          // The match is over and no event follows.
  std::uint64_t result_revision = 0;  // See MatchResult. 0 in a page from the primary.
  bool may_lack_events = false;       // See MatchResult.
  EventSequence next_sequence = 0;    // Of the next page. The receiving node sets it.
  TICKWIRE_FIELDS(events, is_last_page, result_revision, may_lack_events)
};

struct MatchResult {
  MatchPhase phase = MatchPhase::kEnded;
  std::string end_reason;
  std::string result;  // From TickContext::finish.
  Tick last_tick = 0;
  // Below `last_tick` only after an abort. Clients may or may not have received later events.
  Tick saved_tick = 0;
  // Replicas' nodes whose disks may hold further saved events.
  std::vector<std::string> missing_nodes;
  // Nothing proves that every saved event is in the result.
  bool may_lack_events = false;
  // The last event that no node has uploaded. All later ones can be read.
  EventSequence missing_event_count = 0;
  Incarnation incarnation = 0;
  // Increases whenever an upload changes the result or its events.
  std::uint64_t result_revision = 0;
  std::vector<std::string>
      lost_nodes{};  // Replicas' nodes that have reported the loss of their data.
  TICKWIRE_FIELDS(phase, end_reason, result, last_tick, saved_tick, missing_nodes, may_lack_events,
                  missing_event_count, incarnation, result_revision, lost_nodes)
};

struct Completion {
  MatchSummary summary;
  std::optional<MatchResult> result;  // If it is complete and unacknowledged.
  TICKWIRE_FIELDS(summary, result)
};

struct CompletionPage {
  std::vector<Completion> completions{};
  FeedCursor next_cursor;
  bool has_restarted = false;  // The cursor was from before a restore, or has been pruned.
  TICKWIRE_FIELDS(completions, next_cursor, has_restarted)
};

// What a worker says about itself.
struct WorkerHealth {
  bool is_ready = false;
  WorkerStats stats;
  std::string unready_reason;  // Empty if ready or unknown.
  TICKWIRE_FIELDS(is_ready, stats, unready_reason)
};

struct WorkerStatus {
  WorkerEndpoint endpoint;
  std::string build;
  std::optional<WorkerHealth> health;  // Absent if the worker did not answer.
  TICKWIRE_FIELDS(endpoint, build, health)
};

struct WorkerPage {
  std::vector<WorkerStatus> workers;
  std::string next_cursor;  // Empty after the last page.
  TICKWIRE_FIELDS(workers, next_cursor)
};

// kResourceExhausted means overload, and kUnavailable that the outcome is unknown; retry both.
struct ControlResponse {
  Status status;
  std::variant<std::monostate, MatchStatus, MatchPage, IssuedToken, AppliedTick, EventPage,
               MatchResult, WorkerPage, CompletionPage, RosterTokens, PlayerList, BroadcastPath>
      body;
  TICKWIRE_FIELDS(status, body)
};

// Checks the limits that do not depend on the game or on the state of the match.
Status validate_control_request(const ControlRequest& request);

// Returns the empty string for a request that concerns no single match.
[[nodiscard]] const std::string& get_match_id(const ControlRequest& request);
[[nodiscard]] Duration get_wait_time(const ControlRequest& request);
[[nodiscard]] MatchSummary summarize_match(std::string match_id, const MatchConfig& config);
// Returns the primary and then the standbys.
[[nodiscard]] std::vector<ReplicaEndpoint> get_members(const MatchConfig& config);

}  // namespace tickwire
