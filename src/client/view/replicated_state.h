// What a client knows of the world once it is admitted: views, prediction and interpolation.
#pragma once

#include <optional>

#include "client/connection.h"
#include "client/view/interpolator.h"
#include "client/view/predictor.h"
#include "snapshot/decoder/decoder.h"

namespace tickwire {

class ReplicatedState {
 public:
  // `options` must outlive this object.
  ReplicatedState(const ClientOptions& options, const SessionInfo& session,
                  std::shared_ptr<DecoderWorkspace> workspace);

  // Decodes `snapshot` and reconciles the prediction. Returns the decoder's status; an error
  // changes no view.
  StatusCode apply_snapshot(const ReceivedSnapshot& snapshot, double arriving_tick, TimePoint now);
  // Tells `listener` what the last successful `apply_snapshot` changed.
  void report_view(ClientListener& listener) const;

  // Prefetches the state that every frame uses.
  void prefetch() const;

  [[nodiscard]] const SessionInfo& get_session() const { return session_; }
  [[nodiscard]] const SnapshotDecoder& get_decoder() const { return decoder_; }
  [[nodiscard]] double get_render_tick() const { return interpolator_.get_render_tick(); }
  // Returns the statistics of views, prediction and interpolation.
  [[nodiscard]] ClientStats get_stats() const;

  // The remaining functions require a view.
  void freeze_view() { decoder_.freeze_view(); }
  void predict_input(InputSequence sequence, const Input& input, TimePoint input_time);
  [[nodiscard]] RenderTime advance_render_time(double arriving_tick, TimePoint now);
  // Requires that `time` is the last result of `advance_render_time`.
  [[nodiscard]] RenderFrame make_render_frame(RenderTime time);
  // Returns the time of the last frame, or of the newest view if there was no frame.
  [[nodiscard]] ViewTime get_view_time() const;
  // Returns InputEntry::entered_indices for that time.
  [[nodiscard]] const std::vector<std::uint16_t>& get_entered_indices() const {
    return entered_indices_;
  }
  [[nodiscard]] const World& get_predicted_world() const;
  [[nodiscard]] double get_smoothing_offset(ObjectId id, Column column, TimePoint now) const;

 private:
  const ClientOptions& options_;
  SessionInfo session_;
  SnapshotDecoder decoder_;
  Term view_term_ = 0;  // Of the newest view.
  Interpolator interpolator_;
  std::optional<InputPredictor> predictor_;
  std::optional<ViewTime> drawn_time_;
  std::vector<std::uint16_t> entered_indices_;
  ClientStats counters_;
};

}  // namespace tickwire
