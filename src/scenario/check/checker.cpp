#include "scenario/check/checker.h"

#include <algorithm>
#include <map>

#include "common/error.h"
#include "common/parallel.h"
#include "journal/archive_file.h"
#include "journal/journal_replay.h"
#include "scenario/check/client_check.h"
#include "scenario/check/content_hash.h"
#include "scenario/check/replica_check.h"
#include "scenario/check/view_check.h"

namespace tickwire {
namespace {

// All replicas of an aborted match may have died with its last frames in memory. The newest log can
// then end in frames that a deposed primary never replicated, of ticks that clients saw otherwise.
Tick find_last_authoritative_tick(const MatchHistory& history, const MatchJournal& journal) {
  return history.is_aborted ? journal.get_saved_tick() : journal.get_last_tick();
}

// Returns the first tick that followed a divergence, or 0.
Result<Tick> replay_match(JournalReplay& replay, const MatchJournal& journal,
                          Tick last_authoritative_tick, ViewCheck& views,
                          SessionTracker& sessions) {
  TICKWIRE_RETURN_IF_ERROR(replay.seek(journal.get_first_tick()));
  Tick recovery_tick = 0;
  while (true) {
    if (recovery_tick == 0 && replay.get_match().has_diverged()) {
      recovery_tick = replay.get_match().get_tick();
    }
    views.check_tick(replay.get_match(), replay.get_match().get_tick() <= last_authoritative_tick);
    sessions.record_tick(replay.get_match(), replay.get_frame());
    if (replay.is_at_end()) {
      return recovery_tick;
    }
    TICKWIRE_RETURN_IF_ERROR(replay.advance());
  }
}

// Returns a tick in which the client's session held its seat, from what the client received.
std::optional<Tick> find_session_tick(const ClientHistory& client, const EventLog& events) {
  if (!client.views.empty()) {
    return client.views.front().tick;
  }
  if (!client.events.empty() && client.events.front().sequence >= events.get_first_sequence() &&
      client.events.front().sequence < events.get_next_sequence()) {
    return events.get_event(client.events.front().sequence).tick;
  }
  return std::nullopt;
}

// A rejoin also acknowledges the inputs of the player's earlier sessions.
bool has_acknowledged_input(const ClientHistory& client) {
  return !client.inputs.empty() &&
         client.get_acknowledged_sequence() >= client.inputs.front().sequence;
}

SessionEnd get_session_end(const ReplayedSession& session, const MatchHistory& history,
                           const MatchJournal& journal) {
  if (session.end_event) {
    return SessionEnd::kComplete;
  }
  if (session.last_tick != journal.get_last_tick()) {
    return SessionEnd::kInGap;
  }
  return history.is_aborted ? SessionEnd::kAborted : SessionEnd::kComplete;
}

// For a client whose session is after the end of the journals.
void check_inputs_without_frames(const ClientHistory& client, CheckResult& result) {
  result.unchecked.inputs += client.inputs.size();
  if (has_acknowledged_input(client)) {
    result.add_violation(
        ViolationKind::kInputLost,
        fmt::format("player \"{}\": input {} was acknowledged, but is in no journal",
                    client.player_id, client.get_acknowledged_sequence()));
  }
}

void check_clients(const MatchHistory& history, const MatchJournal& journal, const EventLog& events,
                   const SessionTracker& sessions, MatchCheckResult& output) {
  CheckResult& result = output.result;
  const Tick last_authoritative_tick = find_last_authoritative_tick(history, journal);
  for (std::size_t index = 0; index < history.clients.size(); ++index) {
    const ClientHistory& client = history.clients[index];
    std::optional<Tick> tick = find_session_tick(client, events);
    // An acknowledgement proves that the tick is saved, even if no log has recorded that.
    if (tick > last_authoritative_tick && !has_acknowledged_input(client)) {
      tick.reset();
    }
    const ReplayedSession* const session =
        tick ? sessions.find_session(client.player_id, *tick) : nullptr;
    const Tick required_tick =
        std::min(client.expects_events_through_tick, last_authoritative_tick);
    check_client_events(client, session, events,
                        required_tick == 0 ? 0 : events.count_events_through(required_tick),
                        result);
    if (session != nullptr) {
      output.input_ticks[index] = check_client_inputs(
          client, *session, get_session_end(*session, history, journal), result);
    } else if (tick && journal.find_piece(*tick) != nullptr) {
      result.add_violation(ViolationKind::kHistoryForked,
                           fmt::format("player \"{}\" received tick {}, in which it has no session",
                                       client.player_id, *tick));
    } else if (tick > journal.get_last_tick()) {
      check_inputs_without_frames(client, result);
    } else {
      result.unchecked.inputs += client.inputs.size();
    }
  }
}

void check_without_journal(const MatchHistory& history, CheckResult& result) {
  for (const ClientHistory& client : history.clients) {
    check_client_events(client, nullptr, EventLog(), 0, result);
    check_inputs_without_frames(client, result);
  }
}

}  // namespace

struct Checker::State {
  const GameDefinition& game;
  std::vector<JournalSource> sources;
  CheckerOptions options;
  std::vector<JournalIndex> indices;  // By source.
  std::map<std::string, std::vector<SourcedLog>, std::less<>> logs_by_match;
  // Only those of real disks. A simulated one must show when its log had each event.
  std::multimap<std::string, std::pair<const JournalSource*, std::string>> archives_by_match{};

