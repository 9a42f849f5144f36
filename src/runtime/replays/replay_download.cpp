#include "runtime/replays/replay_download.h"

#include <algorithm>

#include "common/error.h"
#include "journal/journal_writer.h"
#include "runtime/replays/replay_object.h"

namespace tickwire {
namespace {

// The frames of `object` up to `last_tick`, or its initial checkpoint.
struct ObjectPrefix {
  const ReplayObjectName* object = nullptr;
  Tick last_tick = 0;
};

// One primary produces all frames of a term, in one sequence, so a term and a tick identify a
// frame.
bool has_frame(const ReplayObjectName& object, LogPosition position) {
  return object.kind == ReplayObjectKind::kFrames && object.term == position.term &&
         object.base_tick < position.tick && position.tick <= object.last_tick;
}

// Returns the frames that lead to the end of `newest`, as far back as `objects` has them.
std::vector<ObjectPrefix> trace_history(std::span<const ReplayObjectName> objects,
                                        const ReplayObjectName& newest) {
  std::vector<ObjectPrefix> history;
  for (LogPosition position{newest.term, newest.last_tick};;) {
    const ReplayObjectName* longest = nullptr;
    for (const ReplayObjectName& object : objects) {
      if (has_frame(object, position) &&
          (longest == nullptr || object.base_tick < longest->base_tick)) {
        longest = &object;
      }
    }
    if (longest == nullptr) {
      break;
    }
    history.push_back({longest, position.tick});
    position = {longest->base_version.term, longest->base_tick};
  }
  std::ranges::reverse(history);
  return history;
}

// Returns the earliest initial checkpoint that leads to the end of `newest` and the frames after
// it, or nothing.
std::vector<ObjectPrefix> plan_log(std::span<const ReplayObjectName> objects,
                                   const ReplayObjectName& newest) {
  std::vector<ObjectPrefix> log = trace_history(objects, newest);
  const auto is_in_history = [&](const ReplayObjectName& initial_checkpoint) {
    return &initial_checkpoint == &newest ||
           std::ranges::any_of(log, [&](const ObjectPrefix& prefix) {
             const ReplayObjectName& frames = *prefix.object;
             return initial_checkpoint.last_tick == frames.base_tick
                        ? initial_checkpoint.base_version == frames.base_version
                        : initial_checkpoint.last_tick <= prefix.last_tick &&
                              has_frame(frames,
                                        {initial_checkpoint.term, initial_checkpoint.last_tick});
           });
  };
  const auto initial_checkpoint =
      std::ranges::find_if(objects, [&](const ReplayObjectName& object) {
        return object.kind == ReplayObjectKind::kSeed && is_in_history(object);
      });
  if (initial_checkpoint == objects.end()) {
    return {};
  }
  std::erase_if(log, [&](const ObjectPrefix& prefix) {
    return prefix.last_tick <= initial_checkpoint->last_tick;
  });
  log.insert(log.begin(), {&*initial_checkpoint, initial_checkpoint->last_tick});
  return log;
}

class JournalBuilder {
 public:
  JournalBuilder(ObjectStore& store, std::string directory, JournalWriter& writer)
      : store_(store), directory_(std::move(directory)), writer_(writer) {}

  // Writes the newest log, and one for the ticks before each gap. MatchJournal decides whether
  // those belong to the same history. `objects` is of one incarnation, and sorted by `last_tick`.
  Status write_incarnation(std::span<const ReplayObjectName> objects) {
    Tick saved_tick = 0;
    std::vector<const ReplayObjectName*> ends;
    for (const ReplayObjectName& object : objects) {
      if (object.kind == ReplayObjectKind::kSavedTick) {
        saved_tick = object.last_tick;
      } else {
        ends.push_back(&object);
      }
    }
    std::ranges::sort(ends, std::greater(), [](const ReplayObjectName* object) {
      return LogPosition{object->term, object->last_tick};
    });
    std::optional<Tick> first_written_tick;
    for (const ReplayObjectName* end : ends) {
      if (first_written_tick && end->last_tick >= *first_written_tick) {
        continue;
      }
      if (const std::vector<ObjectPrefix> log = plan_log(objects, *end); !log.empty()) {
        // Only the newest log is known to contain the saved ticks.
        TICKWIRE_RETURN_IF_ERROR(write_log(log, first_written_tick ? 0 : saved_tick));
        first_written_tick = log.front().last_tick;
      } else if (!first_written_tick) {
        // These frames have no initial checkpoint. The reader reports the ticks up to a saved tick
        // as missing.
        const Result<ReplayObjectContent> content = fetch_content(*end);
        TICKWIRE_RETURN_IF_ERROR(content);
        saved_tick = std::max(saved_tick, content->saved_tick);
      }
    }
    return {};
  }

