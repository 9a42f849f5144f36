#include "journal/match_export.h"

#include <algorithm>
#include <set>

#include "common/error.h"
#include "common/time.h"
#include "journal/intact_page_export.h"

namespace tickwire {
namespace {

struct ExportSource {
  LogPosition position;
  EventSequence first_event = 1;
  std::function<Result<MatchExport>()> read;
  bool reaches_position = true;  // False for the pages before a damaged one.
};

std::vector<ExportSource> list_log_sources(std::span<const ReplicaLog* const> logs) {
  std::vector<ExportSource> sources;
  for (const ReplicaLog* log : logs) {
    sources.push_back(
        {log->get_position(), log->get_first_event(), [log] { return export_log(*log); }});
  }
  return sources;
}

// Adds the whole of `archive`, or each run of its intact pages.
void append_archive_sources(const ArchiveReader& archive, std::vector<ExportSource>& sources,
                            std::vector<std::string>& corruptions) {
  const ArchiveSummary& summary = archive.get_summary();
  const Status status = archive.verify_events();
  if (status.is_ok()) {
    sources.push_back(
        {summary.position, summary.first_event, [archive] { return export_archive(archive); }});
    return;
  }
  corruptions.push_back(status.get_message());
  Result<std::vector<MatchExport>> parts = export_intact_pages(archive);
  for (std::size_t index = 0; parts.is_ok() && index < parts->size(); ++index) {
    const auto part = std::make_shared<MatchExport>(std::move((*parts)[index]));
    const auto read_part = [part] {
      return MatchExport{part->summary, part->events.slice(part->summary.first_event,
                                                           part->events.get_next_sequence())};
    };
    sources.push_back(
        {summary.position, part->summary.first_event, read_part, index + 1 == parts->size()});
  }
}

// A source may reach the first event of `output` only after another has been prepended.
void prepend_sources(std::vector<ExportSource> sources, MatchExport& output) {
  std::ranges::stable_sort(sources, std::greater(), &ExportSource::first_event);
  for (const ExportSource& source : sources) {
    if (source.first_event < output.summary.first_event) {
      if (const Result<MatchExport> older = source.read(); older.is_ok()) {
        prepend_older_events(*older, output);
      }
    }
  }
}

// Fills `output.earlier_ranges`, and describes each remaining gap in `corruptions`.
void collect_earlier_ranges(std::vector<ExportSource> sources, MatchExport& output,
                            std::vector<std::string>& corruptions) {
  const ArchiveSummary& summary = output.summary;
  EventSequence next_sequence = 1;
  const auto report_gap = [&](EventSequence end) {
    if (next_sequence < end) {
      corruptions.push_back(fmt::format(
          "the events {} to {} are missing; add the directories of the match's earlier nodes",
          next_sequence, end - 1));
    }
  };
  std::ranges::stable_sort(sources, {}, &ExportSource::first_event);
  for (const ExportSource& source : sources) {
    if (source.first_event >= summary.first_event) {
      break;
    }
    const Result<MatchExport> older = source.read();
    if (!older.is_ok() || !are_of_same_match(older->summary, summary)) {
      continue;
    }
    const Tick shared_tick = get_last_shared_tick(older->summary, summary.history_term);
    const EventSequence first = std::max(next_sequence, source.first_event);
    const EventSequence end =
        std::min(older->events.count_events_through(shared_tick) + 1, summary.first_event);
    if (first < end) {
      report_gap(first);
      output.earlier_ranges.push_back(older->events.slice(first, end));
      next_sequence = end;
    }
  }
  report_gap(summary.first_event);
}

}  // namespace

std::vector<ArchiveReader> open_archives(std::string_view match_id,
                                         std::span<const FileSystem* const> directories,
                                         std::vector<std::string>& corruptions) {
  std::vector<ArchiveReader> archives;
  for (const FileSystem* files : directories) {
    const Result<std::vector<ArchiveName>> names = list_archives(*files);
    if (!names.is_ok()) {
      corruptions.push_back(names.get_status().get_message());
      continue;
    }
    for (const auto& [name, file_match_id, is_renamed] : *names) {
      if (file_match_id != match_id) {
        continue;
      }
      Result<ArchiveReader> archive = ArchiveReader::open(*files, name);
      if (!archive.is_ok() && archive.get_status().get_code() != StatusCode::kNotFound) {
        corruptions.push_back(archive.get_status().get_message());
        archive = ArchiveReader::open_damaged_file(*files, name);
      }
      if (archive.is_ok()) {
        archives.push_back(*std::move(archive));
      }
    }
  }
  return archives;
}

ArchiveSummary summarize_log(const ReplicaLog& log) {
  const MatchSpec& spec = log.initial_checkpoint.spec;
  return {.match_id = spec.match_id,
          .build = spec.build,
          .replica_id = log.replica_id,
          .position = log.get_position(),
          .saved_tick = log.get_confirmed_tick(),
          .is_over = log.is_over,
          .result = log.initial_checkpoint.result,
          .creation_time =
              log.start_time - get_tick_offset(log.initial_checkpoint.tick, spec.tick_rate),
          .identity = spec.identity};
}

Result<MatchExport> export_archive(const ArchiveReader& archive) {
  const ArchiveSummary& summary = archive.get_summary();
  MatchExport output{summary, EventLog(summary.first_event)};
  TICKWIRE_RETURN_IF_ERROR(archive.read_events(summary.first_event, [&](const EventView& event) {
    output.events.append(event, {});
    return true;
  }));
  return output;
}

bool prepend_older_events(const MatchExport& older, MatchExport& output) {
  ArchiveSummary& summary = output.summary;
  const Tick shared_tick = get_last_shared_tick(older.summary, summary.history_term);
  if (older.summary.first_event >= summary.first_event ||
      !are_of_same_match(older.summary, summary) ||
      older.events.count_events_through(shared_tick) + 1 < summary.first_event) {
    return false;
  }
  output.events.prepend(older.events.slice(older.summary.first_event, summary.first_event));
  summary.first_event = older.summary.first_event;
  summary.history_term = older.summary.history_term;
  return true;
}

Result<EventLog> collect_history(const ReplicaLog& log, std::span<const ReplicaLog* const> logs) {
  if (log.get_first_event() == 1) {
    return log.read_history();
  }
  Result<MatchExport> output = export_log(log);
  TICKWIRE_RETURN_IF_ERROR(output);
  prepend_sources(list_log_sources(logs), *output);
  return output->events.slice(output->summary.first_event, log.first_checkpoint_event);
}

Status export_frame(const Frame& frame, MatchExport& output) {
  if (frame.first_event != output.events.get_next_sequence()) {
    return make_error(StatusCode::kDataLoss, "frame {} starts at event {}, but {} is next",
                      frame.tick, frame.first_event, output.events.get_next_sequence());
  }
  for (std::size_t index = 0; index < frame.events.size(); ++index) {
    output.events.append(frame.get_event(index), frame.events[index].group_members);
  }
  output.summary.position = {frame.term, frame.tick};
  output.summary.is_over = frame.is_last;
  output.summary.result = frame.result;
  return {};
}

Result<MatchExport> export_log(const ReplicaLog& log, const EventDrain& drain) {
  MatchExport output{summarize_log(log)};
  Bytes bytes;
  TICKWIRE_RETURN_IF_ERROR(log.read_bytes(log.initial_checkpoint.tick, bytes));
  const Result<Checkpoint> checkpoint = decode_checkpoint(bytes);
  TICKWIRE_RETURN_IF_ERROR(checkpoint);
  TICKWIRE_RETURN_IF_ERROR(read_checkpoint_events(*checkpoint, output.events));
  if (log.get_first_event() > 1) {
    output.summary.first_event = log.get_first_event();
    output.summary.history_term = checkpoint->history_term;
  }
  Result<EventLog> history = log.read_history(drain);
  TICKWIRE_RETURN_IF_ERROR(history);
  output.events.prepend(*std::move(history));

  Frame frame;
  Tick tick = log.initial_checkpoint.tick;
  for (const FrameEntry& entry : log.frames) {
    if (++tick != log.last_tick && !entry.has_events) {
      continue;
    }
    TICKWIRE_RETURN_IF_ERROR(log.read_frame(tick, frame, bytes));
    TICKWIRE_RETURN_IF_ERROR(export_frame(frame, output));
    TICKWIRE_RETURN_IF_ERROR(drain ? drain(output.events) : Status());
  }
  return output;
}

std::vector<ArchiveSummary> list_incarnations(std::string_view match_id,
                                              std::span<const ReplicaLog* const> logs,
                                              std::span<const FileSystem* const> directories) {
  std::vector<ArchiveSummary> sources;
  std::vector<std::string> corruptions;  // The export reports them.
  std::ranges::transform(open_archives(match_id, directories, corruptions),
                         std::back_inserter(sources), &ArchiveReader::get_summary);
  for (const ReplicaLog* log : logs) {
    sources.push_back(summarize_log(*log));
  }
  // A creation that loses the id to another request leaves logs at tick 0.
  std::ranges::stable_sort(sources, std::greater(), [](const ArchiveSummary& source) {
    return std::pair(source.position.tick > 0, source.creation_time);
  });
  std::set<Incarnation> seen;
  std::erase_if(sources, [&](const ArchiveSummary& source) {
    return !seen.insert(source.identity.incarnation).second;
  });
  return sources;
}

std::vector<const ReplicaLog*> select_logs(std::span<const ReplicaLog* const> logs,
                                           Incarnation incarnation) {
  std::vector<const ReplicaLog*> selected;
  std::ranges::copy_if(logs, std::back_inserter(selected), [&](const ReplicaLog* log) {
    return log->initial_checkpoint.spec.identity.incarnation == incarnation;
  });
  return selected;
}

Result<MatchExport> export_match(std::string_view match_id,
                                 std::span<const ReplicaLog* const> all_logs,
                                 std::span<const FileSystem* const> directories,
                                 std::vector<std::string>& corruptions,
                                 std::optional<Incarnation> incarnation) {
  if (!incarnation) {
    const std::vector<ArchiveSummary> matches = list_incarnations(match_id, all_logs, directories);
    incarnation = matches.empty() ? 0 : matches.front().identity.incarnation;
  }
  const std::vector<const ReplicaLog*> logs = select_logs(all_logs, *incarnation);
  std::vector<ExportSource> sources;
  Tick saved_tick = 0;
  for (const ArchiveReader& archive : open_archives(match_id, directories, corruptions)) {
    if (const ArchiveSummary& summary = archive.get_summary();
        summary.identity.incarnation == incarnation) {
      append_archive_sources(archive, sources, corruptions);
      saved_tick = std::max(saved_tick, summary.saved_tick);
    }
  }
  std::ranges::move(list_log_sources(logs), std::back_inserter(sources));
  for (const ReplicaLog* log : logs) {
    saved_tick = std::max(saved_tick, log->get_confirmed_tick());
  }
  std::ranges::stable_sort(sources, std::greater(), [](const ExportSource& source) {
    return std::pair(source.position, ~source.first_event);
  });
  for (const auto& [position, first_event, read, reaches_position] : sources) {
    if (!reaches_position) {
      continue;
    }
    Result<MatchExport> output = read();
    if (!output.is_ok()) {
      corruptions.push_back(output.get_status().get_message());
      continue;
    }
    if (saved_tick > position.tick) {
      corruptions.push_back(
          fmt::format("tick {} was saved, but the newest readable copy ends at tick {}", saved_tick,
                      position.tick));
    }
    prepend_sources(sources, *output);
    collect_earlier_ranges(sources, *output, corruptions);
    output->summary.saved_tick = std::min(saved_tick, position.tick);
    return output;
  }
  return make_error(StatusCode::kNotFound, R"(no readable journal or archive has match "{}")",
                    match_id);
}

}  // namespace tickwire
