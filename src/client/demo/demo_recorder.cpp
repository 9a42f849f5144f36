#include "client/demo/demo_recorder.h"

#include "common/error.h"
#include "common/time.h"

namespace tickwire {
namespace {

constexpr Duration kMaxRecentDuration = 10min;

}  // namespace

void DemoRecorder::add_view(const SessionInfo& session, const World& view,
                            std::span<const ViewChange> changes) {
  if (!codec_) {
    codec_.emplace(view.share_layout());
    header_ = encode_demo_header(view.get_layout(), session);
    tick_rate_ = session.tick_rate;
    recorded_bytes_ = is_recording_ ? header_ : Bytes();
  }
  if (segment_.view_count == kMaxViewsPerDemoSegment) {
    finish_segment();
  }
  if (segment_.view_count++ == 0) {
    segment_.first_tick = view.get_tick();
    codec_->reset();
  }
  segment_.last_tick = view.get_tick();
  ByteWriter writer(segment_views_);
  codec_->write_view(writer, view, changes);
}

void DemoRecorder::add_event(const Event& event) {
  ByteWriter writer(segment_events_);
  write_demo_event(writer, event);
}

Status DemoRecorder::start_recording() {
  if (is_recording_) {
    return {StatusCode::kFailedPrecondition, "the client is already recording a demo"};
  }
  finish_segment();
  is_recording_ = true;
  recorded_bytes_ = header_;
  return {};
}

Bytes DemoRecorder::stop_recording() {
  finish_segment();
  is_recording_ = false;
  return take_recorded_bytes();
}

Status DemoRecorder::keep_recent_views(Duration duration) {
  if (duration < Duration() || duration > kMaxRecentDuration) {
    return make_error(StatusCode::kInvalidArgument, "duration ({} ms) must be from 0 to {} ms",
                      to_milliseconds(duration), to_milliseconds(kMaxRecentDuration));
  }
  recent_duration_ = duration;
  finish_segment();
  return {};
}

Result<Bytes> DemoRecorder::copy_recent_demo() {
  finish_segment();
  if (recent_segments_.empty()) {
    return Status(StatusCode::kFailedPrecondition,
                  "the client has had no view since a call of keep_recent_views");
  }
  Bytes demo = header_;
  for (const RecentSegment& segment : recent_segments_) {
    ByteWriter(demo).write_bytes(segment.bytes);
  }
  return demo;
}

void DemoRecorder::finish_segment() {
  if (codec_ && (segment_.view_count > 0 || !segment_events_.empty())) {
    Bytes bytes;
    ByteWriter writer(bytes);
    write_demo_segment(writer, {segment_.view_count, segment_.first_tick, segment_.last_tick,
                                segment_events_, segment_views_});
    if (is_recording_) {
      ByteWriter(recorded_bytes_).write_bytes(bytes);
    }
    recent_segments_.push_back({segment_.last_tick, std::move(bytes)});
    segment_.view_count = 0;
    segment_views_.clear();
    segment_events_.clear();
  }
  const auto recent_tick_count = static_cast<Tick>(recent_duration_ * tick_rate_ / 1s);
  std::erase_if(recent_segments_, [&](const RecentSegment& segment) {
    return recent_duration_ == Duration() ||
           segment.last_tick + recent_tick_count < segment_.last_tick;
  });
}

}  // namespace tickwire
