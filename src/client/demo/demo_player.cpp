#include <algorithm>
#include <cmath>
#include <deque>

#include "client/demo/demo_format.h"
#include "client/demo/view_codec.h"
#include "common/error.h"

namespace tickwire {
namespace {

struct ChangeList final : ViewChanges {
  [[nodiscard]] std::span<const ViewChange> get_list() const override { return list; }
  std::vector<ViewChange> list;
};

}  // namespace

class DemoPlayer::Implementation {
 public:
  // The segments of `demo_index` point into `demo`.
  Implementation(Bytes demo, DemoIndex demo_index, ClientListener* listener)
      : index(std::move(demo_index)),
        from(index.layout),
        to(index.layout),
        header_(index.header.begin(), index.header.end()),
        listener_(listener),
        codec_(index.layout),
        reported_view_(index.layout) {
    index.header = header_;
    parts_.push_back({std::move(demo), index.segments.size(), index.events.size()});
  }

  Result<Tick> append(Bytes demo) {
    Result<DemoIndex> added = index_demo(demo);
    TICKWIRE_RETURN_IF_ERROR(added);
    if (!std::ranges::equal(added->header, header_)) {
      return Status(StatusCode::kInvalidArgument, "the demo has another schema or viewer");
    }
    if (added->info.first_tick <= index.info.last_tick ||
        (!added->events.empty() && !index.events.empty() &&
         added->events.front().tick < index.events.back().tick)) {
      return make_error(StatusCode::kInvalidArgument,
                        "the demo starts at tick {}, and overlaps the one that ends at tick {}",
                        added->info.first_tick, index.info.last_tick);
    }
    parts_.push_back({std::move(demo), added->segments.size(), added->events.size()});
    std::ranges::copy(added->segments, std::back_inserter(index.segments));
    std::ranges::move(added->events, std::back_inserter(index.events));
    index.info.last_tick = added->info.last_tick;
    index.info.damaged_byte_count += added->info.damaged_byte_count;
    return added->info.first_tick;
  }

  void discard_before(Tick tick) {
    while (parts_.front().segment_count <= segment_index_ &&
           index.segments[parts_.front().segment_count - 1].last_tick <
               std::min(tick, from.get_tick())) {
      const Part& part = parts_.front();
      index.segments.erase(
          index.segments.begin(),
          index.segments.begin() + static_cast<std::ptrdiff_t>(part.segment_count));
      index.events.erase(index.events.begin(),
                         index.events.begin() + static_cast<std::ptrdiff_t>(part.event_count));
      segment_index_ -= part.segment_count;
      next_event_index -= std::min(next_event_index, part.event_count);
      index.info.first_tick = index.segments.front().first_tick;
      parts_.pop_front();
    }
  }

  // Makes the first view of a segment both `from` and `to`.
  Status load_segment(std::size_t segment_index) {
    segment_index_ = segment_index;
    read_view_count_ = 0;
    TICKWIRE_RETURN_IF_ERROR(read_view());
    from = to = codec_.get_view();
    render_tick = static_cast<double>(from.get_tick());
    return {};
  }

  Status advance(double tick) {
    if (!has_reported_view_) {
      report_view(/*is_consecutive=*/false);
    }
    return play_to(std::max(tick, render_tick), /*reports_views=*/true);
  }

  Status seek(double tick) {
    const auto next_segment = std::ranges::upper_bound(index.segments, static_cast<Tick>(tick), {},
                                                       &DemoSegment::first_tick);
    Status status = load_segment(next_segment - index.segments.begin() - 1);
    if (status.is_ok()) {
      status = play_to(tick, /*reports_views=*/false);
    }
    next_event_index =
        std::ranges::lower_bound(index.events, static_cast<Tick>(std::ceil(render_tick)), {},
                                 &Event::tick) -
        index.events.begin();
    report_view(/*is_consecutive=*/false);
    return status;
  }

  DemoIndex index;
  World from;
  World to;  // Equal to `from` at the demo's end.
  double render_tick = 0;
  std::size_t next_event_index = 0;

 private:
  // The bytes of one call of `open` or `append`.
  struct Part {
    Bytes bytes;
    std::size_t segment_count = 0;
    std::size_t event_count = 0;
  };

  Status play_to(double tick, bool reports_views) {
    while (static_cast<double>(to.get_tick()) <= tick) {
      from = to;
      render_tick = static_cast<double>(from.get_tick());
      if (to.get_tick() == index.info.last_tick) {
        break;
      }
      TICKWIRE_RETURN_IF_ERROR(read_view());
      to = codec_.get_view();
      if (reports_views) {
        report_view(/*is_consecutive=*/true);
      }
    }
    render_tick = tick;
    return {};
  }

