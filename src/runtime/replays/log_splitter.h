// Follows a node's journal, and splits the log of each replica into replay objects.
#pragma once

#include "runtime/replays/replay_object.h"

namespace tickwire {

// An object of frames ends at each multiple of this tick count, so that replicas agree on its key.
inline constexpr Tick kReplayObjectTickCount = 1800;

// An object whose content is still in the journal.
struct PendingObject {
  std::string match_id;
  ReplayObjectName name;
  WallTime start_time;
  Tick saved_tick = 0;
  SegmentIndex start_segment_index = 0;  // A splitter that starts here finds the object again.
  std::vector<JournalLocation> locations;
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;  // Of the bytes at `locations`.

  [[nodiscard]] std::string get_key() const {
    return get_match_directory(match_id) + "/" + format_object_name(name);
  }
  // Returns kNotFound if a segment has been deleted, and kDataLoss if it has been damaged.
  [[nodiscard]] Result<Bytes> read_content(const FileSystem& files) const;
};

class LogSplitter {
 public:
  // Starts at the segment `first_index`. The segments up to `last_earlier_index` are of earlier
  // runs of the node, whose open logs end there. `files` must outlive this object.
  LogSplitter(const FileSystem& files, SegmentIndex first_index, SegmentIndex last_earlier_index)
      : files_(files), segment_index_(first_index), last_earlier_index_(last_earlier_index) {}

  // Reads at most one segment, and not beyond `durable_end`. Returns true if it has reached that.
  // After an error, the next call repeats the read.
  Result<bool> read_records(const SegmentFile& durable_end);
  // Emits the frames that no object has yet. An empty `match_id` selects every match.
  void flush_logs(const std::string& match_id);

  std::vector<PendingObject> take_objects() { return std::exchange(objects_, {}); }
  // Each describes journal data that was deleted or damaged before it was read.
  std::vector<std::string> take_losses() { return std::exchange(losses_, {}); }
  // A splitter that starts at this segment finds every object that this one has yet to emit.
  [[nodiscard]] SegmentIndex get_resume_index() const;

 private:
  struct OpenLog {
    PendingObject frames;  // Up to the log's last tick. May have no locations.
    TickVersion last_version;
    Tick flushed_tick = 0;
    bool is_over = false;
  };

  Status read_segment(const SegmentFile& segment, bool is_complete);
  void handle_record(ByteSpan payload);
  void start_log(ReplicaId replica_id, const ReplicaStartRecord& start);
  // Returns false if frames are missing before `frame`.
  bool append_frame(OpenLog& log, ByteSpan frame);
  void append_part(PendingObject& object, ByteSpan part) const;
  void flush_log(OpenLog& log);
  void finish_frames(OpenLog& log);
  void close_log(OpenLog& log);

  const FileSystem& files_;
  SegmentIndex segment_index_;
  SegmentIndex last_earlier_index_;
  Bytes bytes_;  // The prefix of that segment whose records have been handled.
  std::map<ReplicaId, OpenLog> logs_;
  std::vector<PendingObject> objects_;
  std::vector<std::string> losses_;
};

}  // namespace tickwire
