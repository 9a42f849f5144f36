#include "scenario/report/report_page.h"

#include <fmt/core.h>

#include <cmath>
#include <functional>

#include "scenario/runner/run_schedule.h"

namespace tickwire {
namespace {

constexpr std::string_view kStyle = R"(
body { font: 15px/1.4 system-ui, sans-serif; color: #1c2430; max-width: 60rem; margin: 2rem auto;
       padding: 0 1rem; }
h2 { font-size: 1.1rem; margin: 1.8rem 0 0.2rem; }
svg { width: 100%; font-size: 12px; fill: #4a5568; }
table { border-collapse: collapse; }
th, td { padding: 0.2rem 0.8rem; text-align: right; border-bottom: 1px solid #e2e8f0; }
th:first-child { text-align: left; padding-left: 0; font-weight: normal; }
pre { white-space: pre-wrap; overflow-wrap: anywhere; background: #f4f6f9; padding: 0.8rem; }
.passed { color: #15713b; } .failed { color: #b3261e; }
.grid { stroke: #e2e8f0; } .warmup { fill: #f1f3f6; }
.fault { stroke: #b3261e; stroke-dasharray: 4 3; } .fault-label { fill: #b3261e; }
)";
constexpr std::array<std::string_view, 3> kSeriesColors{"#1f6fb2", "#c26a00", "#6b4fa3"};

// The plot area within an SVG of 960 x 250.
constexpr double kLeft = 56;
constexpr double kRight = 944;
constexpr double kTop = 20;
constexpr double kBottom = 220;
constexpr double kMaxPlottedValue = 1e12;

struct Series {
  std::string_view name;
  // Returns NaN if the bin has no samples.
  std::function<double(const TimelineBin&)> get_value;
};

std::string escape_html(std::string_view text) {
  std::string escaped;
  for (const char character : text) {
    if (std::string_view("&<>\"'").find(character) == std::string_view::npos) {
      escaped += character;
    } else {
      escaped += fmt::format("&#{};", static_cast<int>(character));
    }
  }
  return escaped;
}

// Returns 1, 2 or 5 times a power of ten, such that at most `step_count` steps cover `range`.
double choose_axis_step(double range, int step_count) {
  const double power = std::pow(10, std::floor(std::log10(range / step_count)));
  for (const double factor : {1, 2, 5}) {
    if (power * factor * step_count >= range) {
      return power * factor;
    }
  }
  return power * 10;
}

class Plot {
 public:
  Plot(const Scenario& scenario, const RunRecord& record, std::vector<Series> series)
      : scenario_(scenario), record_(record), series_(std::move(series)) {
    for (const Series& one : series_) {
      for (const TimelineBin& bin : record.players.timeline) {
        max_value_ = std::min(std::fmax(max_value_, one.get_value(bin)), kMaxPlottedValue);
      }
    }
    value_step_ = choose_axis_step(max_value_, 5);
    max_value_ = std::ceil(max_value_ / value_step_) * value_step_;
  }

  [[nodiscard]] std::string format_section(std::string_view title) const {
    std::string legend;
    std::string lines;
    for (std::size_t index = 0; index < series_.size(); ++index) {
      legend += fmt::format(R"(<span style="color:{}">&#9679; {}</span> )", kSeriesColors.at(index),
                            series_[index].name);
      lines += format_series(series_[index], kSeriesColors.at(index));
    }
    return fmt::format(
        "<h2>{0}</h2>\n{1}\n<svg viewBox=\"0 0 960 250\" role=\"img\" aria-label=\"{0}\">\n"
        "{2}{3}{4}</svg>\n",
        title, legend, format_axes(), format_faults(), lines);
  }

 private:
  [[nodiscard]] double get_run_seconds() const { return scenario_.warmup_s + scenario_.duration_s; }
  [[nodiscard]] double to_x(double time_s) const {
    return kLeft + (kRight - kLeft) * std::min(time_s / get_run_seconds(), 1.0);
  }
  [[nodiscard]] double to_y(double value) const {
    return kBottom - (kBottom - kTop) * std::max(value, 0.0) / max_value_;
  }

  [[nodiscard]] std::string format_axes() const {
    std::string svg =
        fmt::format(R"(<rect class="warmup" x="{}" y="{}" width="{:.1f}" height="{}"/>)", kLeft,
                    kTop, to_x(scenario_.warmup_s) - kLeft, kBottom - kTop);
    for (int step = 0; step <= std::lround(max_value_ / value_step_); ++step) {
      svg +=
          fmt::format(R"(<path class="grid" d="M{0} {1:.1f}H{2}"/>)"
                      R"(<text x="{0}" y="{1:.1f}" dx="-6" dy="4" text-anchor="end">{3:g}</text>)",
                      kLeft, to_y(step * value_step_), kRight, step * value_step_);
    }
    const double time_step = choose_axis_step(get_run_seconds(), 12);
    for (int step = 0; step * time_step <= get_run_seconds(); ++step) {
      svg += fmt::format(R"(<text x="{:.1f}" y="{}" dy="18" text-anchor="middle">{:g} s</text>)",
                         to_x(step * time_step), kBottom, step * time_step);
    }
    return svg + "\n";
  }

  // Faults that are too close for a label each share one, such as "3-5".
  [[nodiscard]] std::string format_faults() const {
    constexpr double kMinLabelDistance = 36;
    const std::vector<FaultMark>& faults = record_.director.faults;
    const auto get_x = [&](std::size_t index) { return to_x(to_seconds(faults[index].time)); };
    std::string svg;
    for (std::size_t first = 0, index = 0; index < faults.size(); ++index) {
      svg += fmt::format(R"(<path class="fault" d="M{:.1f} {}V{}"><title>{}</title></path>)",
                         get_x(index), kTop, kBottom, escape_html(faults[index].description));
      if (index + 1 == faults.size() || get_x(index + 1) - get_x(first) >= kMinLabelDistance) {
        svg += fmt::format(
            R"(<text class="fault-label" x="{:.1f}" y="{}" dy="-6" text-anchor="middle">{}{}</text>)",
            get_x(first), kTop, first + 1, first == index ? "" : fmt::format("-{}", index + 1));
        first = index + 1;
      }
    }
    return svg + "\n";
  }

  [[nodiscard]] std::string format_series(const Series& series, std::string_view color) const {
    const double step_s = to_seconds(get_timeline_step(scenario_));
    std::string path;
    std::string points;
    bool is_connected = false;
    for (std::size_t index = 0; index < record_.players.timeline.size(); ++index) {
      const double value = series.get_value(record_.players.timeline[index]);
      const char command = std::exchange(is_connected, !std::isnan(value)) ? 'L' : 'M';
      if (!is_connected) {
        continue;
      }
      const double start_s = static_cast<double>(index) * step_s;
      const double x = to_x(start_s + step_s / 2);
      path += fmt::format("{}{:.1f} {:.1f}", command, x, to_y(value));
      points += fmt::format(
          R"(<circle cx="{:.1f}" cy="{:.1f}" r="2.5"><title>{} from {:g} s: {:.1f}</title></circle>)",
          x, to_y(value), series.name, start_s, value);
    }
    return fmt::format(
        "<g fill=\"{0}\"><path fill=\"none\" stroke=\"{0}\" stroke-width=\"1.5\" "
        "d=\"{1}\"/>{2}</g>\n",
        color, path, points);
  }

  const Scenario& scenario_;
  const RunRecord& record_;
  std::vector<Series> series_;
  double max_value_ = 1;
  double value_step_ = 1;
};

Series make_lag_series(std::string_view name, double share) {
  return {name, [share](const TimelineBin& bin) {
            return bin.view_lag_ms.get_count() == 0 ? NAN : bin.view_lag_ms.get_percentile(share);
          }};
}

Series make_mean_series(std::string_view name, std::uint64_t TimelineBin::* sum, double scale) {
  return {name, [sum, scale](const TimelineBin& bin) {
            return bin.second_count == 0 ? NAN
                                         : static_cast<double>(bin.*sum) * scale /
                                               static_cast<double>(bin.second_count);
          }};
}

std::string format_plots(const Scenario& scenario, const RunRecord& record) {
  constexpr double kKilobitsPerByte = 0.008;
  const Plot lag(
      scenario, record,
      {make_lag_series("p50", 0.5), make_lag_series("p99", 0.99), make_lag_series("p99.9", 0.999)});
  const Plot bandwidth(
      scenario, record,
      {make_mean_series("downlink", &TimelineBin::downlink_byte_count, kKilobitsPerByte),
       make_mean_series("uplink", &TimelineBin::uplink_byte_count, kKilobitsPerByte)});
  const Plot rate(scenario, record, {make_mean_series("mean", &TimelineBin::snapshot_count, 1)});
  return "<p>The plots cover all clients, also those that the figures exclude after a fault. The "
         "warm-up is shaded, and the numbered lines are faults.</p>\n" +
         lag.format_section("View lag (ms)") +
         bandwidth.format_section("Mean bandwidth per client (kbit/s)") +
         rate.format_section("Snapshots per client and second");
}

std::string format_fault_list(std::span<const FaultMark> faults) {
  std::string items;
  for (const FaultMark& fault : faults) {
    items += fmt::format("<li>{:.2f} s, {}</li>\n", to_seconds(fault.time),
                         escape_html(fault.description));
  }
  return items.empty() ? items : fmt::format("<h2>Faults</h2>\n<ol>\n{}</ol>\n", items);
}

std::string format_distribution_table(const Report& report) {
  std::string rows;
  for (const auto& [key, distribution] : report.items()) {
    if (!distribution.contains("mean") || distribution["count"] == 0) {
      continue;
    }
    rows += fmt::format("<tr><th>{}</th><td>{}</td>", key, distribution["count"].dump());
    for (const char* column : {"min", "mean", "p50", "p99", "p999", "max"}) {
      rows += fmt::format("<td>{:.1f}</td>", distribution[column].get<double>());
    }
    rows += "</tr>\n";
  }
  return "<h2>Distributions</h2>\n<table>\n<tr><th></th><th>count</th><th>min</th><th>mean</th>"
         "<th>p50</th><th>p99</th><th>p99.9</th><th>max</th></tr>\n" +
         rows + "</table>\n";
}

}  // namespace

std::string format_report_page(const Scenario& scenario, const RunRecord& record,
                               const Report& report) {
  return fmt::format(
      "<!doctype html>\n<html lang=\"en\">\n<meta charset=\"utf-8\">\n"
      "<meta name=\"viewport\" content=\"width=device-width, initial-scale=1\">\n"
      "<title>Scenario {0}</title>\n<style>{1}</style>\n"
      "<h1>{0}: <span class=\"{2}\">{2}</span></h1>\n<pre>{3}</pre>\n{4}{5}{6}</html>\n",
      escape_html(scenario.name), kStyle, report["passed"].get<bool>() ? "passed" : "failed",
      escape_html(format_summary(report)), format_plots(scenario, record),
      format_fault_list(record.director.faults), format_distribution_table(report));
}

}  // namespace tickwire
