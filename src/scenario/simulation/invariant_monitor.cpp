#include "scenario/simulation/invariant_monitor.h"

#include <fmt/core.h>

#include <algorithm>

#include "match/frame.h"
#include "node/voting/voter_entry.h"

namespace tickwire {

void InvariantMonitor::handle_disk_loss(int node_index) {
  for (auto& [key, history] : histories_) {
    history.nodes_with_end.erase(node_index);
  }
}

void InvariantMonitor::handle_journal_record(int node_index, ByteSpan record) {
  const std::optional<JournalRecord> decoded = decode_record(record);
  const auto* const voter = decoded ? std::get_if<VoterEntryRecord>(&decoded->body) : nullptr;
  if (voter == nullptr) {
    if (decoded) {
      check_replica_record(node_index, *decoded);
    }
    return;
  }
  if (const Result<VoterEntry> entry = decode_voter_entry(voter->entry); entry.is_ok()) {
    const auto& [match_id, revision, config] = entry->record;
    check_record(node_index, match_id, revision, config);
    if (revision == 0) {
      return;
    }
    IncarnationHistory& history = get_history(match_id, config.incarnation);
    histories_by_voter_[decoded->replica_id] = &history;
    if (config.phase == MatchPhase::kEnded) {
      history.nodes_with_end.insert(node_index);
    }
  }
}

// Rule L8: no tick that ran after the publication of an abort is released.
void InvariantMonitor::check_replica_record(int node_index, const JournalRecord& record) {
  const auto entry = histories_by_voter_.find(record.replica_id);
  if (entry == histories_by_voter_.end()) {
    return;
  }
  IncarnationHistory& history = *entry->second;
  const auto* const frame = std::get_if<FrameRecord>(&record.body);
  const auto* const saved = std::get_if<SavedTickRecord>(&record.body);
  if (history.published_phase != MatchPhase::kAborted) {
    const auto header = frame != nullptr ? peek_frame(frame->frame) : std::nullopt;
    history.last_tick = std::max(history.last_tick, header ? header->tick : 0);
  } else if (saved != nullptr && saved->saved_tick > history.last_tick) {
    add_violation(fmt::format("node-{} has played on after the abort at tick {} was published",
                              node_index, history.last_tick));
  }
}

void InvariantMonitor::handle_synced_record(ByteSpan record) {
  const std::optional<JournalRecord> decoded = decode_record(record);
  if (const auto* const voter = decoded ? std::get_if<VoterEntryRecord>(&decoded->body) : nullptr) {
    if (const Result<VoterEntry> entry = decode_voter_entry(voter->entry);
        entry.is_ok() && entry->record.revision > 0) {
      IncarnationHistory& history =
          get_history(entry->record.match_id, entry->record.config.incarnation);
      history.has_synced_record = true;
      history.has_synced_outcome |= entry->record.is_final();
    }
  }
}

void InvariantMonitor::handle_store_request(int node_index, const StoreRequest& request) {
  if (const auto* const batch = std::get_if<StoreReportMatches>(&request)) {
    for (const MatchReport& report : batch->reports) {
      check_report(node_index, report);
    }
  } else if (const auto* const copies = std::get_if<StoreUploadCopies>(&request)) {
    for (const StoreUploadCopy& upload : copies->uploads) {
      check_report(node_index, upload.report);
    }
  }
}

void InvariantMonitor::handle_control_response(int node_index, const std::string& match_id,
                                               const ControlResponse& response) {
  if (const auto* const status = std::get_if<MatchStatus>(&response.body)) {
    const MatchSummary& summary = status->summary;
    current_incarnations_[summary.match_id] = summary.incarnation;
    check_outcome(node_index, summary.match_id, summary.incarnation, summary.phase);
  } else if (const auto* const result = std::get_if<MatchResult>(&response.body)) {
    check_outcome(node_index, match_id, result->incarnation, result->phase);
  } else if (const auto* const page = std::get_if<MatchPage>(&response.body)) {
    for (const MatchSummary& summary : page->matches) {
      check_outcome(node_index, summary.match_id, summary.incarnation, summary.phase);
    }
  }
}

const InvariantMonitor::RecordHistory& InvariantMonitor::get_records(
    const std::string& match_id) const {
  return get_current_history(match_id).records;
}

MatchRecord InvariantMonitor::get_newest_record(const std::string& match_id) const {
  const IncarnationHistory& history = get_current_history(match_id);
  if (history.recovered_record.revision > 0 || history.records.empty()) {
    return history.recovered_record;
  }
  return {.config = history.records.rbegin()->second, .revision = history.records.rbegin()->first};
}

std::size_t InvariantMonitor::count_incarnations(const std::string& match_id) const {
  std::size_t count = 0;
  for (auto entry = histories_.lower_bound({match_id, 0});
       entry != histories_.end() && entry->first.first == match_id; ++entry) {
    count += entry->second.records.empty() ? 0 : 1;
  }
  return count;
}

const InvariantMonitor::IncarnationHistory& InvariantMonitor::get_current_history(
    const std::string& match_id) const {
  static const IncarnationHistory kEmptyHistory;
  const auto current = current_incarnations_.find(match_id);
  return current == current_incarnations_.end() ? kEmptyHistory : histories_.at(*current);
}

InvariantMonitor::IncarnationHistory& InvariantMonitor::get_history(const std::string& match_id,
                                                                    Incarnation incarnation) {
  current_incarnations_.try_emplace(match_id, incarnation);
  return histories_[{match_id, incarnation}];
}

void InvariantMonitor::check_report(int node_index, const MatchReport& report) {
  check_record(node_index, report.match_id, report.revision, report.record);
  check_outcome(node_index, report.match_id, report.record.incarnation, report.record.phase);
}

void InvariantMonitor::check_record(int node_index, const std::string& match_id, Revision revision,
                                    const MatchConfig& config) {
  if (revision == 0) {
    return;
  }
  IncarnationHistory& history = get_history(match_id, config.incarnation);
  if (config.abort_cause == AbortCause::kQuorumLost) {
    history.has_lost_end |= history.recovered_record.revision == 0 &&
                            history.published_phase == MatchPhase::kEnded &&
                            history.nodes_with_end.empty() && has_store_end_ &&
                            !has_store_end_(match_id, config.incarnation);
    history.published_phase = history.has_lost_end ? MatchPhase::kAborted : history.published_phase;
    history.recovered_record = {.config = config, .revision = revision};
    return;
  }
  const auto [entry, is_new] = history.records.try_emplace(revision, config);
  if (is_new) {
    ++checked_record_count_;
    if (record_observer_ && revision == history.records.rbegin()->first) {
      record_observer_(match_id, config);
    }
  } else if (entry->second != config) {
    add_violation(fmt::format("node-{} has a second record of revision {} of {}", node_index,
                              revision, match_id));
  }
}

void InvariantMonitor::check_outcome(int node_index, const std::string& match_id,
                                     Incarnation incarnation, MatchPhase phase) {
  IncarnationHistory& history = get_history(match_id, incarnation);
  MatchPhase& published_phase = history.published_phase;
  if (phase != MatchPhase::kEnded && phase != MatchPhase::kAborted) {
    return;
  }
  if (published_phase == MatchPhase::kRunning) {
    if (history.has_synced_record && !history.has_synced_outcome) {  // Rule O3.
      add_violation(fmt::format("node-{} has published {} as {} before any voter has fsynced that",
                                node_index, match_id, to_string(phase)));
    }
    published_phase = phase;
  } else if (published_phase != phase) {
    add_violation(fmt::format("node-{} has changed the outcome of {} from {} to {}", node_index,
                              match_id, to_string(published_phase), to_string(phase)));
  }
}

void InvariantMonitor::add_violation(std::string message) {
  if (std::ranges::find(violations_, message) == violations_.end()) {
    violations_.push_back(std::move(message));
  }
}

}  // namespace tickwire
