#include "node/worker/config_cache.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::size_t kMaxConfigCount = 1024;

}  // namespace

const MatchConfig* ConfigCache::find_config(const std::string& match_id) const {
  if (const HostedMatch* const match = matches_.find_match(match_id);
      match != nullptr && match->get_replica().get_revision() != 0) {
    return &match->get_replica().get_config();
  }
  const auto entry = configs_.find(match_id);
  return entry == configs_.end() ? nullptr : &entry->second.config;
}

void ConfigCache::read_config(const std::string& match_id,
                              Callback<const Result<StoredConfig>&> callback) {
  const auto [entry, is_first] = waiting_callbacks_.try_emplace(match_id);
  entry->second.push_back(std::move(callback));
  if (is_first) {
    start_read(match_id);
  }
}

void ConfigCache::start_read(const std::string& match_id) {
  context_.store.submit(
      {.key = get_match_key(match_id)},
      [this, match_id, callbacks = std::exchange(waiting_callbacks_[match_id], {})](
          const StoreResponse& response, TimePoint) {
        Result<StoredConfig> stored = parse_stored_config(match_id, response);
        // A creation could otherwise be placed on workers that have not noticed the rollback.
        if (stored.get_status().get_code() == StatusCode::kNotFound &&
            context_.store.is_recovering_from_rollback()) {
          stored = make_error(
              StatusCode::kUnavailable,
              R"(match "{}" has no record, but etcd has just been restored or replaced)", match_id);
        }
        if (stored.is_ok()) {
          store_config(match_id, *stored);
        } else if (response.is_answered) {
          configs_.erase(match_id);
        }
        if (waiting_callbacks_[match_id].empty()) {
          waiting_callbacks_.erase(match_id);
        } else {
          start_read(match_id);
        }
        for (const auto& callback : callbacks) {
          callback(stored);
        }
      });
}

void ConfigCache::confirm_absence(const std::string& match_id, const Status& not_found,
                                  Callback<Status> callback) {
  const KeyRevision guard = *context_.store.get_creation_guard();
  const bool is_absence_uncertain = context_.store.is_absence_uncertain();
  const std::string rollback_key(kRollbackKey);
  context_.store.submit(
      {.key = get_claim_key(match_id), .guards = {guard, {rollback_key}}},
      [=, callback = std::move(callback)](const StoreResponse& claim, TimePoint) {
        if (!claim.is_answered) {
          callback(claim.get_status());
        } else if (!claim.entries.empty()) {
          callback(make_missing_record_error(match_id));
        } else if (claim.get_other_entry(guard.key).revision != guard.revision) {
          callback(make_error(StatusCode::kUnavailable,
                              R"(match "{}" has no record, but etcd may have lost it recently, )"
                              "because it has lacked this node's registration too",
                              match_id));
        } else if (is_absence_uncertain || claim.get_other_entry(rollback_key).revision != 0) {
          callback(make_error(StatusCode::kUnavailable,
                              R"(match "{}" has no record, but other nodes may be about to )"
                              "restore it: etcd has lost keys, or this node has just started",
                              match_id));
        } else {
          callback(not_found);
        }
      });
}

void ConfigCache::add_summary(const MatchSummary& summary) {
  if (!configs_.contains(summary.match_id)) {
    store_config(
        summary.match_id,
        {{.term = summary.term, .primary = summary.primary, .standbys = summary.standbys}});
  }
}

void ConfigCache::store_config(const std::string& match_id, const StoredConfig& stored) {
  if (configs_.size() >= kMaxConfigCount && !configs_.contains(match_id)) {
    configs_.erase(std::ranges::min_element(
        configs_, {}, [](const auto& entry) { return entry.second.revision; }));
  }
  configs_[match_id] = stored;
}

}  // namespace tickwire
