// The services that all parts of one worker share.
#pragma once

#include "match/game_protocol.h"
#include "node/capacity/peer_delay.h"
#include "node/capacity/seeding_budget.h"
#include "node/capacity/stall_meter.h"
#include "node/services/background_dispatcher.h"
#include "node/services/commit_pacer.h"
#include "node/services/service_context.h"

namespace tickwire {

struct WorkerContext : ServiceContext {
  WorkerContext(WorkerOptions worker_options, const GameDefinition& game_definition,
                WorkerIo& worker_io, TimePoint now)
      : ServiceContext(std::move(worker_options), game_definition, worker_io, now),
        schema_hash(game.schema->compute_hash()),
        client_schema_hash(game.schema->compute_client_hash()),
        io(worker_io),
        background(io) {}

  // Returns the record's number, which JournalProgress::durable_record_count reaches once the
  // record is durable.
  std::uint64_t append_journal_record(ByteSpan record, bool is_urgent) {
    io.append_journal_record(record, is_urgent);
    commit_pacer.add_record(record.size(), is_urgent);
    return ++journal_record_count;
  }
  std::uint64_t append_large_journal_record(ByteSpan prefix, Bytes body) {
    commit_pacer.add_record(prefix.size() + body.size(), /*is_urgent=*/true);
    io.append_large_journal_record(prefix, std::move(body));
    return ++journal_record_count;
  }

  std::uint64_t schema_hash;
  std::uint64_t client_schema_hash;
  WorkerIo& io;  // The same object as ServiceContext::io.
  BackgroundDispatcher background;
  // By the id of a game process: polls it.
  std::map<std::uint64_t, std::function<void()>> game_handlers;
  std::uint64_t last_game_id = 0;
  CommitPacer commit_pacer;
  PeerDelay peer_delay;
  StallMeter stall_meter{options.failure_timeout};
  SeedingBudget seeding_budget;
  // An upper bound for the time that a datagram has waited to be read.
  Duration last_task_duration{};
  bool is_simulation_slice_open = false;  // The match that has just simulated may continue.
  // The frame of the running task. All replicas share it, so that it stays in the cache.
  struct {
    Frame frame;
    Bytes bytes;
    Bytes hints;
    Bytes game_request;
    Bytes record;  // Of the journal.
    TickOutputs tick_outputs;
  } scratch;
  std::uint64_t journal_record_count = 0;
  JournalProgress journal_progress;
  // When any primary of this worker last encoded a snapshot.
  TimePoint snapshot_time = TimePoint::min();
  // The earliest time for the next checkpoint of any LogTrimmer.
  TimePoint next_trim_time = TimePoint::min();
  // Until then, the start of a replacement standby may take CPU time from this worker.
  TimePoint standby_start_end_time = TimePoint::min();
  // Set after a slow, failed game load on this worker. Placement prefers other workers until then.
  TimePoint load_failure_end_time = TimePoint::min();
};

}  // namespace tickwire