  [[nodiscard]] bool has_log() const { return replica_id_ != 0; }

 private:
  Result<ReplayObjectContent> fetch_content(const ReplayObjectName& object) {
    const std::string key = directory_ + "/" + format_object_name(object);
    const Result<std::string> bytes = store_.get_object(key);
    TICKWIRE_RETURN_IF_ERROR(bytes);
    std::optional<ReplayObjectContent> content = decode_object_content(to_byte_span(*bytes));
    const Tick part_count =
        object.kind == ReplayObjectKind::kSeed ? 1 : object.last_tick - object.base_tick;
    if (!content || content->parts.size() != part_count) {
      return make_error(StatusCode::kDataLoss, "{} is corrupt", store_.get_url(key));
    }
    return *std::move(content);
  }

  Status write_log(std::span<const ObjectPrefix> log, Tick saved_tick) {
    ++replica_id_;
    Tick tick = log.front().last_tick;
    for (const auto& [object, last_tick] : log) {
      const Result<ReplayObjectContent> content = fetch_content(*object);
      TICKWIRE_RETURN_IF_ERROR(content);
      if (object->kind == ReplayObjectKind::kSeed) {
        append_record(ReplicaStartRecord{content->start_time, content->parts.front()});
      }
      for (; tick < last_tick; ++tick) {
        append_record(FrameRecord{content->parts.at(tick - object->base_tick)});
      }
      saved_tick = std::max(saved_tick, content->saved_tick);
      append_record(SavedTickRecord{saved_tick});
      TICKWIRE_RETURN_IF_ERROR(writer_.commit());
    }
    return {};
  }

  void append_record(decltype(JournalRecord::body) body) {
    encode_record({replica_id_, std::move(body)}, buffer_);
    writer_.append(buffer_);
  }

  ObjectStore& store_;
  std::string directory_;
  JournalWriter& writer_;
  ReplicaId replica_id_ = 0;
  Bytes buffer_;
};

}  // namespace

Status download_match(ObjectStore& store, const std::string& match_id, FileSystem& output) {
  TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", match_id));
  const Result<std::vector<FileInfo>> files = output.list_files();
  TICKWIRE_RETURN_IF_ERROR(files);
  if (!files->empty()) {
    return make_error(StatusCode::kInvalidArgument, "the output directory is not empty: it has {}",
                      output.get_path(files->front().name));
  }
  const std::string directory = get_match_directory(match_id);
  const Result<std::vector<std::string>> keys = store.list_keys(directory);
  TICKWIRE_RETURN_IF_ERROR(keys);
  std::map<Incarnation, std::vector<ReplayObjectName>> incarnations;
  for (const std::string& key : *keys) {
    if (const std::optional<ReplayObjectName> name = parse_object_name(key)) {
      incarnations[name->incarnation].push_back(*name);
    }
  }
  Status not_found = make_error(StatusCode::kNotFound, R"({} has no replayable log of match "{}")",
                                store.get_url(directory), match_id);
  if (incarnations.empty()) {
    return not_found;
  }
  SystemEntropy entropy;
  const auto writer =
      JournalWriter::open(output, {.quota_bytes = ~std::uint64_t{0}, .min_free_bytes = 0}, entropy);
  TICKWIRE_RETURN_IF_ERROR(writer);
  JournalBuilder builder(store, directory, **writer);
  for (auto& [incarnation, objects] : incarnations) {
    std::ranges::sort(objects, {}, &ReplayObjectName::last_tick);
    TICKWIRE_RETURN_IF_ERROR(builder.write_incarnation(objects));
  }
  return builder.has_log() ? Status() : not_found;
}

}  // namespace tickwire
