// The body of a run record, past its checksum, and the report and page that are built from it.
#include "scenario/report/report_page.h"
#include "scenario/runner/run_directory.h"

namespace tickwire {
namespace {

Bytes serialize_valid_file() {
  RunFile file{.record = {.servers = ServerStatistics{}}, .check_result = CheckResult{}};
  file.record.director.faults = {{1s, "kill: node-0"}};
  file.record.director.matches_aborted = {{"lost", 1}};
  file.record.players.by_link["default"].view_lag_ms.record(0.002);
  file.record.players.timeline.emplace_back().view_lag_ms.record(0.002);
  file.record.players.matches["match-0"].client_timings.emplace_back();
  return serialize(file);
}

// Each three bytes of `input` overwrite one byte of a valid body.
void fuzz_run_record(std::span<const std::uint8_t> input) {
  std::ignore = decode_run_file(std::as_bytes(input));
  Bytes body = serialize_valid_file();
  for (; input.size() >= 3; input = input.subspan(3)) {
    body[(input[0] * 256U + input[1]) % body.size()] = std::byte{input[2]};
  }
  RunFile file;
  if (!deserialize(body, file)) {
    return;
  }
  const Result<RunFile> decoded = decode_run_file(encode_run_file(file));
  if (decoded.is_ok()) {
    const Report report = build_report({}, RunMode::kReal, decoded->record,
                                       decoded->check_result.value_or(CheckResult{}));
    check(!format_report_page({}, decoded->record, report).empty(), "the page is empty");
  }
}

}  // namespace
}  // namespace tickwire

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  tickwire::fuzz_run_record({data, size});
  return 0;
}
