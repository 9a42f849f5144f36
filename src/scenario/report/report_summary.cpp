#include <fmt/core.h>

#include "scenario/report/report.h"

namespace tickwire {
namespace {

// A message may quote a file or a server, and must not send escape sequences to the terminal.
std::string replace_control_characters(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char character) { return character < ' ' || character == 0x7f; }, '?');
  return text;
}

std::string format_line(std::string_view label, std::string_view text) {
  return fmt::format("  {:<16}{}\n", label, text);
}

std::string format_distribution(std::string_view label, const Report& distribution) {
  if (distribution["count"] == 0) {
    return {};
  }
  const auto get = [&](const char* key) { return distribution[key].get<double>(); };
  return format_line(label, fmt::format("p50 {:.1f}, p99 {:.1f}, p99.9 {:.1f}, max {:.1f} ms",
                                        get("p50"), get("p99"), get("p999"), get("max")));
}

std::string format_checks(const Report& report) {
  std::uint64_t violation_count = 0;
  for (const Report& count : report["violations"]) {
    violation_count += count.get<std::uint64_t>();
  }
  const Report& checked = report["checked"];
  if (checked["inputs"] == 0 && checked["snapshots"] == 0 && violation_count == 0) {
    return format_line("checked", "nothing was compared with a journal");
  }
  const auto unchecked_count = report["unchecked"]["snapshots"].get<std::uint64_t>();
  const std::string total =
      unchecked_count == 0
          ? ""
          : fmt::format(" of {}", checked["snapshots"].get<std::uint64_t>() + unchecked_count);
  return format_line("checked", fmt::format("{} inputs, {} events, {}{} snapshots: {} violations",
                                            checked["inputs"].dump(), checked["events"].dump(),
                                            checked["snapshots"].dump(), total, violation_count));
}

std::string format_counts(const Report& report) {
  std::string text;
  for (const char* key : {"primary_change_count", "schedule_reset_count", "matches_refused",
                          "joins_refused", "matches_aborted", "clients_disconnected"}) {
    if (report[key] != 0) {
      text += fmt::format("{}{} {}", text.empty() ? "" : ", ", key, report[key].dump());
    }
  }
  return text.empty() ? text : format_line("counts", text);
}

std::string format_load(const Report& report) {
  std::string text;
  if (report["snapshot_rate_hz"]["count"] != 0) {
    text = format_line("per player",
                       fmt::format("{:.0f} kbit/s down, {:.0f} kbit/s up, {:.1f} snapshots/s",
                                   report["downlink_kbit_s"]["mean"].get<double>(),
                                   report["uplink_kbit_s"]["mean"].get<double>(),
                                   report["snapshot_rate_hz"]["mean"].get<double>()));
  }
  if (report.contains("server_cpu_us_per_match_tick")) {
    text += format_line("per match", fmt::format("{:.0f} us of server CPU per tick, {:.1f} MiB",
                                                 report.value("server_cpu_us_per_match_tick", 0.0),
                                                 report.value("server_rss_mib_per_match", 0.0)));
  }
  return text;
}

// Bots that run late add their delay to the players' links.
std::string format_bot_warning(const Report& report) {
  constexpr double kWarningDelayMs = 5;
  const double delay_ms = report.value("/bot_send_delay_ms/p99"_json_pointer, 0.0);
  if (delay_ms <= kWarningDelayMs) {
    return {};
  }
  return format_line("warning", fmt::format("the bots were short of CPU, and sent up to {:.0f} ms "
                                            "late (p99)",
                                            delay_ms));
}

}  // namespace

std::string format_summary(const Report& report) {
  std::string text = fmt::format(
      "{} (seed {}, {}): {}\n", replace_control_characters(report["name"]), report["seed"].dump(),
      report["mode"].get<std::string>(), report["passed"].get<bool>() ? "PASSED" : "FAILED");
  text += format_distribution("view lag", report["view_lag_ms"]);
  text += format_distribution("ideal sender", report["view_lag_floor_ms"]);
  text += format_distribution("event lag", report["event_lag_ms"]);
  text += format_distribution("input lag", report["input_lag_ms"]);
  text += format_distribution("failover gap", report["failover_gap_ms"]);
  if (report["takeover_gap_ms"]["count"] != 0 && report["handover_gap_ms"]["count"] != 0) {
    text += format_distribution("  takeovers", report["takeover_gap_ms"]);
    text += format_distribution("  handovers", report["handover_gap_ms"]);
  }
  text += format_load(report) + format_counts(report) + format_checks(report);
  text += format_bot_warning(report);
  for (const Report& failure : report["failures"]) {
    text += format_line("FAILURE", replace_control_characters(failure));
  }
  return text;
}

}  // namespace tickwire
