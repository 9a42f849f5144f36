// The services that all parts of one worker share.
#pragma once

#include "match/frame.h"
#include "node/capacity/peer_delay.h"
#include "node/services/archive_dispatcher.h"
#include "node/services/background_dispatcher.h"
#include "node/services/commit_pacer.h"
#include "node/services/rpc.h"
#include "node/services/store_dispatcher.h"
#include "node/services/worker_options.h"
#include "tickwire/game.h"

namespace tickwire {

struct WorkerContext {
  WorkerContext(WorkerOptions worker_options, const GameDefinition& game_definition,
                WorkerIo& worker_io, TimePoint now)
      : options(std::move(worker_options)),
        game(game_definition),
        schema_hash(game.schema->compute_hash()),
        io(worker_io),
        scheduler(now),
        store(io, scheduler, options.store),
        archive(io),
        background(io),
        link(to_peer(options.endpoint), options.keyring),
        sender(link, scheduler),
        rpc(sender, scheduler) {}

  [[nodiscard]] TimePoint get_now() const { return scheduler.get_now(); }

  // Returns 0.5 to 1.5 times `mean`, so that workers that start together drift apart.
  Duration draw_delay(Duration mean) {
    return from_seconds(to_seconds(mean) * Random(io.get_entropy().draw_id()).draw_real(0.5, 1.5));
  }

  // Returns the record's number, which JournalProgress::durable_record_count reaches once the
  // record is durable.
  std::uint64_t append_journal_record(ByteSpan record, bool is_urgent) {
    io.append_journal_record(record, is_urgent);
    commit_pacer.add_record(record.size(), is_urgent);
    return ++journal_record_count;
  }

  WorkerOptions options;
  const GameDefinition& game;
  std::uint64_t schema_hash;
  WorkerIo& io;
  Scheduler scheduler;
  StoreDispatcher store;
  ArchiveDispatcher archive;
  BackgroundDispatcher background;
  PeerLink link;
  PeerSender sender;
  Rpc rpc;
  CommitPacer commit_pacer;
  PeerDelay peer_delay;
  bool has_tick_backlog = false;  // The running tick should skip its snapshots.
  // An upper bound for the time that a datagram has waited to be read.
  Duration last_task_duration{};
  bool is_simulation_slice_open = false;  // The match that has just simulated may continue.
  // The frame of the running task. All replicas share it, so that it stays in the cache.
  struct {
    Frame frame;
    Bytes bytes;
    Bytes hints;
  } scratch;
  std::uint64_t journal_record_count = 0;
  JournalProgress journal_progress;
  // When any primary of this worker last encoded a snapshot.
  TimePoint snapshot_time = TimePoint::min();
  // The earliest time for the next checkpoint of any LogTrimmer.
  TimePoint next_trim_time = TimePoint::min();
  // Set after a slow, failed game load on this worker. Placement prefers other workers until then.
  TimePoint load_failure_end_time = TimePoint::min();
};

}  // namespace tickwire