  // Leaves out the files whose log is among `logs`, and the events after a corrupt page.
  [[nodiscard]] std::vector<ArchivedEvents> read_archives(const std::string& match_id,
                                                          std::span<const SourcedLog> logs) const {
    std::vector<ArchivedEvents> archives;
    for (auto [entry, end] = archives_by_match.equal_range(match_id); entry != end; ++entry) {
      const JournalSource* const source = entry->second.first;
      const Result<ArchiveReader> reader =
          ArchiveReader::open(*source->files, entry->second.second);
      if (!reader.is_ok() || std::ranges::any_of(logs, [&](const SourcedLog& copy) {
            return copy.source == source && copy.log->get_first_event() == 1 &&
                   copy.log->replica_id == reader->get_summary().replica_id;
          })) {
        continue;
      }
      ArchivedEvents& archive = archives.emplace_back(
          ArchivedEvents{source->machine, reader->get_summary().position.tick});
      std::ignore =
          reader->read_events(reader->get_summary().first_event, [&](const EventView& event) {
            archive.content_hashes[event.sequence] =
                hash_event(event.tick, event.type, event.payload);
            return true;
          });
    }
    return archives;
  }

  void check_match(const MatchHistory& history, MatchCheckResult& output) const {
    CheckResult& result = output.result;
    ViewCheck views(history, result);
    const auto entry = logs_by_match.find(history.match_id);
    const auto copies =
        entry == logs_by_match.end() ? std::span<const SourcedLog>() : entry->second;
    std::vector<const ReplicaLog*> logs;
    std::vector<const ReplicaLog*> surviving_logs;
    for (const auto& [log, source] : copies) {
      logs.push_back(log);
      if (!source->is_lost || options.allows_data_loss) {
        surviving_logs.push_back(log);
      }
    }
    if (surviving_logs.empty()) {
      views.check_remaining_views();
      check_without_journal(history, result);
      return;
    }

    const MatchJournal journal(*find_newest_log(surviving_logs), logs);
    check_log_agreement(journal, copies, result);
    JournalReplay replay(game, journal);
    SessionTracker sessions;
    const Result<Tick> recovery_tick = replay_match(
        replay, journal, find_last_authoritative_tick(history, journal), views, sessions);
    if (!options.allows_divergence) {
      check_divergence(copies, result);
      if (recovery_tick.is_ok() && *recovery_tick != 0) {
        result.failures.push_back(
            fmt::format("a standby diverged, and the match changed to state frames at tick {}",
                        *recovery_tick));
      }
    }
    if (const Status& status = recovery_tick.get_status(); !status.is_ok()) {
      result.add_violation(ViolationKind::kHistoryForked,
                           fmt::format("the replay failed: {}", status.get_message()));
      return;
    }
    views.check_remaining_views();
    const EventLog& events = replay.get_match().get_event_log();
    if (events.get_first_sequence() > 1 && !options.allows_data_loss) {
      result.add_violation(
          ViolationKind::kEventLost,
          fmt::format("no journal has the events 1 to {}", events.get_first_sequence() - 1));
    }
    check_clients(history, journal, events, sessions, output);
    const std::vector<ArchivedEvents> archives = read_archives(history.match_id, copies);
    check_event_copies(history, journal, events, copies, archives, options.missing_disk_count,
                       result);
    check_input_copies(history, journal, copies, archives, options.missing_disk_count, output);
  }
};

Checker::Checker(const GameDefinition& game, std::vector<JournalSource> sources,
                 CheckerOptions options)
    : state_(new State{game, std::move(sources), options}) {
  State& state = *state_;
  state.indices.resize(state.sources.size());
  run_in_parallel(state.sources.size(), options.thread_count, [&](std::size_t index) {
    state.indices[index] = scan_journal(*state.sources[index].files);
  });
  for (std::size_t index = 0; index < state.sources.size(); ++index) {
    for (const ReplicaLog& log : state.indices[index].logs) {
      state.logs_by_match[log.initial_checkpoint.spec.match_id].push_back(
          {&log, &state.sources[index]});
    }
  }
  for (const JournalSource& source : state.sources) {
    if (const auto names = list_archives(*source.files);
        source.simulated_disk == nullptr && names.is_ok()) {
      for (const ArchiveName& name : *names) {
        state.archives_by_match.emplace(name.match_id, std::pair(&source, name.name));
      }
    }
  }
}

Checker::~Checker() = default;

MatchCheckResult Checker::check_match(const MatchHistory& history) const {
  MatchCheckResult output;
  for (const ClientHistory& client : history.clients) {
    output.input_ticks.emplace_back(client.inputs.size());
  }
  state_->check_match(history, output);
  for (std::string& failure : output.result.failures) {
    failure = fmt::format("match \"{}\": {}", history.match_id, failure);
  }
  return output;
}

std::vector<MatchCheckResult> Checker::check_matches(
    std::span<const MatchHistory> histories) const {
  std::vector<MatchCheckResult> results(histories.size());
  run_in_parallel(histories.size(), state_->options.thread_count,
                  [&](std::size_t index) { results[index] = check_match(histories[index]); });
  return results;
}

CheckResult Checker::summarize(std::span<const MatchCheckResult> results) const {
  CheckResult summary;
  for (const JournalIndex& index : state_->indices) {
    summary.merge({.failures = index.corruptions});
  }
  for (const MatchCheckResult& match : results) {
    summary.merge(match.result);
  }
  return summary;
}

}  // namespace tickwire
