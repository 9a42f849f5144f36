#include "journal/match_export.h"

#include <algorithm>
#include <map>

#include "common/error.h"
#include "common/time.h"

namespace tickwire {
namespace {

Result<MatchExport> export_archive(const ArchiveReader& archive) {
  MatchExport output{archive.get_summary()};
  TICKWIRE_RETURN_IF_ERROR(archive.read_events(1, [&](const EventView& event) {
    output.events.append(event, {});
    return true;
  }));
  return output;
}

}  // namespace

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
  MatchExport output{{log.seed.spec.match_id, log.seed.spec.build, log.replica_id,
                      log.get_position(), log.get_confirmed_tick(), log.is_over, log.seed.result,
                      log.start_time - get_tick_offset(log.seed.tick, log.seed.spec.tick_rate)}};
  Bytes bytes;
  TICKWIRE_RETURN_IF_ERROR(log.read_bytes(log.seed.tick, bytes));
  const Result<Checkpoint> checkpoint = decode_checkpoint(bytes);
  TICKWIRE_RETURN_IF_ERROR(checkpoint);
  TICKWIRE_RETURN_IF_ERROR(read_checkpoint_events(*checkpoint, output.events));
  Result<EventLog> history = log.read_history(drain);
  TICKWIRE_RETURN_IF_ERROR(history);
  output.events.prepend(*std::move(history));

  Frame frame;
  Tick tick = log.seed.tick;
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

Result<MatchExport> export_match(std::string_view match_id, std::span<const ReplicaLog* const> logs,
                                 std::span<const FileSystem* const> directories,
                                 std::vector<std::string>& corruptions) {
  std::multimap<LogPosition, std::function<Result<MatchExport>()>, std::greater<>> sources;
  Tick saved_tick = 0;
  for (const FileSystem* files : directories) {
    if (const auto archive = ArchiveReader::open(*files, make_archive_name(match_id));
        archive.is_ok()) {
      sources.emplace(archive->get_summary().position,
                      [archive] { return export_archive(*archive); });
      saved_tick = std::max(saved_tick, archive->get_summary().saved_tick);
    } else if (archive.get_status().get_code() != StatusCode::kNotFound) {
      corruptions.push_back(archive.get_status().get_message());
    }
  }
  for (const ReplicaLog* log : logs) {
    sources.emplace(log->get_position(), [log] { return export_log(*log); });
    saved_tick = std::max(saved_tick, log->get_confirmed_tick());
  }
  for (const auto& [position, export_source] : sources) {
    Result<MatchExport> output = export_source();
    if (!output.is_ok()) {
      corruptions.push_back(output.get_status().get_message());
      continue;
    }
    if (saved_tick > position.tick) {
      corruptions.push_back(
          fmt::format("tick {} was saved, but the newest readable copy ends at tick {}", saved_tick,
                      position.tick));
    }
    output->summary.saved_tick = std::min(saved_tick, position.tick);
    return output;
  }
  return make_error(StatusCode::kNotFound, R"(no readable journal or archive has match "{}")",
                    match_id);
}

}  // namespace tickwire
