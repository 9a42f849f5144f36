#include "client/view/replicated_state.h"

#include <algorithm>

#include "transport/input_block.h"
#include "world/bit_set.h"

namespace tickwire {
namespace {

class DecoderChanges final : public ViewChanges {
 public:
  explicit DecoderChanges(const SnapshotDecoder& decoder) : decoder_(decoder) {}
  [[nodiscard]] std::span<const ViewChange> get_list() const override {
    const World& view = *decoder_.get_newest_view();
    if (view.get_layout().pages.empty()) {
      return decoder_.get_changes();
    }
    if (!changes_without_pages_) {
      std::ranges::copy_if(decoder_.get_changes(),
                           std::back_inserter(changes_without_pages_.emplace()),
                           [&](const ViewChange& change) {
                             return !view.get_schema().get_type(view.get_type(change.id)).parent;
                           });
    }
    return *changes_without_pages_;
  }

 private:
  const SnapshotDecoder& decoder_;
  mutable std::optional<std::vector<ViewChange>> changes_without_pages_;
};

// Enough for the baselines that are in flight at any supported round trip.
constexpr std::size_t kMinViewCount = 24;

// The decoder never evicts the newest third of its views, which must cover the drawn time.
std::size_t compute_min_view_count(const ClientOptions& options, int tick_rate) {
  const auto delay_ticks =
      static_cast<std::size_t>(options.max_interpolation_delay * tick_rate / 1s);
  return std::clamp<std::size_t>(3 * (delay_ticks + 2), kMinViewCount, UINT8_MAX - 1);
}

void list_entered_objects(const World& from, const World& to, std::vector<std::uint16_t>& indices) {
  indices.clear();
  const TypeRange* range = to.get_layout().ranges.data();
  for (const TypeInfo& type : to.get_schema().get_types()) {
    const ConstMaskSpan from_blocks = get_blocks(from.get_alive_mask().get_words(), *range);
    const ConstMaskSpan to_blocks = get_blocks(to.get_alive_mask().get_words(), *range);
    for (std::size_t block = 0; type.options.rewindable && block < to_blocks.size(); ++block) {
      for_each_bit(
          to_blocks[block] & ~from_blocks[block], range->first_index + 64 * block,
          [&](std::size_t index) { indices.push_back(static_cast<std::uint16_t>(index)); });
    }
    ++range;
  }
}

}  // namespace

ReplicatedState::ReplicatedState(const ClientOptions& options, const SessionInfo& session,
                                 std::shared_ptr<DecoderWorkspace> workspace)
    : options_(options),
      session_(session),
      decoder_(std::move(workspace), session.player,
               compute_min_view_count(options, session.tick_rate)),
      interpolator_(options.interpolation_coverage,
                    to_seconds(options.max_interpolation_delay) * session.tick_rate) {}

StatusCode ReplicatedState::apply_snapshot(const ReceivedSnapshot& snapshot, double arriving_tick,
                                           TimePoint now) {
  if (predictor_ && !decoder_.is_view_frozen()) {
    predictor_->prefetch_for_reconciliation();
  }
  if (const Status status = decoder_.decode(snapshot.tick, snapshot.baseline_tick, snapshot.payload,
                                            snapshot.is_chained);
      !status.is_ok()) {
    // A new primary starts from the last acknowledgement that it has learned as a standby.
    const bool is_outdated = status.get_code() == StatusCode::kNotFound &&
                             snapshot.term != view_term_ &&
                             snapshot.baseline_tick < decoder_.get_oldest_baseline();
    counters_.undecodable_snapshot_count +=
        status.get_code() == StatusCode::kUnavailable || is_outdated ? 0 : 1;
    return status.get_code();
  }
  view_term_ = snapshot.term;
  ++counters_.view_count;
  interpolator_.record_view(snapshot.tick, arriving_tick);
  const World& view = *decoder_.get_newest_view();
  if (predictor_ && decoder_.is_view_frozen()) {
    predictor_->accept_prediction(snapshot.tick, snapshot.last_applied_input);
  } else if (predictor_) {
    counters_.correction_count +=
        predictor_->reconcile(view, snapshot.last_applied_input, now) ? 1 : 0;
  } else if (options_.predict_input && !session_.is_spectator) {
    predictor_.emplace(options_, session_, view, now);
  }
  return StatusCode::kOk;
}

void ReplicatedState::report_view(ClientListener& listener) const {
  listener.handle_view(*decoder_.get_newest_view(), DecoderChanges(decoder_));
  if (predictor_) {
    predictor_->report_spawns(listener);
  }
}

void ReplicatedState::prefetch() const {
  interpolator_.prefetch();
  if (predictor_) {
    predictor_->prefetch_for_input();
  }
  decoder_.prefetch();
}

ClientStats ReplicatedState::get_stats() const {
  ClientStats stats = counters_;
  stats.interpolation_delay = from_seconds(interpolator_.get_delay_ticks() / session_.tick_rate);
  stats.model_byte_count = decoder_.get_model_byte_count();
  stats.frame_count = interpolator_.get_frame_count();
  stats.starved_frame_count = interpolator_.get_starved_frame_count();
  return stats;
}

void ReplicatedState::predict_input(InputSequence sequence, const Input& input,
                                    TimePoint input_time) {
  ++counters_.submitted_input_count;
  if (predictor_ && predictor_->add_input(sequence, input, get_view_time(), input_time)) {
    ++counters_.predicted_input_count;
  }
}

RenderTime ReplicatedState::advance_render_time(double arriving_tick, TimePoint now) {
  const RenderTime time = interpolator_.select_frame(
      decoder_.get_ticks(), arriving_tick, to_seconds(now.time_since_epoch()) * session_.tick_rate);
  drawn_time_ = time.get_view_time();
  entered_indices_.clear();
  return time;
}

RenderFrame ReplicatedState::make_render_frame(RenderTime time) {
  list_entered_objects(decoder_.get_view(time.from_tick), decoder_.get_view(time.to_tick),
                       entered_indices_);
  // An input cannot list that many, as after a teleport into a crowd. So nothing is blended.
  if (entered_indices_.size() > kMaxEnteredObjectCount) {
    entered_indices_.clear();
    time = {time.to_tick, time.to_tick, 0};
    drawn_time_ = time.get_view_time();
  }
  return {decoder_.get_view(time.from_tick), decoder_.get_view(time.to_tick), time.fraction};
}

ViewTime ReplicatedState::get_view_time() const {
  const Tick newest_tick = decoder_.get_ticks().back();
  return drawn_time_.value_or(ViewTime{newest_tick, newest_tick, 0});
}

const World& ReplicatedState::get_predicted_world() const {
  return predictor_ ? predictor_->get_world() : *decoder_.get_newest_view();
}

double ReplicatedState::get_smoothing_offset(ObjectId id, Column column, TimePoint now) const {
  return predictor_ ? predictor_->get_smoother().get_offset(id, column, now) : 0;
}

}  // namespace tickwire
