#include "node/archive/copy_survey.h"

#include <algorithm>

namespace tickwire {

CopySurvey::CopySurvey(WorkerContext& context, WorkerDirectory& directory,
                       const ArchiveSummary& summary, std::size_t required_count)
    : context_(context),
      directory_(directory),
      match_id_(summary.match_id),
      position_(summary.position),
      first_event_(summary.first_event),
      required_count_(required_count) {}

void CopySurvey::probe_holders(const std::vector<ArchiveCopy>& listed_copies,
                               const Continuation& finish) {
  for (const ArchiveCopy& listed : listed_copies) {
    if (listed.worker == context_.options.endpoint) {
      continue;
    }
    ++pending_call_count_;
    context_.rpc.call(listed.worker, DescribeCopyRequest{match_id_}, {kCopyProbeTimeout},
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

void CopySurvey::record_state(const ArchiveCopy& listed, const Result<CopyState>& state) {
  if (!holds_copy(state, listed.position)) {
    failed_nodes_.push_back(listed.worker.node);
    return;
  }
  const ArchiveCopy copy{listed.worker, *state->position};
  if (copy.position >= position_ && state->first_event <= first_event_ && !state->is_leaving &&
      !has_copy_on(copy.worker.machine)) {
    confirmed_copies_.push_back(copy);
  }
  if (state->first_event < first_event_ &&
      (!older_events_source_ || older_events_source_->position < copy.position)) {
    older_events_source_ = copy;
  }
}

void CopySurvey::offer_copy(const Continuation& finish) {
  directory_.get_sample(
      context_.game.build, SampleAge::kUsable,
      [finish, self = shared_from_this()](WorkerDirectory::Sample sample) {
        self->offer_to_next(std::move(sample), finish);
      },
      StorePriority::kBackground);
}

void CopySurvey::offer_to_next(WorkerDirectory::Sample candidates, const Continuation& finish) {
  std::erase_if(candidates,
                [&](const WorkerEndpoint& worker) { return has_copy_on(worker.machine); });
  if (has_enough_copies() || (candidates.empty() && has_tried_other_builds_)) {
    finish();
    return;
  }
  const auto self = shared_from_this();
  if (candidates.empty()) {
    // During a rollout, every node of this build may be cordoned.
    has_tried_other_builds_ = true;
    directory_.list_other_builds([self, finish](WorkerDirectory::Sample sample) {
      self->offer_to_next(std::move(sample), finish);
    });
    return;
  }
  const WorkerEndpoint target = candidates.back();
  candidates.pop_back();
  const auto handle_outcome = [=, this](const Result<bool>& is_copied) {
    if (is_copied.is_ok() && *is_copied) {
      confirmed_copies_.push_back({target, position_});
    }
    self->offer_to_next(candidates, finish);
  };
  // The probe keeps a dead candidate from costing the long timeout of a transfer.
  context_.rpc.call(target, DescribeCopyRequest{match_id_}, {kCopyProbeTimeout},
                    [this, target, handle_outcome](const Result<CopyState>& state) {
                      if (!state.is_ok() || !state->accepts_copies) {
                        handle_outcome(false);
                        return;
                      }
                      context_.rpc.call(
                          target,
                          FetchCopyRequest{match_id_, {context_.options.endpoint, position_}},
                          {kCopyFetchTimeout}, handle_outcome);
                    });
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
