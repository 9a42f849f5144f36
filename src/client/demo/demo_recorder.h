// Turns views and events into the segments of a demo, for a file and for the recent past.
#pragma once

#include <deque>

#include "client/demo/demo_format.h"
#include "client/demo/view_codec.h"

namespace tickwire {

// The functions without a comment are those of Client.
class DemoRecorder {
 public:
  // False if nothing would keep a view or an event.
  [[nodiscard]] bool is_active() const { return is_recording_ || recent_duration_ > Duration(); }
  // These require `is_active`. All views have the same layout and `session`, and ascending ticks.
  void add_view(const SessionInfo& session, const World& view, std::span<const ViewChange> changes);
  void add_event(const Event& event);

  Status start_recording();
  [[nodiscard]] Bytes take_recorded_bytes() { return std::exchange(recorded_bytes_, {}); }
  [[nodiscard]] Bytes stop_recording();
  Status keep_recent_views(Duration duration);
  Result<Bytes> copy_recent_demo();

 private:
  struct RecentSegment {
    Tick last_tick = 0;
    Bytes bytes;
  };

  void finish_segment();

  // Set at the first view.
  std::optional<ViewCodec> codec_;
  Bytes header_;
  int tick_rate_ = 0;

  DemoSegment segment_;  // The unfinished one, without its spans.
  Bytes segment_views_;
  Bytes segment_events_;

  bool is_recording_ = false;
  Bytes recorded_bytes_;
  Duration recent_duration_{};
  std::deque<RecentSegment> recent_segments_;
};

}  // namespace tickwire
