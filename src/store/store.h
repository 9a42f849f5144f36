// The requests to the store, which owns the taken match ids, the finished results, their
// acknowledgements and the list of nodes. See docs/store.md.
//
// Each request is one idempotent transaction. Every response is confirmed: it follows a
// synchronously replicated write, so neither an unreplicated commit nor a deposed primary produces
// one. After kUnavailable, which includes a full database, a request may still take effect. The
// number of a request's round trips does not depend on the number of its matches.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "common/time.h"
#include "store/match_queries.h"
#include "store/stored_result.h"
#include "tickwire/event.h"

namespace tickwire {

// Larger requests get kInvalidArgument.
inline constexpr std::size_t kMaxReportsPerRequest = 128;
inline constexpr std::size_t kMaxUploadBytes = std::size_t{1} << 20;  // Of one request's pages.
// One request deletes the pages of about this many events of a result, which is at most 16 MiB.
inline constexpr EventSequence kMaxDeletedEventsPerRequest = 32768;

// Only the client of the store lets a request time out, at one of these limits.
inline constexpr Duration kStoreSilenceTimeout = 2s;    // Without a byte on its connection.
inline constexpr Duration kMaxStoreQueueTime = 1500ms;  // Without a free connection.

// The lowest age that `tickwire store prune` accepts.
inline constexpr Duration kMinPruneAge = 24h;

// Nodes.

// A node's last confirmed heartbeat. A store that lacks it has lost commits.
struct ConfirmedHeartbeat {
  std::string node;
  std::uint64_t run_id = 0;
  WallTime time{};  // On the store's clock. The default means that there was none.
};

struct HeartbeatReceipt {
  WallTime heartbeat_time;
  bool is_recovering = false;
  WallTime recovery_time;  // When recovery mode last began.
};

// Registers the node, or renews its registration for `time_to_live` on the store's clock. Starts
// automatic recovery mode if the store has lost `previous_heartbeat`.
struct StoreHeartbeat {
  using Response = HeartbeatReceipt;
  std::string node;
  std::uint64_t run_id = 0;  // Random for each run of the process.
  Bytes record;              // Opaque. Each change is sent to every node, so round the load in it.
  Duration time_to_live = 10s;
  ConfirmedHeartbeat previous_heartbeat{};  // From the last receipt, or a peer's.
};

// Does nothing if another run has registered the name since.
struct StoreDeregisterNode {
  using Response = std::monostate;
  std::string node;
  std::uint64_t run_id = 0;
};

enum class RegistrationState : std::uint8_t { kLive, kExpired, kDeregistered };

struct StoredNode {
  std::string node;
  Bytes record;
  RegistrationState state = RegistrationState::kLive;
  Duration age{};  // Of the last heartbeat.
};

struct StoredNodes {
  std::vector<StoredNode> nodes;  // In the order of their names.
  WallTime next_cursor;
};

// Lists the nodes whose record or state has changed since the response that gave `cursor`, and may
// repeat some. The default lists all. Do that periodically too: an incremental list omits what a
// restore has changed, a commit that took seconds, and the deletion of a node after a silent day.
struct StoreListNodes {
  using Response = StoredNodes;
  WallTime cursor{};
};

// Matches.

// The bits of StoredMatch::read_state. The last two require the first.
// With kTracksReads, the result was read while incomplete unless tickwire_unread_results lists it.
inline constexpr unsigned kTracksReads = 1;
inline constexpr unsigned kHasUnreadResult = 2;  // It has changed since the last such read.
inline constexpr unsigned kHasUnreadEvents = 4;

struct StoredMatch {
  std::string match_id;
  std::uint64_t revision = 0;  // Of `record`. If 0, only its incarnation and build are known.
  MatchConfig record;
  bool owns_id = true;         // False for the later incarnations of an id.
  bool is_unresolved = false;  // See MatchActivity.
  bool is_acknowledged = false;
  std::uint64_t result_revision = 0;  // Increases when an upload changes the events or the result.
  unsigned read_state = 0;
  std::size_t free_seat_count = 0;  // As last reported. Only StoreListMatches sets it.

