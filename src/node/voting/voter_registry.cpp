#include "node/voting/voter_registry.h"

namespace tickwire {

VoterRegistry::VoterRegistry(ServiceContext& context) : context_(context) {
  context_.messages.subscribe<VoterUpdate>(
      [this](const VoterUpdate& update) { handle_update(update); });
  context_.messages.subscribe<VotersLoaded>(
      [this](const VotersLoaded& message) { loaded_voters_ = message; });
  context_.rpc.serve<FindMatchRequest>([this](const auto& request, const auto& respond) {
    const FindMatchResponse match = find_match(request);
    respond(!match && request.incarnation && find_released_match_
                ? find_released_match_(*request.incarnation)
                : match);
  });
  context_.rpc.serve<FindVoterRequest>([this](const auto& request, const auto& respond) {
    const Peer* worker = find_voter_worker(request.voter_id);
    if (loaded_voters_ && is_unused_id(loaded_voters_->id_ranges, request.voter_id)) {
      worker = &loaded_voters_->worker;
    }
    respond(worker == nullptr ? std::nullopt : std::optional(*worker));
  });
}

void VoterRegistry::add_listener(Callback<const LocalMatch&> listener) {
  listeners_.push_back(std::move(listener));
}

void VoterRegistry::release_match(Incarnation incarnation) {
  if (const auto match = matches_.extract(incarnation)) {
    match_ids_.erase({match.mapped().record.match_id, incarnation});
    context_.messages.broadcast_to_workers(ReleaseVoters{incarnation});
  }
}

void VoterRegistry::hide_match(Incarnation incarnation) {
  if (const auto match = matches_.find(incarnation); match != matches_.end()) {
    match_ids_.erase({match->second.record.match_id, incarnation});
  }
}

void VoterRegistry::add_record(const PublishedRecord& record) {
  update_match({.record = record});
  context_.messages.broadcast_to_workers(AdoptRecord{{record.config, record.revision}});
}

FindMatchResponse VoterRegistry::find_match(const FindMatchRequest& request) const {
  const auto entry = match_ids_.lower_bound({request.match_id, request.incarnation.value_or(0)});
  if (entry == match_ids_.end() || entry->first != request.match_id ||
      entry->second != request.incarnation.value_or(entry->second)) {
    return std::nullopt;
  }
  return matches_.at(entry->second).record;
}

const Peer* VoterRegistry::find_voter_worker(VoterId id) const {
  const auto entry = voter_workers_.find(id);
  return entry == voter_workers_.end() ? nullptr : &entry->second;
}

void VoterRegistry::handle_update(const VoterUpdate& update) {
  if (update.is_deleted) {
    voter_workers_.erase(update.voter_id);
    return;
  }
  voter_workers_[update.voter_id] = update.worker;
  if (update.record.revision > 0) {
    update_match(update);
  }
}

void VoterRegistry::update_match(const VoterUpdate& update) {
  const auto [position, is_new] = matches_.try_emplace(update.record.config.incarnation);
  LocalMatch& match = position->second;
  if (is_new) {
    match_ids_.emplace(update.record.match_id, update.record.config.incarnation);
  }
  const bool is_newer = update.record.supersedes(match.record);
  if (is_newer) {
    match.record = update.record;
  }
  match.has_restored_voter |= update.is_restored;
  // The replicas that a restored voter knows may all be gone, and its node then has later voters.
  if (match.has_restored_voter && update.voter_id != 0 &&
      match.record.config.abort_cause != AbortCause::kQuorumLost &&
      (is_newer || match.record.supersedes(update.record))) {
    context_.messages.send_to_worker(0, AdoptRecord{{match.record.config, match.record.revision}});
  }
  if (update.may_supply_link) {
    match.link_suppliers.insert(update.voter_id);
  } else {
    match.link_suppliers.erase(update.voter_id);
  }
  if (update.sees_progress) {
    match.voters_with_progress.insert(update.voter_id);
  } else {
    match.voters_with_progress.erase(update.voter_id);
  }
  const bool is_live = !match.record.is_final() && !match.voters_with_progress.empty();
  if (std::exchange(match.is_live, is_live) != is_live || is_newer) {
    for (const auto& listener : listeners_) {
      listener(match);
    }
  }
}

}  // namespace tickwire
