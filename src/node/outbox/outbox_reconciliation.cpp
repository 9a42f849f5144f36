// Tells the store when it has confirmed every entry, and repairs the rows that it may lack.
#include <algorithm>

#include "match/match_id.h"
#include "node/directory/node_registration.h"
#include "node/outbox/outbox.h"
#include "node/voting/match_locator.h"
#include "node/voting/quorum_probe.h"

namespace tickwire {
namespace {

constexpr Duration kMinPassInterval = 5s;
constexpr int kHeartbeatsPerPass = 2;

}  // namespace

// In recovery mode, a pass counts only if all of its receipts have that mode's time.
void Outbox::handle_recovery_time(WallTime time) {
  const bool is_changed = std::exchange(recovery_time_, time) != time;
  if (time == WallTime()) {
    return;
  }
  if (is_changed) {
    has_started_pass_ = false;
    event_types_.repeat_publication();
  }
  advance_pass();
}

void Outbox::poll_pass() {
  advance_pass();
  const Duration interval =
      kHeartbeatsPerPass * get_cycle_interval(context_.nodes->get_nodes().size());
  context_.scheduler.run_after(std::max(kMinPassInterval, interval), [this] { poll_pass(); });
}

void Outbox::advance_pass() {
  if (!is_loaded_ || !registry_.is_loaded()) {
    return;
  }
  const bool is_recovering = recovery_time_ != WallTime();
  if (has_started_pass_) {
    std::erase_if(unconfirmed_, [&](Incarnation key) { return !entries_.contains(key); });
    if (!unconfirmed_.empty() || !event_types_.is_published()) {
      return;
    }
    context_.store.submit(StoreFinishReconciliation{context_.options.endpoint.node, recovery_time_},
                          std::bind_front(&Outbox::end_automatic_recovery, this));
    if (is_recovering) {
      return;  // The request is repeated until the mode ends.
    }
  }
  has_started_pass_ = true;
  for (const auto& [incarnation, entry] : entries_) {
    unconfirmed_.insert(incarnation);
  }
  if (is_recovering) {
    repeat_all_reports();
  }
}

// Any listed node may be the last holder of a result.
void Outbox::end_automatic_recovery(const Result<StoreState>& state) {
  if (!state.is_ok() || !state->is_recovery_automatic || state->recovery_time != recovery_time_) {
    return;
  }
  if (std::ranges::all_of(context_.nodes->get_nodes(), [&](const auto& node) {
        return std::ranges::binary_search(state->reconciled_nodes, node->get_name());
      })) {
    context_.store.submit(StoreSetRecoveryMode{false, recovery_time_},
                          [](const Result<StoreState>& /*state*/) {});
  }
}

void Outbox::record_acknowledgement(Entry& entry, AcknowledgedVersion version,
                                    std::function<void()> callback) {
  bool& has_file = entry.acknowledgements[version];
  const bool writes_file = (!entry.files.empty() || entry.has_outcome_file) &&
                           !entry.is_being_deleted && !std::exchange(has_file, true);
  const Incarnation incarnation = entry.get_incarnation();
  // A task that writes nothing still follows an earlier one that does.
  context_.archive.submit(
      [=](ArchiveStore& store) {
        return writes_file ? write_acknowledgement_file(store.get_files(), incarnation, version)
                           : Status();
      },
      [this, incarnation, version, callback = std::move(callback)](const Status& status) {
        if (const auto known = entries_.find(incarnation);
            known != entries_.end() && !status.is_ok()) {
          known->second.acknowledgements[version] = false;
        }
        callback();
      });
}

void Outbox::record_row_state(Entry& entry, const MatchReceipt& receipt) {
  entry.has_row = receipt.has_row;
  if (receipt.is_acknowledged && (receipt.is_complete || receipt.acknowledged_hash) &&
      !entry.acknowledgements[receipt.acknowledged_hash]) {
    record_acknowledgement(entry, receipt.acknowledged_hash, [] {});
  }
  if (std::exchange(entry.owns_id, receipt.owns_id) != receipt.owns_id) {
    context_.messages.handle_message(IdOwnership{entry.get_incarnation(), receipt.owns_id});
  }
  if (receipt.has_row || receipt.is_pruned || !is_live(entry)) {
    return;
  }
  // The match is older than the prune watermark. See MatchReport::has_fresh_quorum.
  probe_quorum(context_, entry.record, [this](const QuorumProbe& probe) {
    if (const PublishedRecord& record = probe.record;
        !record.is_final() && probe.has_live_quorum()) {
      context_.store.submit(StoreReportMatches{{{record.match_id, record.revision, record.config,
                                                 MatchActivity::kLive}}},
                            [](const auto& /*receipts*/) {});
    }
  });
}

std::vector<PublishedRecord> Outbox::list_unreported_matches(Incarnation after_incarnation) const {
  std::vector<PublishedRecord> records;
  for (auto position = entries_.upper_bound(after_incarnation);
       position != entries_.end() && records.size() < kMaxUnreportedMatchesPerResponse;
       ++position) {
    if (const Entry& entry = position->second; !entry.has_row && entry.record.revision > 0 &&
                                               is_generated_match_id(entry.record.match_id)) {
      records.push_back(entry.record);
    }
  }
  return records;
}

}  // namespace tickwire
