// Produces the segments of one replica's broadcast. The worker only copies the world, and a
// background task encodes the copies.
#pragma once

#include <deque>

#include "match/match.h"
#include "node/broadcast/broadcast_segment.h"
#include "node/services/worker_context.h"

namespace tickwire {

class SegmentEncoder;

// A running task keeps it alive, so the last segment outlasts its replica.
class BroadcastPublisher : public std::enable_shared_from_this<BroadcastPublisher> {
 public:
  // Requires `match.get_spec().broadcast`. `context` must outlive the calls.
  BroadcastPublisher(WorkerContext& context, const Match& match);

  // Call after each tick of `match`. A segment of which a tick is skipped is not produced.
  void record_tick(const Match& match);
  // Sends the control plane each segment that ends by `saved_tick`, once it is encoded.
  void record_saved_tick(Tick saved_tick);
  // Keeps the node until the segments so far have been released. A second call does nothing.
  void record_abort();

 private:
  struct SegmentEnd {
    BroadcastSegment segment;
    Tick last_tick = 0;
    std::vector<Event> events;
    bool is_complete = false;
  };
  struct Batch {
    std::vector<World> views;
    std::optional<SegmentEnd> end;
  };

  void copy_view(const World& world);
  void copy_events(const EventLog& log);
  void finish_batch();
  void start_encoding();
  void handle_encoded_batch(Batch batch);

  WorkerContext& context_;
  BroadcastId id_;
  Duration delay_;
  int tick_rate_;
  Tick view_interval_;
  std::size_t max_batch_view_count_;

  Tick first_tick_;  // From this one on, no tick was skipped.
  Tick next_tick_;
  Tick saved_tick_ = 0;
  bool is_aborted_ = false;
  EventSequence next_event_;
  std::vector<Event> events_;  // Of the current segment.
  Batch open_batch_;
  std::deque<Batch> queued_batches_;
  std::vector<World> unused_worlds_;
  std::shared_ptr<SegmentEncoder> encoder_;  // Only `task_` uses it.
  BackgroundHandle task_;
  std::deque<SegmentEnd> unsaved_segments_;
};

}  // namespace tickwire
