// Recovers a match's events and result from whatever its nodes have left on disk.
#pragma once

#include <span>

#include "journal/archive_file.h"

namespace tickwire {

struct MatchExport {
  ArchiveSummary summary;
  EventLog events;  // An archive file and a version 1 frame lack the members of groups.
  // Only from export_match: the readable events before a gap that precedes `events`, in order.
  std::vector<EventLog> earlier_ranges;
};

// Extends `output` to `frame`. The frames between its position and `frame` must have no events.
Status export_frame(const Frame& frame, MatchExport& output);

// Reads nothing, so `result`, `first_event` and `history_term` are not filled in.
[[nodiscard]] ArchiveSummary summarize_log(const ReplicaLog& log);

// Needs no game.
Result<MatchExport> export_log(const ReplicaLog& log, const EventDrain& drain = {});

// Opens those of the match's archive files that have an intact header.
std::vector<ArchiveReader> open_archives(std::string_view match_id,
                                         std::span<const FileSystem* const> directories,
                                         std::vector<std::string>& corruptions);
Result<MatchExport> export_archive(const ArchiveReader& archive);

// Extends `output` by the earlier events of `older`. Returns false, and changes nothing, unless
// `older` starts earlier and is known to have the match's events up to the first of `output`.
bool prepend_older_events(const MatchExport& older, MatchExport& output);
// Returns the events before the first of `log`'s initial checkpoint, as far back as it and `logs`
// have them.
Result<EventLog> collect_history(const ReplicaLog& log, std::span<const ReplicaLog* const> logs);

// Returns a summary of one source for each incarnation with `match_id` that `logs` or `directories`
// have. Those that ran a tick come first, and then the later creation precedes the earlier. All
// matches of releases before 0.4.0 count as one.
[[nodiscard]] std::vector<ArchiveSummary> list_incarnations(
    std::string_view match_id, std::span<const ReplicaLog* const> logs,
    std::span<const FileSystem* const> directories);
[[nodiscard]] std::vector<const ReplicaLog*> select_logs(std::span<const ReplicaLog* const> logs,
                                                         Incarnation incarnation);

// Exports the newest of the match's `all_logs` and of its archive files in `directories`. A source
// that cannot be read is described in `corruptions`, and the next newest is used. Returns kNotFound
// if none is left. Older events that the newest lacks come from the others, or `corruptions` says
// which are missing. Renamed files count as archive files, and a damaged file contributes its
// intact pages. Uses only the sources with `incarnation`, which defaults to the first of
// `list_incarnations`.
Result<MatchExport> export_match(std::string_view match_id,
                                 std::span<const ReplicaLog* const> all_logs,
                                 std::span<const FileSystem* const> directories,
                                 std::vector<std::string>& corruptions,
                                 std::optional<Incarnation> incarnation = {});

}  // namespace tickwire