  // Reads the next view into `codec_`. After an error, only `load_segment` can succeed.
  Status read_view() {
    if (read_view_count_ == index.segments[segment_index_].view_count) {
      ++segment_index_;
      read_view_count_ = 0;
    }
    const DemoSegment& segment = index.segments[segment_index_];
    if (read_view_count_ == 0) {
      codec_.reset();
      reader_ = ByteReader(segment.views);
    }
    const Tick previous_tick = codec_.get_view().get_tick();
    const bool is_intact = codec_.read_view(reader_);
    const Tick tick = codec_.get_view().get_tick();
    const bool is_last = read_view_count_ + 1 == segment.view_count;
    if (!is_intact ||
        (read_view_count_ == 0 ? tick != segment.first_tick : tick <= previous_tick) ||
        (is_last ? tick != segment.last_tick : tick >= segment.last_tick)) {
      reader_.fail();
      return make_error(StatusCode::kDataLoss, "the demo has a malformed view in ticks {} to {}",
                        segment.first_tick, segment.last_tick);
    }
    ++read_view_count_;
    return {};
  }

  void report_view(bool is_consecutive) {
    has_reported_view_ = true;
    if (listener_ == nullptr) {
      return;
    }
    list_view_differences(
        reported_view_, to,
        [&](ObjectId id, bool is_arrival) {
          return is_consecutive && codec_.is_lifetime_change(id, is_arrival);
        },
        changes_.list);
    reported_view_ = to;
    listener_->handle_view(to, changes_);
  }

  Bytes header_;
  std::deque<Part> parts_;
  ClientListener* listener_;
  ViewCodec codec_;
  std::size_t segment_index_ = 0;
  std::size_t read_view_count_ = 0;  // In that segment.
  ByteReader reader_{{}};
  World reported_view_;
  bool has_reported_view_ = false;
  ChangeList changes_;
};

namespace {

Result<double> clamp_tick(const DemoInfo& info, double render_tick) {
  if (std::isnan(render_tick)) {
    return Status(StatusCode::kInvalidArgument, "render_tick is not a number");
  }
  return std::clamp(render_tick, static_cast<double>(info.first_tick),
                    static_cast<double>(info.last_tick));
}

}  // namespace

Result<DemoPlayer> DemoPlayer::open(Bytes demo, ClientListener* listener) {
  Result<DemoIndex> index = index_demo(demo);
  TICKWIRE_RETURN_IF_ERROR(index);
  auto implementation =
      std::make_unique<Implementation>(std::move(demo), *std::move(index), listener);
  TICKWIRE_RETURN_IF_ERROR(implementation->load_segment(0));
  return DemoPlayer(std::move(implementation));
}

DemoPlayer::DemoPlayer(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}
DemoPlayer::~DemoPlayer() = default;
DemoPlayer::DemoPlayer(DemoPlayer&&) noexcept = default;
DemoPlayer& DemoPlayer::operator=(DemoPlayer&&) noexcept = default;

Status DemoPlayer::advance(double render_tick) {
  const Result<double> tick = clamp_tick(get_info(), render_tick);
  return tick.is_ok() ? implementation_->advance(*tick) : tick.get_status();
}

Status DemoPlayer::seek(double render_tick) {
  const Result<double> tick = clamp_tick(get_info(), render_tick);
  return tick.is_ok() ? implementation_->seek(*tick) : tick.get_status();
}

Result<Tick> DemoPlayer::append(Bytes demo) { return implementation_->append(std::move(demo)); }

void DemoPlayer::discard_before(Tick tick) { implementation_->discard_before(tick); }

std::optional<Event> DemoPlayer::poll_event() {
  const std::vector<Event>& events = implementation_->index.events;
  std::size_t& event_index = implementation_->next_event_index;
  // The last events can be newer than the last view.
  if (event_index == events.size() ||
      static_cast<double>(std::min(events[event_index].tick, get_info().last_tick)) >
          get_render_tick()) {
    return std::nullopt;
  }
  return events[event_index++];
}

RenderFrame DemoPlayer::get_frame() const {
  const World& from = implementation_->from;
  const World& to = implementation_->to;
  if (from.get_tick() == to.get_tick()) {
    return {to, to, 0};
  }
  const double elapsed_ticks = get_render_tick() - static_cast<double>(from.get_tick());
  return {from, to,
          static_cast<float>(elapsed_ticks / static_cast<double>(to.get_tick() - from.get_tick()))};
}

double DemoPlayer::get_render_tick() const { return implementation_->render_tick; }

const DemoInfo& DemoPlayer::get_info() const { return implementation_->index.info; }

}  // namespace tickwire
