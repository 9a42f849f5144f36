// Recovers a match's events and result from whatever its nodes have left on disk.
#pragma once

#include <span>

#include "journal/archive_file.h"

namespace tickwire {

struct MatchExport {
  ArchiveSummary summary;
  EventLog events;  // An archive file and a version 1 frame lack the members of groups.
};

// Extends `output` to `frame`. The frames between its position and `frame` must have no events.
Status export_frame(const Frame& frame, MatchExport& output);

// Needs no game.
Result<MatchExport> export_log(const ReplicaLog& log, const EventDrain& drain = {});

// Exports the newest of the match's logs and of its archive files in `directories`. A source that
// cannot be read is described in `corruptions`, and the next newest is used. Returns kNotFound if
// none is left.
Result<MatchExport> export_match(std::string_view match_id, std::span<const ReplicaLog* const> logs,
                                 std::span<const FileSystem* const> directories,
                                 std::vector<std::string>& corruptions);

}  // namespace tickwire
