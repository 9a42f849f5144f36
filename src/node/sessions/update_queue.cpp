#include "node/sessions/update_queue.h"

#include <algorithm>

#include "match/game_exception.h"

namespace tickwire {
namespace {

// When replication stalls for longer, each new tick replaces the newest that is waiting.
constexpr std::size_t kMaxBatchCount = 12;
// Below this rate limit, dropping superseded snapshots can take a client below kMinSnapshotRate.
constexpr int kMinCoalescingRate = 30;

}  // namespace

UpdateQueue::UpdateQueue(const SessionContext& context, const SessionTable& table,
                         TickHistory& history, ByteSpan division)
    : context_(context), table_(table), history_(history), encoder_(history, division) {}

Result<std::size_t> UpdateQueue::encode_tick(TimePoint now) {
  TICKWIRE_RETURN_IF_ERROR(encoder_error_);
  if (history_.is_stepping()) {
    return std::size_t{0};  // A tick has failed, and has left a world that was never recorded.
  }
  batch_count_ = std::min(batch_count_ + 1, kMaxBatchCount);
  batches_.resize(std::max(batches_.size(), batch_count_));
  Batch& batch = batches_[batch_count_ - 1];
  const auto sessions = table_.get_sessions();
  batch.tick = context_.match.get_tick();
  batch.entries.resize(sessions.size());
  if (std::vector<Bytes>& buffers = context_.gateway.scratch.payload_buffers;
      batch.payloads.capacity() == 0 && !buffers.empty()) {
    batch.payloads = std::move(buffers.back());
    buffers.pop_back();
  }
  batch.payloads.clear();
  requests_.clear();
  for (std::size_t index = 0; index < sessions.size(); ++index) {
    prefetch_ahead(sessions, index, [&](std::size_t next) { sessions[next]->prefetch_for_plan(); });
    if (!sessions[index]) {
      batch.entries[index] = {};
      continue;
    }
    const auto player = static_cast<PlayerIndex>(index);
    // In place: a copy of the plan would load its fields with vectors, and wait for their stores.
    static_assert(std::is_trivially_destructible_v<Entry>);
    const Entry& entry =
        *new (&batch.entries[player]) Entry{context_.seats.get_seat(player).next_input_sequence - 1,
                                            sessions[player]->plan_tick(history_, now)};
    const Tick join_tick = sessions[player]->get_join_tick();
    if (const std::optional<SnapshotPlan>& snapshot = entry.plan.snapshot) {
      requests_.push_back({.viewer = player,
                           .baseline = snapshot->baseline,
                           .acknowledged = snapshot->acknowledged,
                           .redundancy = snapshot->redundancy,
                           .join_tick = join_tick});
    } else if (entry.plan.extends_stream) {
      requests_.push_back({.viewer = player, .has_payload = false, .join_tick = join_tick});
    }
  }
  encoder_error_ = catch_game_exception([&] {
    encode_batch(batch);
    return Status();
  });
  if (!encoder_error_.is_ok()) {
    --batch_count_;
    return encoder_error_;
  }
  return requests_.size();
}

void UpdateQueue::encode_batch(Batch& batch) {
  encoder_.encode(requests_, batch.payloads);
  for (const SnapshotRequest& request : requests_) {
    batch.entries[request.viewer].offset = request.offset;
    batch.entries[request.viewer].size = request.size;
  }
}

const UpdateQueue::Batch* UpdateQueue::select_batch(std::size_t player, Tick join_tick,
                                                    std::size_t batch_count) const {
  const Batch* selected = nullptr;
  for (const Batch& batch : std::span(batches_).first(batch_count)) {
    if (batch.tick >= join_tick && (selected == nullptr || batch.entries[player].plan.snapshot ||
                                    !selected->entries[player].plan.snapshot)) {
      selected = &batch;
    }
  }
  return selected;
}

bool UpdateQueue::release_ticks(TimePoint now) {
  std::size_t count = 0;
  while (count < batch_count_ && batches_[count].tick <= context_.replicated_tick) {
    ++count;
  }
  if (count == 0) {
    return false;
  }
  // Of several ticks that are released together, only the newest is sent. At the lowest tick rate
  // that would take the snapshot rate below its minimum, so a few before it are sent too.
  while (count > 1 && context_.tick_rate <= kMinSnapshotRate) {
    const std::size_t remaining_count = std::min(count, kMaxLateSnapshotCount) - 1;
    send_batches(count - remaining_count, now);
    count = remaining_count;
  }
  send_batches(count, now);
  return true;
}

// SendPolicy counts every encoded snapshot as sent. At a low rate limit it has no surplus, so all
// recent ones are sent. Otherwise only those are that keep the minimum rate, and only if they
// cannot delay the newest by much.
void UpdateQueue::send_superseded_snapshots(Session& session, std::size_t player,
                                            const Batch& selected, Tick newest_tick,
                                            TimePoint now) const {
  if (context_.tick_rate <= kMinSnapshotRate) {
    return;  // See release_ticks.
  }
  const auto tick_rate = static_cast<Tick>(context_.tick_rate);
  const Tick max_age = kMaxLateSnapshotCount * tick_rate / kMinSnapshotRate;
  const Batch* previous = nullptr;  // The last batch with a snapshot that may be sent.
  for (const Batch* batch = batches_.data(); batch <= &selected; ++batch) {
    if (batch->tick < session.get_join_tick() ||
        (!batch->entries[player].plan.snapshot && batch != &selected)) {
      continue;
    }
    if (previous != nullptr &&
        (context_.snapshot_rate_limit < kMinCoalescingRate ||
         (batch->tick - session.get_snapshot_tick() > tick_rate / kMinSnapshotRate &&
          session.can_send_at_once(previous->entries[player].size, now)))) {
      session.send_update(previous->get_update(player), now);
    }
    previous = batch->tick + max_age > newest_tick ? batch : nullptr;
  }
}

void UpdateQueue::send_batches(std::size_t count, TimePoint now) {
  const auto sessions = table_.get_sessions();
  const Batch& newest = batches_[count - 1];
  prefetch_elements(newest.entries);
  for (std::size_t player = 0; player < sessions.size(); ++player) {
    prefetch_ahead(sessions, player, [&](std::size_t next) {
      if (next < newest.entries.size() && newest.entries[next].plan.snapshot) {
        sessions[next]->prefetch_for_send();
        const ByteSpan snapshot = newest.get_snapshot(next);
        prefetch_bytes(snapshot.data(), std::min(snapshot.size(), kMaxDatagramBytes));
      }
    });
    Session* const session = sessions[player].get();
    const Batch* const selected =
        session != nullptr ? select_batch(player, session->get_join_tick(), count) : nullptr;
    if (selected == nullptr) {
      continue;
    }
    if (count > 1) {
      send_superseded_snapshots(*session, player, *selected, newest.tick, now);
    }
    session->send_update(selected->get_update(player), now);
  }
  const auto waiting = std::span(batches_).first(batch_count_);
  for (Batch& batch : waiting.first(count)) {
    std::vector<Bytes>& buffers = context_.gateway.scratch.payload_buffers;
    if (Bytes buffer = std::exchange(batch.payloads, {}); buffers.size() < kMaxBatchCount) {
      buffers.push_back(std::move(buffer));
    }
  }
  std::ranges::rotate(waiting, waiting.begin() + static_cast<std::ptrdiff_t>(count));
  batch_count_ -= count;
}

}  // namespace tickwire
