// Everything that a Worker asks of its environment: the runtime, or the simulator.
#pragma once

#include "node/services/game_process.h"
#include "node/services/service_io.h"
#include "node/services/session_end.h"

namespace tickwire {

// Records that nothing waits for are committed with the next urgent one, or after this time.
inline constexpr Duration kBackgroundCommitInterval = 500ms;
inline constexpr Duration kCommitRetryInterval = 100ms;

// Units of work for which the simulator charges virtual time. It charges datagrams at the sinks.
enum class WorkKind : std::uint8_t {
  kMatchTick,
  kSnapshotEncode,
  kCheckpoint,
  kStateFrame,
  kStateDeltaByte
};

// What a background task does, from which the simulator derives its duration.
enum class BackgroundWork : std::uint8_t { kMatchStart, kCheckpoint, kDestruction, kBroadcast };

// A primary reports the delay from a tick's scheduled time to each of these stages.
enum class TickStage : std::uint8_t { kStarted, kReplicated, kReleased };

// A disk that takes longer for one commit counts as hung.
inline constexpr Duration kMaxCommitTime = 5s;

struct JournalProgress {
  // The first `durable_record_count` records that this worker appended are fsynced, without a gap.
  std::uint64_t durable_record_count = 0;
  // False while writes fail or hang, or the disk is short of space. Failed writes are retried, in
  // order.
  bool is_healthy = true;
  bool needs_trim = false;  // JournalWriter::needs_trim.
  // The further records that are fsynced, but may follow a gap. See JournalWriter::has_damaged_log.
  std::uint64_t withheld_record_count = 0;

  bool operator==(const JournalProgress&) const = default;
};

class WorkerIo : public ServiceIo {
 public:
  virtual DatagramSink& get_client_sink() = 0;

  // Appends one encoded record to the node's journal. Answered through
  // Worker::handle_journal_progress, without delay after its fsync if `is_urgent`.
  virtual void append_journal_record(ByteSpan record, bool is_urgent) = 0;
  // Appends the urgent record that consists of `prefix` and `body`. The runtime copies only
  // `prefix` on the worker's thread.
  virtual void append_large_journal_record(ByteSpan prefix, Bytes body) {
    body.insert(body.begin(), prefix.begin(), prefix.end());
    append_journal_record(body, /*is_urgent=*/true);
  }
  // Starts the fsync of the appended records now, instead of within kBackgroundCommitInterval.
  virtual void start_journal_commit() = 0;
  // Runs `task` on another thread, concurrently with all others. Answered through
  // Worker::handle_background_completion.
  virtual void submit_background_task(std::uint64_t task_id, BackgroundWork kind,
                                      std::function<void()> task) = 0;
  // `id` identifies the process in Worker::handle_game_activity. A failure to start it is reported
  // as its end.
  virtual std::unique_ptr<GameProcess> start_game_process(std::uint64_t id) = 0;

  virtual void record_tick_delay(TickStage stage, Duration delay) = 0;
  // These two are only for logs and metrics. A primary samples each link once a second.
  virtual void record_player_link(const PlayerLink& /*link*/) {}
  virtual void record_session_end(const SessionEnd& /*end*/) {}
  // Called after the work is done. Fault injection adds the cost of a heavier game here.
  virtual void record_work(WorkKind kind, std::size_t count) = 0;
};

}  // namespace tickwire
