#include "node/archive/copy_survey.h"

#include <algorithm>

namespace tickwire {

CopySurvey::CopySurvey(WorkerContext& context, const ArchiveSummary& summary,
                       std::size_t required_count, bool verifies_copies)
    : context_(context),
      match_id_(summary.match_id),
      position_(summary.position),
      first_event_(summary.first_event),
      required_count_(required_count),
      verifies_copies_(verifies_copies) {}

void CopySurvey::probe_holders(const MatchConfig& record, const Continuation& finish) {
  incarnation_ = record.incarnation;
  for (const ArchiveCopy& listed : record.archive_copies) {
    if (listed.worker == context_.options.endpoint) {
      continue;
    }
    ++pending_call_count_;
    probe_holder(listed.worker, /*may_be_damaged=*/true,
                 [=, this, self = shared_from_this()](const Result<CopyState>& state) {
                   record_state(listed, state);
                   if (--pending_call_count_ == 0) {
                     finish();
                   }
                 });
  }
  if (pending_call_count_ == 0) {
    finish();
  }
}

void CopySurvey::probe_holder(const WorkerEndpoint& holder, bool may_be_damaged,
                              const Callback<Result<CopyState>>& callback) const {
  const auto request_state =
      verifies_copies_ && may_be_damaged ? request_verified_copy_state : request_copy_state;
  request_state(context_.rpc, holder, match_id_, incarnation_, callback);
}

void CopySurvey::record_state(const ArchiveCopy& listed, const Result<CopyState>& state) {
  if (!holds_copy(state, listed.position)) {
    failed_nodes_.push_back(listed.worker.node);
    if (state.get_status().get_code() == StatusCode::kUnavailable) {
      silent_holders_.push_back(listed.worker);
    }
    return;
  }
  const ArchiveCopy copy{listed.worker, *state->position};
  if (is_covered_by(*state) && !has_copy_on(copy.worker.machine)) {
    confirmed_copies_.push_back(copy);
  }
  if (state->first_event < first_event_ &&
      (!older_events_source_ || older_events_source_->position < copy.position)) {
    older_events_source_ = copy;
  }
}

bool CopySurvey::is_covered_by(const CopyState& state) const {
  return state.position >= position_ && state.first_event <= first_event_ && !state.is_leaving;
}

bool CopySurvey::has_copy_on(const std::string& machine) const {
  return machine == context_.options.endpoint.machine ||
         std::ranges::any_of(confirmed_copies_, [&](const ArchiveCopy& copy) {
           return copy.worker.machine == machine;
         });
}

// The holder of a newer copy replicates that one.
bool CopySurvey::has_enough_copies() const {
  return confirmed_copies_.size() >= required_count_ ||
         std::ranges::any_of(confirmed_copies_,
                             [&](const ArchiveCopy& copy) { return copy.position > position_; });
}

}  // namespace tickwire
