#include "scenario/check/replica_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "common/time.h"
#include "replication/replica_host.h"
#include "scenario/check/content_hash.h"
#include "test_support/memory_file_system.h"

namespace tickwire {
namespace {

// Returns the version of `tick` in the journal's history, or nullopt in a gap or after its end.
std::optional<TickVersion> find_version(const MatchJournal& journal, Tick tick) {
  const JournalPiece* const piece = journal.find_piece(tick);
  return piece == nullptr ? std::nullopt : std::optional(piece->log->get_version(tick));
}

// Returns when `copy` had `event` on disk: the epoch if only the content is known, and
// kNever if it never had.
TimePoint find_durable_time(const MatchJournal& journal, const SourcedLog& copy,
                            const EventView& event) {
  const ReplicaLog& log = *copy.log;
  // An initial checkpoint and its history have all earlier events.
  const Tick tick = std::max(event.tick, log.initial_checkpoint.tick);
  if (event.sequence < log.get_first_event() || tick > log.last_tick ||
      log.initial_checkpoint.spec != journal.get_newest_log().initial_checkpoint.spec ||
      find_version(journal, tick).value_or(log.get_version(tick)) != log.get_version(tick)) {
    return kNever;
  }
  if (copy.source->simulated_disk == nullptr) {
    return {};
  }
  const auto find_sync_time = [&](const JournalLocation& location) {
    return copy.source->simulated_disk
        ->find_sync_time(make_segment_name(location.segment_index),
                         std::uint64_t{location.offset} + location.size)
        .value_or(kNever);
  };
  // No reader uses the history before it is complete.
  return std::max(find_sync_time(log.get_location(tick)),
                  event.sequence >= log.first_checkpoint_event
                      ? TimePoint()
                      : find_sync_time(log.history.rbegin()->second));
}

// Returns the time of the first delivery by sequence, or kNever.
std::vector<TimePoint> find_first_deliveries(const MatchHistory& history, const EventLog& events) {
  std::vector<TimePoint> times(events.get_next_sequence(), kNever);
  for (const ClientHistory& client : history.clients) {
    for (const EventRecord& event : client.events) {
      if (event.sequence < times.size()) {
        times[event.sequence] = std::min(times[event.sequence], event.delivery_time);
      }
    }
  }
  return times;
}

}  // namespace

void check_log_agreement(const MatchJournal& journal, std::span<const SourcedLog> logs,
                         CheckResult& result) {
  for (const auto& [log, source] : logs) {
    const auto report = [&, &machine = source->machine](Tick tick, std::string_view text) {
      result.add_violation(
          ViolationKind::kHistoryForked,
          fmt::format("the journal on \"{}\" has tick {} {}", machine, tick, text));
    };
    if (log->saved_tick > journal.get_last_tick()) {
      report(log->saved_tick, "as saved, which is after the end of the newest journal");
    }
    // The replicas of a create that lost a race have another seed, and no frame.
    for (Tick tick = std::max<Tick>(log->initial_checkpoint.tick, 1); tick <= log->last_tick;
         ++tick) {
      const TickVersion version = log->get_version(tick);
      const TickVersion expected = find_version(journal, tick).value_or(version);
      if (version != expected && (version.term == expected.term || tick <= log->saved_tick)) {
        report(tick,
               fmt::format("of term {} with hash {:016x}, and the newest history has it of "
                           "term {} with hash {:016x}",
                           version.term, version.state_hash, expected.term, expected.state_hash));
        break;
      }
    }
  }
}

void check_divergence(std::span<const SourcedLog> logs, CheckResult& result) {
  for (const auto& [log, source] : logs) {
    if (log->close && log->close->reason.starts_with(kDivergenceReasonPrefix)) {
      result.failures.push_back(
          fmt::format(R"(the replica on "{}" {})", source->machine, log->close->reason));
      return;  // Its replacements usually diverge too.
    }
  }
}

void check_event_copies(const MatchHistory& history, const MatchJournal& journal,
                        const EventLog& events, std::span<const SourcedLog> logs,
                        std::span<const ArchivedEvents> archives, std::size_t missing_disk_count,
                        CheckResult& result) {
  const bool has_standby = journal.get_newest_log().initial_checkpoint.spec.standby_count > 0;
  const std::size_t required_count = has_standby && missing_disk_count == 0 ? 2 : 1;
  const std::vector<TimePoint> delivery_times = find_first_deliveries(history, events);
  std::vector<std::string_view> machines;
  for (EventSequence sequence = events.get_first_sequence(); sequence < delivery_times.size();
       ++sequence) {
    if (delivery_times[sequence] == kNever) {
      continue;
    }
    const EventView event = events.get_event(sequence);
    machines.clear();
    for (const SourcedLog& copy : logs) {
      if (find_durable_time(journal, copy, event) <= delivery_times[sequence] &&
          std::ranges::count(machines, copy.source->machine) == 0) {
        machines.push_back(copy.source->machine);
      }
    }
    for (const auto& [machine, hashes] : archives) {
      if (const auto entry = hashes.find(sequence);
          entry != hashes.end() &&
          entry->second == hash_event(event.tick, event.type, event.payload) &&
          std::ranges::count(machines, machine) == 0) {
        machines.push_back(machine);
      }
    }
    if (machines.size() < required_count) {
      result.add_violation(
          ViolationKind::kEventUndone,
          fmt::format("event {} of tick {} was delivered while it was on {} of {} required disks",
                      sequence, event.tick, machines.size(), required_count));
    }
  }
}

}  // namespace tickwire
