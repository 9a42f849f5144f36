#include "arena/viewer/net_graph.h"

#include <fmt/core.h>

#include <algorithm>

#include "arena/viewer/hud.h"

namespace arena {
namespace {

constexpr double kPlotSeconds = 5;
constexpr double kPlotMaxMilliseconds = 300;
constexpr float kPlotHeight = 66;
constexpr float kWidth = 300;
constexpr Color kCorrectionColor{250, 204, 21, 255};

double to_milliseconds(tickwire::Duration duration) {
  return std::chrono::duration<double, std::milli>(duration).count();
}

}  // namespace

void NetGraph::add_sample(const tickwire::ClientStats& stats, double time) {
  samples_.push_back({time, stats});
  while (samples_.front().time < time - kPlotSeconds) {
    samples_.pop_front();
  }
}

void NetGraph::draw(Canvas& canvas) const {
  if (samples_.size() < 2) {
    return;
  }
  const Sample& last = samples_.back();
  const Sample& first = *std::ranges::lower_bound(samples_.begin(), samples_.end() - 2,
                                                  last.time - 1, {}, &Sample::time);
  const auto get_rate = [&](std::uint64_t before, std::uint64_t after) {
    return static_cast<double>(after - before) / (last.time - first.time);
  };
  const tickwire::ConnectionStats& connection = last.stats.connection;
  const std::array<std::pair<std::string_view, std::string>, 7> lines{{
      {"view age", fmt::format("{:.0f} ms", to_milliseconds(last.stats.view_age))},
      {"round trip", fmt::format("{:.0f} ms", to_milliseconds(connection.round_trip_time))},
      {"loss", fmt::format("{:.1f} %", 100 * connection.downlink_loss)},
      {"snapshots",
       fmt::format("{:.0f} /s{}", get_rate(first.stats.view_count, last.stats.view_count),
                   connection.is_link_too_slow ? ", link too slow" : "")},
      {"downlink", fmt::format("{:.0f} kbit/s", get_rate(first.stats.connection.received_byte_count,
                                                         connection.received_byte_count) /
                                                    125)},
      {"corrections", fmt::format("{}", last.stats.correction_count)},
      {"primary",
       fmt::format("{}, term {}", to_string(connection.primary_address), connection.term)},
  }};
  const Point size = canvas.get_size();
  const float height = kPlotHeight + lines.size() * kLineHeight + 3 * kPadding;
  const Rectangle panel{size.x - kMargin - kWidth,
                        size.y - kMargin - kLineHeight - kPadding - height, kWidth, height};
  canvas.fill_rectangle(panel, kPanelColor);
  draw_plot(canvas, {panel.x + kPadding, panel.y + kPadding, kWidth - 2 * kPadding, kPlotHeight});
  float y = panel.y + kPlotHeight + 2 * kPadding;
  for (const auto& [label, value] : lines) {
    canvas.draw_text({panel.x + kPadding, y}, label, kDimTextColor);
    canvas.draw_text({panel.x + kWidth - kPadding, y}, value, kTextColor, TextAlignment::kRight);
    y += kLineHeight;
  }
}

// A vertical line marks a change of the primary, and a dot a correction.
void NetGraph::draw_plot(Canvas& canvas, const Rectangle& area) const {
  const float bottom = area.y + area.h;
  const auto get_y = [&](double milliseconds) {
    return static_cast<float>(bottom -
                              area.h * std::clamp(milliseconds / kPlotMaxMilliseconds, 0.0, 1.0));
  };
  for (const int milliseconds : {0, 100, 200, 300}) {
    canvas.fill_rectangle({area.x, get_y(milliseconds), area.w, 1},
                          fade_color(kDimTextColor, 0.25));
  }
  canvas.draw_text({area.x, area.y + 1}, "300 ms", fade_color(kDimTextColor, 0.7));
  std::vector<Point> points;
  const Sample* previous = &samples_.front();
  for (const Sample& sample : samples_) {
    const auto x = static_cast<float>(
        area.x + area.w * (1 - (samples_.back().time - sample.time) / kPlotSeconds));
    points.push_back({x, get_y(to_milliseconds(sample.stats.view_age))});
    if (sample.stats.primary_change_count != previous->stats.primary_change_count) {
      canvas.fill_rectangle({x, area.y, 1, area.h}, kWarningColor);
    }
    if (sample.stats.correction_count != previous->stats.correction_count) {
      canvas.fill_circle({x, bottom - 3}, 2.5F, kCorrectionColor);
    }
    previous = &sample;
  }
  canvas.draw_lines(points, kAccentColor);
}

}  // namespace arena
