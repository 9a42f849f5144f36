#include "node/requests/match_resolution.h"

#include "match/match_id.h"
#include "store/prune_time.h"

namespace tickwire {
namespace {

// A row usually saves the search for an unknown match, so the search starts this much later.
constexpr Duration kSearchDelay = 100ms;
// For this long, a finished match waits for its row, which has its result and acknowledgement.
constexpr Duration kRowTimeout = 500ms;

class Resolution : public std::enable_shared_from_this<Resolution> {
 public:
  Resolution(ServiceContext& context, MatchLocator& locator, const MatchQuery& query,
             Callback<const ResolvedMatch&> callback)
      : context_(context),
        locator_(locator),
        key_{query.match_id, query.incarnation, context.last_heartbeat},
        waits_for_row_(query.waits_for_row),
        is_creation_(query.is_creation),
        callback_(std::move(callback)) {}

  void start_lookups() {
    const auto cached = locator_.find_cached_record(key_.match_id, key_.incarnation);
    if (cached && !cached->config.is_final()) {
      query_voters();
    } else {
      read_row();
      context_.scheduler.run_after(kSearchDelay,
                                   std::bind_front(&Resolution::query_voters, shared_from_this()));
    }
  }

 private:
  using State = ResolvedMatch::State;

  void query_voters() {
    if (callback_ && !std::exchange(has_queried_voters_, true)) {
      locator_.locate_match(key_.match_id, key_.incarnation,
                            [self = shared_from_this()](const LocatedMatch& located) {
                              self->located_ = located;
                              self->evaluate_answers();
                            });
    }
  }

  void read_row() {
    if (std::exchange(has_requested_row_, true)) {
      return;
    }
    context_.store.submit</*kIsUrgent=*/true>(
        key_, std::bind_front(&Resolution::handle_row, shared_from_this()));
    if (!waits_for_row_) {
      context_.scheduler.run_after(kRowTimeout, [self = shared_from_this()] {
        self->is_row_overdue_ = true;
        self->evaluate_answers();
      });
    }
  }

  void handle_row(Result<MatchLookup> lookup) {
    store_status_ = lookup.get_status();
    if (lookup.is_ok()) {
      lookup_ = *std::move(lookup);
      if (may_have_been_pruned()) {
        lookup_->match.reset();
      }
    }
    if (const StoredMatch* const row = find_row();
        row != nullptr && row->owns_id && row->revision > 0) {
      locator_.cache_record({key_.match_id, row->revision, row->record});
    }
    evaluate_answers();
  }

  // A restore can bring back a pruned row, whose id a match that is not reported yet has reused.
  [[nodiscard]] bool may_have_been_pruned() const {
    const StoredMatch* const row = find_row();
    return row != nullptr && lookup_->is_recovering && !key_.incarnation &&
           !is_generated_match_id(key_.match_id) && row->record.is_final() &&
           row->record.end_time + kMinPruneAge < context_.io.get_wall_time();
  }

  void evaluate_answers() {
    if (!callback_) {
      return;
    }
    const StoredMatch* const row = find_row();
    if (row != nullptr && row->record.is_final()) {
      pass_result({.state = State::kFinished, .record = row->record});
    } else if (is_absence_confirmed()) {
      pass_result({State::kAbsent,
                   make_error(StatusCode::kNotFound, R"(match "{}" does not exist{})",
                              key_.match_id, key_.incarnation ? " with this incarnation" : "")});
    } else if (!located_) {
      query_voters();
    } else if (row != nullptr && located_->state != LocatedState::kUnknown &&
               located_->record.config.incarnation != row->record.incarnation) {
      locate_owner(row->record.incarnation);
    } else if (located_->state == LocatedState::kRunning || store_status_ ||
               (located_->state != LocatedState::kUnknown && is_row_overdue_)) {
      pass_result(describe_located_match());
    } else {
      read_row();
    }
  }

  // The store's owner of the id overrules the incarnation that the nodes have named.
  void locate_owner(Incarnation incarnation) {
    if (lookup_->is_recovering) {
      pass_result(
          {.error = make_error(StatusCode::kUnavailable, R"(two matches have the id "{}", and {})",
                               key_.match_id, describe_store_answer())});
      return;
    }
    key_.incarnation = incarnation;
    located_.reset();
    has_queried_voters_ = false;
    query_voters();
  }

  // A row can be missing because it was not written yet, or because the store has lost it.
  [[nodiscard]] bool is_absence_confirmed() const {
    if (!lookup_ || lookup_->match || lookup_->is_recovering) {
      return false;
    }
    if (verify_generated_match_id(key_.match_id, context_.options.cluster_name) &&
        get_generated_id_time(key_.match_id) >= lookup_->prune_watermark) {
      return false;
    }
    const auto cached = locator_.find_cached_record(key_.match_id, key_.incarnation);
    if (cached && cached->config.is_final()) {
      return get_prune_time(cached->config) < lookup_->prune_watermark;
    }
    if (!located_) {
      return !cached && is_creation_;
    }
    return located_->state == LocatedState::kFinished
               ? get_prune_time(located_->record.config) < lookup_->prune_watermark
               : located_->state != LocatedState::kRunning;
  }

  [[nodiscard]] ResolvedMatch describe_located_match() const {
    const StoredMatch* const row = find_row();
    if (located_->state == LocatedState::kUnknown) {
      return row != nullptr && row->is_unresolved
                 ? ResolvedMatch{.state = State::kUnresolved, .record = row->record}
                 : ResolvedMatch{.error =
                                     make_error(StatusCode::kUnavailable,
                                                R"(no node has answered for match "{}", and {})",
                                                key_.match_id, describe_store_answer())};
    }
    ResolvedMatch match{.state = State::kRunning,
                        .record = located_->record.config,
                        .is_current = located_->is_current,
                        .reachable_voters = located_->reachable_voters};
    if (located_->state == LocatedState::kFinished) {
      match.state = State::kFinished;
    } else if (located_->state == LocatedState::kUnresolved) {
      match.state = State::kUnresolved;
    }
    return match;
  }

  [[nodiscard]] std::string describe_store_answer() const {
    if (!lookup_) {
      return "the request to the store has failed: " +
             store_status_.value_or(Status()).get_message();
    }
    if (lookup_->match && lookup_->match->revision == 0) {
      return "the store has only reserved its id, for example for `tickwire migrate --ids-only`";
    }
    return lookup_->is_recovering ? "the store is in recovery mode"
                                  : "the store does not have its record yet";
  }

  [[nodiscard]] const StoredMatch* find_row() const {
    return lookup_ && lookup_->match ? &*lookup_->match : nullptr;
  }

  void pass_result(ResolvedMatch match) {
    match.lookup = lookup_;
    if (match.error.is_ok()) {
      match.error = store_status_.value_or(Status());
    }
    std::exchange(callback_, nullptr)(match);
  }

  ServiceContext& context_;
  MatchLocator& locator_;
  StoreGetMatch key_;
  bool waits_for_row_;
  bool is_creation_;
  Callback<const ResolvedMatch&> callback_;  // Empty once it has been called.
  bool has_queried_voters_ = false;
  std::optional<LocatedMatch> located_;
  bool has_requested_row_ = false;
  bool is_row_overdue_ = false;
  std::optional<Status> store_status_;
  std::optional<MatchLookup> lookup_;
};

}  // namespace

void resolve_match(ServiceContext& context, MatchLocator& locator, const MatchQuery& query,
                   Callback<const ResolvedMatch&> callback) {
  std::make_shared<Resolution>(context, locator, query, std::move(callback))->start_lookups();
}

}  // namespace tickwire
