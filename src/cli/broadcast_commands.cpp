// `broadcast record`.
#include <fstream>
#include <thread>

#include "cli/commands.h"
#include "client/demo/broadcast_cursor.h"
#include "common/error.h"
#include "runtime/http/http_client.h"
#include "runtime/system/system.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kPollInterval = 50ms;

struct RecordArguments {
  std::string url;
  std::string output_file;
  std::optional<BroadcastSegmentIndex> first_index;
  int timeout_s = 60;
  std::string ca_file;
};

bool is_broadcast_status(int status_code) {
  return status_code == kSegmentFoundStatus || status_code == kSegmentPendingStatus ||
         status_code == kSegmentExpiredStatus || status_code == kBroadcastEndedStatus;
}

Status record_broadcast(const RecordArguments& arguments) {
  if (!arguments.url.starts_with("http://") && !arguments.url.starts_with("https://")) {
    return {StatusCode::kInvalidArgument, "url must start with http:// or https://"};
  }
  const std::string url = arguments.url + (arguments.url.ends_with('/') ? "" : "/");
  std::ofstream file(arguments.output_file, std::ios::binary);
  HttpClient http({.ca_file = arguments.ca_file});
  BroadcastCursor cursor(arguments.first_index);
  std::size_t segment_count = 0;
  TimePoint answer_time = read_monotonic_clock();
  while (file && !cursor.has_ended()) {
    const std::optional<std::string> name = cursor.poll_request(read_monotonic_clock());
    if (!name) {
      std::this_thread::sleep_for(kPollInterval);
      continue;
    }
    const HttpReply reply = http.call({.url = url + *name, .timeout = kRequestTimeout});
    const TimePoint now = read_monotonic_clock();
    const int status_code = reply.transport_status.is_ok() ? reply.status_code : 0;
    const auto segment = cursor.handle_response(status_code, to_byte_span(reply.body), now);
    TICKWIRE_RETURN_IF_ERROR(segment);
    if (is_broadcast_status(status_code)) {
      answer_time = now;
    } else if (now - answer_time >= std::chrono::seconds(arguments.timeout_s)) {
      return make_error(StatusCode::kUnavailable, "the broadcast has failed for {} s: {}",
                        arguments.timeout_s,
                        status_code == 0 ? reply.transport_status.get_message()
                                         : fmt::format("HTTP status {}", status_code));
    }
    if (const std::optional<ReceivedSegment>& received = *segment) {
      if (received->follows_gap) {
        fmt::print(stderr, "warning: the segments before {} have expired\n", received->index);
      }
      file << std::string_view(reply.body).substr(segment_count++ == 0 ? 0 : received->header_size)
           << std::flush;
    }
  }
  if (!file) {
    return make_system_error("cannot write " + quote_text(arguments.output_file));
  }
  if (segment_count == 0) {
    return {StatusCode::kNotFound, "the broadcast is over, and has no such segment"};
  }
  fmt::print("recorded {} segments\n", segment_count);
  return {};
}

}  // namespace

void add_broadcast_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<RecordArguments>();
  CLI::App& command = command_line.add_command(
      command_line.get_group("broadcast", "Follow the broadcast of a match"), "record",
      "Write a broadcast to a demo file, until it ends",
      [arguments] { return report_status(record_broadcast(*arguments)); });
  command
      .add_option("url", arguments->url,
                  "The URL of a node or a cache, with the path from `match broadcast`")
      ->required();
  command.add_option("file", arguments->output_file, "The demo to write")->required();
  command
      .add_option("--first-segment", arguments->first_index,
                  "Start here if it has not expired (default: the newest)")
      ->check(CLI::NonNegativeNumber.description(""));
  command.add_option("--timeout-s", arguments->timeout_s, "Give up after failures for this long")
      ->check(CLI::NonNegativeNumber.description(""));
  command.add_option("--ca-file", arguments->ca_file, "PEM certificates that verify an https URL");
}

}  // namespace tickwire
