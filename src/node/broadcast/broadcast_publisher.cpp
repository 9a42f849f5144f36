#include "node/broadcast/broadcast_publisher.h"

#include "node/broadcast/segment_encoder.h"

namespace tickwire {
namespace {

// Each task costs the worker the start of a thread, and larger batches take more memory.
constexpr std::size_t kBatchBytes = 2 << 20;
constexpr std::size_t kMaxQueuedBatchCount = 32;

}  // namespace

BroadcastPublisher::BroadcastPublisher(WorkerContext& context, const Match& match)
    : context_(context),
      id_{match.get_spec().match_id, match.get_spec().identity.incarnation},
      delay_(std::chrono::seconds(match.get_spec().broadcast->delay_s)),
      tick_rate_(match.get_spec().tick_rate),
      view_interval_(std::max(tick_rate_ / match.get_spec().broadcast->view_rate, 1)),
      max_batch_view_count_(kBatchBytes / (match.get_world().get_words().size_bytes() + 1) + 1),
      first_tick_(match.get_tick() + 1),
      next_tick_(first_tick_),
      next_event_(match.get_event_log().get_next_sequence()),
      encoder_(std::make_shared<SegmentEncoder>(tick_rate_)) {}

void BroadcastPublisher::record_tick(const Match& match) {
  const Tick tick = match.get_tick();
  if (queued_batches_.size() >= kMaxQueuedBatchCount) {
    if (tick == next_tick_) {
      context_.io.report_event({NodeEventKind::kBroadcastError, context_.get_now(), id_.match_id,
                                match.get_term(), tick,
                                "encoding is behind the match, so this replica skips segments"});
    }
    return;
  }
  if (std::exchange(next_tick_, tick + 1) != tick) {
    first_tick_ = tick + 1;
    next_event_ = match.get_event_log().get_next_sequence();
  }
  if (tick == first_tick_ && tick > 1) {
    context_.messages.send_to_control_plane(
        MissingSegmentsMessage{id_, get_segment_index(tick + view_interval_, tick_rate_) + 1});
  }
  copy_events(match.get_event_log());
  if (tick % view_interval_ == 0 || match.is_over()) {
    copy_view(match.get_world());
  }
  const Tick segment_tick_count = count_segment_ticks(tick_rate_);
  if (tick % segment_tick_count == 0 || match.is_over()) {
    const BroadcastSegmentIndex index = get_segment_index(tick, tick_rate_);
    // The first view lists the spawns since the previous segment's last view.
    const Tick previous_view_tick = index * segment_tick_count / view_interval_ * view_interval_;
    open_batch_.end = {{index, match.is_over()},
                       tick,
                       std::exchange(events_, {}),
                       first_tick_ <= std::max<Tick>(previous_view_tick, 1)};
  }
  if (open_batch_.end || open_batch_.views.size() >= max_batch_view_count_) {
    finish_batch();
  }
}

void BroadcastPublisher::record_saved_tick(Tick saved_tick) {
  saved_tick_ = std::max(saved_tick_, saved_tick);
  while (!unsaved_segments_.empty() && unsaved_segments_.front().last_tick <= saved_tick_) {
    context_.messages.send_to_control_plane(
        SavedSegmentMessage{id_, std::move(unsaved_segments_.front().segment), delay_});
    unsaved_segments_.pop_front();
  }
}

void BroadcastPublisher::record_abort() {
  if (!std::exchange(is_aborted_, true)) {
    context_.messages.send_to_control_plane(AbortedBroadcastMessage{delay_});
  }
}

void BroadcastPublisher::copy_view(const World& world) {
  if (unused_worlds_.empty()) {
    open_batch_.views.push_back(world);
    return;
  }
  open_batch_.views.emplace_back(std::move(unused_worlds_.back())) = world;
  unused_worlds_.pop_back();
}

void BroadcastPublisher::copy_events(const EventLog& log) {
  for (; next_event_ < log.get_next_sequence(); ++next_event_) {
    if (const EventView event = log.get_event(next_event_);
        event.audience.kind == Audience::Kind::kAll) {
      events_.push_back(event.to_event());
    }
  }
}

void BroadcastPublisher::finish_batch() {
  queued_batches_.push_back(std::exchange(open_batch_, {}));
  start_encoding();
}

void BroadcastPublisher::start_encoding() {
  if (task_ || queued_batches_.empty()) {
    return;
  }
  task_ = context_.background.submit(
      BackgroundWork::kBroadcast,
      [encoder = encoder_, batch = std::move(queued_batches_.front())]() mutable {
        for (World& view : batch.views) {
          encoder->add_view(view);
        }
        if (batch.end) {
          batch.end->segment.bytes = std::make_shared<const Bytes>(
              encoder->finish_segment(std::exchange(batch.end->events, {})));
        }
        return std::move(batch);
      },
      std::bind_front(&BroadcastPublisher::handle_encoded_batch, shared_from_this()));
  queued_batches_.pop_front();
}

void BroadcastPublisher::handle_encoded_batch(Batch batch) {
  task_.reset();
  std::ranges::move(batch.views, std::back_inserter(unused_worlds_));
  if (batch.end && batch.end->is_complete) {
    unsaved_segments_.push_back(*std::move(batch.end));
    record_saved_tick(saved_tick_);
  }
  start_encoding();
}

}  // namespace tickwire