  [[nodiscard]] MatchPhase get_phase() const {
    return is_unresolved ? MatchPhase::kUnresolved : record.phase;
  }
};

// Takes a chosen id for `record.incarnation`, unless it is taken. Returns the id's owner. In
// recovery mode, an id without a row gets kUnavailable.
struct StoreRegisterMatch {
  using Response = StoredMatch;
  std::string match_id;
  std::uint64_t revision = 1;
  MatchConfig record;
};

enum class MatchActivity : std::uint8_t {
  kUnknown,     // The reporter has only a file or a voter.
  kLive,        // The match has a quorum. Resets the age of StoreListStaleMatches.
  kUnresolved,  // Outcome recovery has found no quorum. kLive or a final record clears it.
};

struct MatchReport {
  std::string match_id;
  // The reporter's newest publishable record. A final record wins, and otherwise the higher
  // revision. A reporter without a record sends revision 0, and sets `record.incarnation`.
  std::uint64_t revision = 0;
  MatchConfig record;
  MatchActivity activity = MatchActivity::kUnknown;
  bool is_unused = false;  // With a final record: the backend has acknowledged the whole result.
  std::vector<ResultCopy> copies{};
  WallTime creation_time{};  // If known. Dates a match without a final record for `is_pruned`.
  // Without a creation time, a report creates no row once the store has pruned. It gets `is_pruned`
  // when the watermark passes this time, at which the reporter already knew the match.
  WallTime first_report_time{};
  std::optional<std::size_t> free_seat_count{};  // From the primary's node, with kLive.
  // If false, kLive creates no row for a match that was created before the prune watermark.
  bool has_fresh_quorum = true;
  // The store has confirmed a row before. If that is missing, automatic recovery mode starts.
  bool had_row = false;
  // The versions of an incomplete result that the backend has acknowledged.
  std::vector<ResultHash> acknowledged_hashes{};
};

struct MatchReceipt {
  // The match has no row and is older than the prune watermark. Nothing was stored.
  bool is_pruned = false;
  bool has_final_record = false;  // The match's voters can be released.
  bool is_acknowledged = false;
  bool is_complete = false;  // The store has or had every saved event, and needs no further copy.
  // For each copy, the event at which its upload must continue. No value means that the store
  // holds all that the copy can contribute, which may come from another replica.
  std::vector<std::optional<EventSequence>> next_events;
  WallTime recovery_time{};  // From StoreReportMatches in recovery mode: the start of that mode.
  bool has_row = false;
  bool is_new_row = false;
  bool owns_id = true;
  bool is_skipped = false;  // Nothing was stored, and only `recovery_time` is valid.
  // The stored record and its revision, if it supersedes that of the report.
  std::optional<MatchConfig> later_record{};
  std::uint64_t later_revision = 0;
  // Of an acknowledged, incomplete result with a final record. A report without copies may get
  // none.
  std::optional<ResultHash> acknowledged_hash{};
};

// Creates missing rows, and returns one receipt for each report. It stores a copy that needs no
// pages at once. Of several new incarnations of an id, the first owns it.
struct StoreReportMatches {
  using Response = std::vector<MatchReceipt>;
  std::vector<MatchReport> reports;
  // If set, only this report waits for another transaction that has locked its match, and the
  // others are then skipped. Such a request holds no lock while it waits, so no chain of waits can
  // form.
  std::optional<std::size_t> waiting_index{};
};

struct UploadPage {
  EventSequence event_count = 0;  // At least 1.
  Bytes events;                   // From EventLog::save.
};

// Continues the upload of the only copy in `report`, which it also handles as StoreReportMatches
// does. The pages are consecutive from `first_event`, and are ignored unless the store expects that
// event. The copy becomes part of the result with its last page.
struct StoreUploadCopy {
  using Response = MatchReceipt;
  MatchReport report;
  EventSequence first_event = 1;
  std::vector<UploadPage> pages;
};

// Up to kMaxReportsPerRequest uploads in one transaction. Returns one receipt for each.
struct StoreUploadCopies {
  using Response = std::vector<MatchReceipt>;
  std::vector<StoreUploadCopy> uploads;
};

struct MatchLookup {
  std::optional<StoredMatch> match;
  StoredResult result;  // Has its defaults if the match is absent or acknowledged.
  // An absence proves nothing in recovery mode.
  bool is_recovering = false;
  WallTime prune_watermark;         // Acknowledged matches that are older may have no row.
  bool has_obsolete_pages = false;  // See StoreDeletePages.
  bool is_complete = false;         // See MatchReceipt.
  std::optional<ResultHash> acknowledged_hash{};  // See MatchReceipt.
  bool awaits_reconciliation = false;             // From StoreGetMatch. See ReconciliationCheck.
};

// Here and below, the default `incarnation` is the one that owns the id.
struct StoreGetMatch {
  using Response = MatchLookup;
  std::string match_id;
  std::optional<Incarnation> incarnation{};
  // If the store has lost it, an absent, unresolved or prunable row is read as in recovery mode.
  ConfirmedHeartbeat heartbeat{};
};

struct StoredEvent {
  Event event;
  Audience audience;
};

struct StoredEvents {
  MatchLookup lookup;  // Consistent with `events`.
  // Consecutive from `first_sequence`. They end at a limit, at the result's last event, or before
  // one of `missing_events`.
  std::vector<StoredEvent> events;
};

struct StoreReadEvents {
  using Response = StoredEvents;
  std::string match_id;
  std::optional<Incarnation> incarnation{};
  EventSequence first_sequence = 1;
  std::size_t limit = 1000;
  std::size_t max_payload_bytes = std::size_t{1} << 20;  // The first event may exceed it.
};

struct StoredMatches {
  std::vector<StoredMatch> matches{};  // In the bytewise order of their ids.
  bool has_more = false;
  std::string last_match_id{};  // From StoreListMatches with `has_more`: the next `after_match_id`.
  bool is_recovering = false;   // From StoreListMatches: rows may be missing or outdated.
};

// Lists the owners of the ids. With several conditions, a page may be short or empty although
// more follow.
struct StoreListMatches {
  using Response = StoredMatches;
  std::string after_match_id;
  std::size_t limit = 100;
  MatchFilter filter{};
  ConfirmedHeartbeat heartbeat{};  // If the store has lost it, the page has `is_recovering`.
};

// Lists the incarnations without a final record that nobody has reported as kLive for `min_age`.
// A page has all such incarnations of its last id, even beyond `limit`.
struct StoreListStaleMatches {
  using Response = StoredMatches;
  Duration min_age{};
  std::string after_match_id{};
  std::size_t limit = 100;
};

// Records a read of an incomplete result, and clears `read_parts` if `result_revision` is current.
// The first such read usually only deletes a row, so it succeeds in a full database.
struct StoreRecordRead {
  using Response = std::monostate;
  std::string match_id;
  Incarnation incarnation = 0;
  std::uint64_t result_revision = 0;
  unsigned read_parts = 0;  // kHasUnreadResult, kHasUnreadEvents or 0.
};

// Deletes the events of a complete result. Those of any other result stay, and an upload that adds
// events or a final frame clears the acknowledgement. Returns the state afterwards, which has no
// `match` for an unknown one. Returns kFailedPrecondition for another `result_revision`, or a match
// without a final record unless `is_unresolved`, and kUnavailable for an ended match of which no
// replica has reported yet, unless `result_revision` is given. Without that, an unread part in
// `read_state` gives kFailedPrecondition too.
struct StoreAcknowledge {
  using Response = MatchLookup;
  std::string match_id;
  std::optional<Incarnation> incarnation{};
  std::optional<std::uint64_t> result_revision{};
  bool is_unresolved = false;
};

// An acknowledgement deletes only the first part of a large result. This deletes the next part, if
// the result is complete and acknowledged. StorePrune deletes what remains.
struct StoreDeletePages {
  using Response = MatchLookup;
  std::string match_id;
  Incarnation incarnation = 0;
};

// The completion feed.

struct StoredCompletion {
  StoredMatch match;                   // Finished or unresolved.
  std::optional<StoredResult> result;  // If it is complete and unacknowledged.
};

struct StoredCompletions {
  std::vector<StoredCompletion> entries{};
  FeedCursor next_cursor;
  bool has_restarted = false;  // The store does not know the cursor, and has read from the start.
};

// Appends the complete results and those that have waited for kUploadGracePeriod, and then reads
// the entries after `cursor`. Returns kUnavailable while one of those awaits a reconciliation.
struct StoreReadCompletions {
  using Response = StoredCompletions;
  FeedCursor cursor{};
  bool includes_acknowledged = false;
  std::size_t limit = 100;
  ConfirmedHeartbeat heartbeat{};  // See ReconciliationCheck.
};

struct FeedHead {
  FeedCursor end_cursor;
  bool has_due_entry = false;  // The next StoreReadCompletions appends it.
};

// The only request whose response is not confirmed. It writes nothing, and tells when to read.
struct StoreGetFeedHead {
  using Response = FeedHead;
  bool includes_acknowledged = false;
};

// Builds.

// Stores the opaque `event_types` of `build` unless they are empty, and returns the stored ones.
struct StoreExchangeEventTypes {
  using Response = Bytes;  // Empty for an unknown build.
  std::string build;
  Bytes event_types{};
};

// Administration.

struct PruneProgress {
  std::size_t match_count = 0;
  bool has_more = false;
};

// Deletes up to `limit` matches that were acknowledged more than `min_age` ago, which
// frees their chosen ids, and raises the prune watermark. Returns kUnavailable in recovery mode.
struct StorePrune {
  using Response = PruneProgress;
  Duration min_age{};
  std::size_t limit = 100;
};

// Deletes a row that has no record and no upload, as one from `tickwire migrate --ids-only`.
struct StoreDeleteReservation {
  using Response = std::monostate;
  std::string match_id;
  Incarnation incarnation = 0;
};

struct StoreState {
  bool is_recovering = false;
  WallTime prune_watermark;
  // The registered nodes, by whether they have made a whole pass since recovery mode last began.
  std::vector<std::string> reconciled_nodes;
  std::vector<std::string> unreconciled_nodes;
  std::uint64_t store_id = 0;
  WallTime recovery_time{};  // When recovery mode last began.
  // A node has started the mode, because the store had lost commits. The nodes also end it.
  bool is_recovery_automatic = false;
};

struct StoreGetState {
  using Response = StoreState;
};

struct StoreSetRecoveryMode {
  using Response = StoreState;
  bool is_recovering = false;
  // If set, the request only ends an automatic recovery mode that began at this time.
  std::optional<WallTime> automatic_recovery_time{};
};

// Says that the store has confirmed all of the node's matches, files and event types. It is ignored
// unless `recovery_time` is still that of a MatchReceipt, because another database may have given
// those confirmations. The response lists the nodes only in automatic recovery mode.
struct StoreFinishReconciliation {
  using Response = StoreState;
  std::string node;
  WallTime recovery_time{};
};

using StoreRequest =
    std::variant<StoreHeartbeat, StoreDeregisterNode, StoreListNodes, StoreRegisterMatch,
                 StoreReportMatches, StoreUploadCopy, StoreFinishReconciliation, StoreGetMatch,
                 StoreReadEvents, StoreListMatches, StoreListStaleMatches, StoreRecordRead,
                 StoreAcknowledge, StorePrune, StoreGetState, StoreSetRecoveryMode,
                 StoreReadCompletions, StoreGetFeedHead, StoreExchangeEventTypes, StoreUploadCopies,
                 StoreDeletePages, StoreDeleteReservation>;

using StoreResponse =
    std::variant<std::monostate, StoredNodes, StoredMatch, std::vector<MatchReceipt>, MatchReceipt,
                 MatchLookup, StoredEvents, StoredMatches, PruneProgress, StoreState,
                 StoredCompletions, FeedHead, Bytes, HeartbeatReceipt>;

template <class Request>
Result<typename Request::Response> get_typed_response(Result<StoreResponse> response) {
  if (!response.is_ok()) {
    return response.get_status();
  }
  return std::get<typename Request::Response>(*std::move(response));
}

}  // namespace tickwire
