// The scenario reader, its overrides, the trace parser and the link that a valid file describes.
#include <fmt/core.h>
#include <fuzzer/FuzzedDataProvider.h>

#include "common/time.h"
#include "scenario/scenario.h"

namespace tickwire {
namespace {

constexpr const char* kHeaders[] = {"[cluster]", "[match]",   "[world]",  "[players]",
                                    "[[link]]",  "[[fault]]", "[expect]", "[simulation]"};
constexpr const char* kKeys[] = {"name",
                                 "seed",
                                 "duration_s",
                                 "node_count",
                                 "store_member_count",
                                 "pin_cores",
                                 "count",
                                 "relevance",
                                 "size_m",
                                 "frame_rate",
                                 "share",
                                 "rtt_ms",
                                 "loss_model",
                                 "loss_percent",
                                 "mtu",
                                 "queue_ms",
                                 "burst_packets",
                                 "outage_max_ms",
                                 "downlink_kbit_s",
                                 "action",
                                 "target",
                                 "on",
                                 "repeat_every_s",
                                 "a.b.max",
                                 "link.0.mtu",
                                 "fault.count",
                                 "expect.a.min",
                                 "match.count"};
constexpr const char* kValues[] = {
    "0",      "1",           "3",        "100",  "99.9",        "-1",         "1e300",
    "1e-300", "nan",         "inf",      "true", "[1, 2]",      "[]",         "'gilbert'",
    "'all'",  "'store_all'", "'rebind'", "{}",   "{ min = 1 }", "['standby']"};

std::string draw_assignment(FuzzedDataProvider& input) {
  const std::string value =
      input.ConsumeBool() ? input.PickValueInArray(kValues) : input.ConsumeRandomLengthString(40);
  return fmt::format("{}={}", input.PickValueInArray(kKeys), value);
}

void exercise_link(LinkOptions options, std::string_view trace_text) {
  if (const auto trace = parse_link_trace(trace_text); trace.is_ok()) {
    options.loss_model = LossModel::kTrace;
    options.trace = *trace;
  }
  LinkModel link(options, 1, TimePoint(1h));
  for (TimePoint now(1h); now < TimePoint(1h + 1s); now += 100ms) {
    link.push_downlink({}, Bytes(500), now);
    check(link.probe_ideal_downlink(now).value_or(now) >= now, "a datagram arrived before it left");
  }
}

void fuzz_scenario(FuzzedDataProvider& input) {
  const std::vector<ParameterSpec> specs{
      {.name = "size_m", .default_value = 256.0},
      {.name = "relevance", .default_value = std::string("all"), .choices = {"nearby", "all"}}};
  const std::string trace_text = input.ConsumeRandomLengthString(40);
  std::string text;
  std::vector<std::string> overrides;
  while (input.remaining_bytes() > 0) {
    switch (input.ConsumeIntegralInRange(0, 3)) {
      case 0:
        text += fmt::format("{}\n", input.PickValueInArray(kHeaders));
        break;
      case 1:
        text += draw_assignment(input) + "\n";
        break;
      case 2:
        overrides.push_back(draw_assignment(input));
        break;
      default:
        text += input.ConsumeRandomLengthString(200);
    }
  }
  // The fuzzer must open no file that its input names.
  if (text.find("trace") != std::string::npos) {
    return;
  }
  const Result<Scenario> scenario = parse_scenario(text, "fuzz.toml", specs, overrides);
  if (!scenario.is_ok()) {
    check(scenario.get_status().get_code() == StatusCode::kInvalidArgument, "not bad input");
    return;
  }
  check(parse_scenario(format_scenario(*scenario), "fuzz.toml", specs).is_ok(),
        "a written scenario cannot be read");
  exercise_link(scenario->links.front().options, trace_text);
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::fuzz_scenario(input);
  return 0;
}
