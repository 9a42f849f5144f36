// Checks the logs of a match's replicas against each other.
#pragma once

#include <map>

#include "journal/match_journal.h"
#include "scenario/check/checker.h"

namespace tickwire {

struct SourcedLog {
  const ReplicaLog* log = nullptr;
  const JournalSource* source = nullptr;
};

// The events of an archive file. A node that is short of space deletes the log from which it has
// written one.
struct ArchivedEvents {
  std::string_view machine;
  Tick last_tick = 0;  // Of that log.
  std::map<EventSequence, std::uint64_t> content_hashes{};
};

// A log may differ from `journal` only in frames of another term that it never recorded as saved.
void check_log_agreement(const MatchJournal& journal, std::span<const SourcedLog> logs,
                         CheckResult& result);

// Each event that a client received must be on two machines, or on one without a standby. With
// simulated disks, it must have been synced there before its first delivery.
void check_event_copies(const MatchHistory& history, const MatchJournal& journal,
                        const EventLog& events, std::span<const SourcedLog> logs,
                        std::span<const ArchivedEvents> archives, std::size_t missing_disk_count,
                        CheckResult& result);

// The same for the tick that applied each acknowledged input. Reads `output.input_ticks`, and sets
// `output.last_acknowledged_tick`.
void check_input_copies(const MatchHistory& history, const MatchJournal& journal,
                        std::span<const SourcedLog> logs, std::span<const ArchivedEvents> archives,
                        std::size_t missing_disk_count, MatchCheckResult& output);

// Fails if a replica was discarded because it could not reproduce a frame.
void check_divergence(std::span<const SourcedLog> logs, CheckResult& result);

}  // namespace tickwire
