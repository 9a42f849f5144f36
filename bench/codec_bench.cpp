// Measures the snapshot codec on a trace or on the arena game. docs/snapshots.md has the results.
#include <fmt/format.h>
#include <hwy/targets.h>

#include <regex>

#include "arena/game.h"
#include "cli/parameter_option.h"
#include "codec/cold_measurement.h"
#include "common/error.h"
#include "snapshot/history/tick_log.h"

namespace tickwire {
namespace {

struct Arguments {
  std::filesystem::path trace_path;
  std::string format;
  std::string relevance = "nearby";
  std::string age = "8";
  std::size_t tick_count = 1200;
  std::optional<std::size_t> cold_match_count;
  bool disables_avx512 = false;
  MatchSpec arena_spec;
  MeasurementOptions options;
};

Status parse_ages(const std::string& text, MeasurementOptions& options) {
  std::smatch match;
  if (std::regex_match(text, match, std::regex("([0-9]{1,3})(?:-([0-9]{1,3}))?"))) {
    options.min_age = std::stoul(match[1]);
    options.max_age = match[2].matched ? std::stoul(match[2]) : options.min_age;
    if (options.min_age >= 1 && options.min_age <= options.max_age &&
        options.max_age <= kMaxBaselineAge) {
      return {};
    }
  }
  return make_error(StatusCode::kInvalidArgument,
                    "--age ({:?}) must be N or LOW-HIGH, from 1 to {}", text, kMaxBaselineAge);
}

Result<WorldSource> open_source(Arguments& arguments) {
  const bool is_arena = arguments.format == "arena";
  if (is_arena != arguments.trace_path.empty()) {
    return make_error(StatusCode::kInvalidArgument, "--format {} {} TRACE", arguments.format,
                      is_arena ? "takes no" : "requires");
  }
  if (is_arena) {
    arguments.arena_spec.parameters.try_emplace("relevance", arguments.relevance);
    return start_arena(arguments.arena_spec.parameters, arguments.options.client_count,
                       arguments.tick_count);
  }
  return open_trace(
      arguments.trace_path,
      arguments.format == "openarena" ? TraceFormat::kOpenArena : TraceFormat::kSynthetic,
      arguments.relevance == "nearby", arguments.options.client_count);
}

Status run_benchmark(Arguments& arguments) {
  TICKWIRE_RETURN_IF_ERROR(parse_ages(arguments.age, arguments.options));
  if (arguments.disables_avx512) {
    hwy::DisableTargets(HWY_AVX2 - 1);  // Better targets have lower bits.
  }
  Result<WorldSource> source = open_source(arguments);
  TICKWIRE_RETURN_IF_ERROR(source);
  const Result<nlohmann::ordered_json> report =
      arguments.cold_match_count
          ? measure_cold_encoding(*source, arguments.options, *arguments.cold_match_count)
          : measure_codec(*source, arguments.options);
  TICKWIRE_RETURN_IF_ERROR(report);
  fmt::print("{}\n", report->dump(2));
  return {};
}

void add_options(CLI::App& command, const GameDefinition& game, Arguments& arguments) {
  command.option_defaults()->always_capture_default();
  CLI::Option* const trace =
      command
          .add_option("TRACE", arguments.trace_path, "CSV file with one row per object and tick")
          ->check(CLI::ExistingFile);
  command
      .add_option("--format", arguments.format,
                  "The trace's kinds and units, or arena to let bots play")
      ->required()
      ->check(CLI::IsMember({"synthetic", "openarena", "arena"}));
  command.add_option("--relevance", arguments.relevance, "Send every object, or those within 64 m")
      ->check(CLI::IsMember({"all", "nearby"}));
  command.add_option("--age", arguments.age, "Baseline age in ticks, or a range such as 4-16");
  command.add_option("--depth", arguments.options.depth,
                     "Chunks that a snapshot repeats, or 0 for all since its baseline");
  command.add_option("--client-count", arguments.options.client_count, "Snapshots per tick")
      ->check(CLI::Range(std::size_t{1}, kMaxPlayerCount));
  command
      .add_option("--batch-ticks", arguments.options.batch_tick_count,
                  "Ticks to encode before decoding; with 1, all caches are cold")
      ->check(CLI::Range(1, 600));
  CLI::Option* const cold_match_count =
      command
          .add_option("--cold-match-count", arguments.cold_match_count,
                      "Only time the encoding of this many matches in turn, with cold caches")
          ->check(CLI::Range(1, 64));
  command
      .add_option("--snapshot-rate", arguments.options.snapshot_rate,
                  "Snapshots per 60 ticks, as under load control")
      ->check(CLI::Range(Tick{20}, kBenchTickRate))
      ->needs(cold_match_count);
  command
      .add_option("--takeover-interval", arguments.options.takeover_interval,
                  "Ticks after which a new encoder takes over, as on a promoted standby")
      ->needs(cold_match_count);
  command.add_flag("--no-avx512", arguments.disables_avx512, "Limit the codec to AVX2");
  command.add_flag("--breakdown", arguments.options.prints_breakdown,
                   "Print the bytes by type and field to standard error");
  command.add_option("--tick-count", arguments.tick_count, "The ticks of an arena match")
      ->check(CLI::Range(2, 30'000))
      ->excludes(trace);
  add_parameter_option(command, game, arguments.arena_spec)->excludes(trace);
}

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  const tickwire::GameDefinition game = arena::make_game_definition();
  tickwire::Arguments arguments;
  CLI::App command(
      "Encodes and decodes every tick for every client, verifies each view, and prints sizes and "
      "times as JSON");
  tickwire::add_options(command, game, arguments);
  try {
    command.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return command.exit(error) == 0 ? tickwire::kExitSuccess : tickwire::kExitBadInput;
  }
  return tickwire::report_status(tickwire::run_benchmark(arguments));
}
