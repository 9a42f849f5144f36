#include "scenario/simulation/backend_check.h"

#include <fmt/core.h>

#include "journal/match_export.h"
#include "match/match_id.h"

namespace tickwire {
namespace {

class ReadCheck {
 public:
  // `saved_end` is the summary of a log with the match's saved last frame, or null.
  ReadCheck(const BackendHistory& backend, const MatchHistory& players,
            const ArchiveSummary* saved_end, const DataLosses& losses)
      : backend_(backend), players_(players), saved_end_(saved_end), losses_(losses) {}

  // Describes what is wrong with `read`, if anything is.
  [[nodiscard]] std::optional<std::string> check_read(const ResultRead& read) const {
    if (read.status.get_code() == StatusCode::kNotFound &&
        read.interval.end <= backend_.acknowledgement.start && !may_have_lost_id(read)) {
      return "is not_found before its acknowledgement";
    }
    if (!read.result) {
      return std::nullopt;
    }
    if (read.interval.start > backend_.acknowledgement.end &&
        read.result->result_revision <= backend_.acknowledged_revision &&
        read.result->phase == backend_.acknowledged_phase &&
        !has_store_lost_data({backend_.acknowledgement.start, read.interval.end})) {
      return "is offered again after its acknowledgement";
    }
    if (!is_equal_to_first_read(read)) {
      return fmt::format("has changed within result_revision {}", read.result->result_revision);
    }
    const std::optional<std::string> wrong_event = check_events(read);
    return wrong_event ? wrong_event : check_end(read);
  }

 private:
  [[nodiscard]] bool has_store_lost_data(const TimeInterval& interval) const {
    return std::ranges::any_of(losses_.store_loss_times,
                               [&](TimePoint time) { return interval.contains(time); });
  }

  // A chosen id is only as durable as the store. `check_results` requires that its match returns.
  [[nodiscard]] bool may_have_lost_id(const ResultRead& read) const {
    return !is_generated_match_id(players_.match_id) &&
           has_store_lost_data({{}, read.interval.end});
  }

  // Compares `read` with the first whole read of its revision. Revision 0 has no content.
  [[nodiscard]] bool is_equal_to_first_read(const ResultRead& read) const {
    const auto first = std::ranges::find_if(backend_.reads, [&](const ResultRead& other) {
      return other.status.is_ok() && other.result->result_revision == read.result->result_revision;
    });
    const auto get_content = [](const MatchResult& result) {
      return std::tie(result.phase, result.result, result.last_tick, result.saved_tick);
    };
    return first == backend_.reads.end() || read.result->result_revision == 0 ||
           (get_content(*first->result) == get_content(*read.result) &&
            (!read.status.is_ok() || first->event_hashes == read.event_hashes));
  }

  [[nodiscard]] bool claims_all_events(const MatchResult& result) const {
    return !result.may_lack_events || (has_all_copies(result) && !losses_.has_lost_two_disks);
  }

  [[nodiscard]] std::optional<std::string> check_events(const ResultRead& read) const {
    const bool is_complete = read.status.is_ok() && claims_all_events(*read.result);
    for (const ClientHistory& client : players_.clients) {
      for (const EventRecord& event : client.events) {
        const bool is_equal = event.sequence <= read.event_hashes.size() &&
                              read.event_hashes[event.sequence - 1] == event.content_hash;
        if (!is_equal && (is_complete || event.sequence <= read.saved_event_count)) {
          return fmt::format("has {} events without event {}, which {} received",
                             read.event_hashes.size(), event.sequence, client.player_id);
        }
        if (is_equal && read.result->phase != MatchPhase::kUnresolved &&
            event.sequence > read.saved_event_count) {
          return fmt::format("has saved_tick {}, before event {}, which {} received",
                             read.result->saved_tick, event.sequence, client.player_id);
        }
      }
    }
    return std::nullopt;
  }

  [[nodiscard]] std::optional<std::string> check_end(const ResultRead& read) const {
    const MatchResult& result = *read.result;
    if (result.phase == MatchPhase::kEnded && saved_end_ != nullptr &&
        (result.last_tick != saved_end_->position.tick || result.result != saved_end_->result)) {
      return fmt::format("ends at tick {}, and differs from the saved end at tick {}",
                         result.last_tick, saved_end_->position.tick);
    }
    if (result.phase != MatchPhase::kUnresolved && claims_all_events(result) &&
        result.saved_tick < players_.last_acknowledged_tick) {
      return fmt::format("has saved_tick {}, before the acknowledged input of tick {}",
                         result.saved_tick, players_.last_acknowledged_tick);
    }
    const auto witness = std::ranges::find(players_.clients, ClientHistory::kAllTicks,
                                           &ClientHistory::expects_events_through_tick);
    if (result.phase == MatchPhase::kAborted && witness != players_.clients.end() &&
        !losses_.ids_with_lost_end.contains(players_.match_id)) {
      return fmt::format("is aborted ({}), but {} was told match_ended", result.end_reason,
                         witness->player_id);
    }
    return std::nullopt;
  }

  const BackendHistory& backend_;
  const MatchHistory& players_;
  const ArchiveSummary* saved_end_;
  const DataLosses& losses_;
};

// By match id.
std::map<std::string, ArchiveSummary> find_saved_ends(std::span<const JournalSource> disks) {
  std::map<std::string, ArchiveSummary> ends;
  for (const JournalSource& disk : disks) {
    for (const ReplicaLog& log : scan_journal(*disk.files).logs) {
      const std::string& match_id = log.initial_checkpoint.spec.match_id;
      if (!log.is_over || log.get_confirmed_tick() != log.last_tick || ends.contains(match_id)) {
        continue;
      }
      if (const Result<MatchExport> copy = export_log(log); copy.is_ok()) {
        ends[match_id] = copy->summary;
      }
    }
  }
  return ends;
}

}  // namespace

std::vector<std::string> check_backend_reads(const BackendHistories& backend,
                                             const PlayerRecord& players,
                                             std::span<const JournalSource> disks,
                                             const DataLosses& losses) {
  const std::map<std::string, ArchiveSummary> ends = find_saved_ends(disks);
  std::vector<std::string> failures;
  for (const auto& [match_id, match] : players.matches) {
    const auto history = backend.find(match_id);
    if (history == backend.end()) {
      continue;
    }
    const ReadCheck read_check(history->second, match.history,
                               ends.contains(match_id) ? &ends.at(match_id) : nullptr, losses);
    if (const std::optional<EventSequence> sequence = history->second.unsaved_event) {
      failures.push_back(fmt::format("{} served the unsaved event {} while it was unresolved",
                                     match_id, *sequence));
    }
    for (const ResultRead& read : history->second.reads) {
      if (const std::optional<std::string> answer = read_check.check_read(read)) {
        failures.push_back(fmt::format(
            "{:.3f} s after the warm-up, the result of {} {}",
            to_seconds(read.interval.end - match.measured_interval.start), match_id, *answer));
        break;
      }
    }
  }
  return failures;
}

}  // namespace tickwire
