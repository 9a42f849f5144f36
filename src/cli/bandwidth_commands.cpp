#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "cli/commands.h"
#include "cli/journal_output.h"
#include "common/error.h"
#include "snapshot/measurement/bandwidth_breakdown.h"
#include "snapshot/measurement/codec_loopback.h"

namespace tickwire {
namespace {

struct BandwidthArguments {
  JournalArguments journal;
  Tick age = 8;
  std::size_t viewer_count = 4;
};

// The sums over the frames of one kind.
struct FrameTotals {
  std::string_view kind;
  std::size_t frame_count = 0;
  ReplayFrameSize size{};
};

using FrameUsage = std::array<FrameTotals, 2>;  // Input frames, then state frames.

void add_frame(const ReplayFrameSize& size, FrameUsage& usage) {
  FrameTotals& totals = usage.at(size.is_state_frame ? 1 : 0);
  ++totals.frame_count;
  totals.size.total_bytes += size.total_bytes;
  totals.size.world_bytes += size.world_bytes;
  totals.size.saved_state_bytes += size.saved_state_bytes;
}

// Returns the means of each kind that occurs.
Json describe_frames(const FrameUsage& usage, int tick_rate) {
  Json rows = Json::array();
  for (const FrameTotals& totals : usage) {
    const auto get_mean = [&](std::size_t sum) {
      return static_cast<double>(sum) / static_cast<double>(totals.frame_count);
    };
    if (totals.frame_count > 0) {
      rows.push_back({{"kind", totals.kind},
                      {"frame_count", totals.frame_count},
                      {"total_bytes", get_mean(totals.size.total_bytes)},
                      {"world_bytes", get_mean(totals.size.world_bytes)},
                      {"saved_state_bytes", get_mean(totals.size.saved_state_bytes)},
                      {"kbit_s", get_mean(totals.size.total_bytes) * 8 * tick_rate / 1000}});
    }
  }
  return rows;
}

void print_frames(const Json& rows) {
  fmt::print("\nTo each standby and journal, in bytes per frame\n\n");
  fmt::print("{:<6}{:>10}{:>10}{:>10}{:>12}{:>10}\n", "kind", "frames", "total", "World",
             "Game::save", "kbit/s");
  for (const Json& row : rows) {
    const auto get_number = [&](const char* key) { return row.at(key).get<double>(); };
    fmt::print("{:<6}{:>10.0f}{:>10.0f}{:>10.0f}{:>12.0f}{:>10.0f}\n",
               row.at("kind").get<std::string>(), get_number("frame_count"),
               get_number("total_bytes"), get_number("world_bytes"),
               get_number("saved_state_bytes"), get_number("kbit_s"));
  }
}

// Keeps a client for each of the first `viewer_count` connected seats.
void follow_seats(const Replay& replay, const BandwidthArguments& arguments,
                  CodecLoopback& loopback) {
  std::vector<PlayerIndex> missing;
  for (const ReplayPlayer& player : replay.list_players()) {
    if (player.is_connected && missing.size() < arguments.viewer_count) {
      missing.push_back(player.player);
    }
  }
  for (std::size_t index = loopback.get_clients().size(); index-- > 0;) {
    if (const PlayerIndex viewer = loopback.get_clients()[index].viewer;
        std::erase(missing, viewer) == 0) {
      loopback.remove_client(viewer);
    }
  }
  for (const PlayerIndex viewer : missing) {
    loopback.add_client(viewer, arguments.age);
  }
}

Result<BitUsage> measure_replay(Replay& replay, const BandwidthArguments& arguments,
                                FrameUsage& frames) {
  CodecLoopback loopback(replay.get_world().share_layout(), replay.get_relevance_rule());
  BitUsage usage(replay.get_world().get_schema());
  while (!replay.is_at_end()) {
    TICKWIRE_RETURN_IF_ERROR(replay.advance());
    if (const std::optional<ReplayFrameSize> size = replay.get_frame_size()) {
      add_frame(*size, frames);
    }
    loopback.set_rule(replay.get_relevance_rule());
    follow_seats(replay, arguments, loopback);
    loopback.record(replay.get_world());
    loopback.encode_snapshots();
    for (const CodecLoopback::Client& client : loopback.get_clients()) {
      TICKWIRE_RETURN_IF_ERROR(loopback.decode_snapshot(client, &usage));
    }
  }
  if (usage.snapshot_count == 0) {
    return make_error(StatusCode::kFailedPrecondition,
                      "no player was connected for more than --age ({}) ticks", arguments.age);
  }
  return usage;
}

Json describe_kinds(const BandwidthBreakdown::ByKind& values) {
  Json json{{"all", sum_kinds(values)}};
  for (std::size_t kind = 0; kind < kRecordKindCount; ++kind) {
    json[std::string(kRecordKindNames[kind])] = values[kind];
  }
  return json;
}

Json describe_breakdown(const BandwidthBreakdown& breakdown, Tick age) {
  Json types = Json::array();
  for (const BandwidthBreakdown::Type& type : breakdown.types) {
    Json fields = Json::array();
    for (const BandwidthBreakdown::Field& field : type.fields) {
      fields.push_back({{"name", field.name}, {"bytes", describe_kinds(field.bytes)}});
    }
    types.push_back({{"name", type.name},
                     {"bytes", describe_kinds(type.bytes)},
                     {"record_count", describe_kinds(type.record_counts)},
                     {"fields", fields}});
  }
  return {{"baseline_age", age},
          {"snapshot_count", breakdown.snapshot_count},
          {"total_bytes", breakdown.total_bytes},
          {"index_bytes", breakdown.index_bytes},
          {"codebook_bytes", breakdown.codebook_bytes},
          {"other_bytes", breakdown.other_bytes},
          {"types", types}};
}

Status run_bandwidth(const GameDefinition& game, const BandwidthArguments& arguments) {
  Result<Replay> replay =
      Replay::open(game, arguments.journal.directories, arguments.journal.match_id);
  TICKWIRE_RETURN_IF_ERROR(replay);
  Status integrity = report_corruptions(replay->get_info().corruptions);
  FrameUsage frame_usage{{{"input"}, {"state"}}};
  const Result<BitUsage> usage = measure_replay(*replay, arguments, frame_usage);
  TICKWIRE_RETURN_IF_ERROR(usage);
  const BandwidthBreakdown breakdown = summarize_bit_usage(*game.schema, *usage);
  const Json frames = describe_frames(frame_usage, replay->get_info().match.tick_rate);
  if (arguments.journal.prints_json) {
    Json description = describe_breakdown(breakdown, arguments.age);
    description["frames"] = frames;
    fmt::print("{}\n", format_json(description));
  } else {
    fmt::print("{} snapshots with baselines {} ticks old\n\n{}", breakdown.snapshot_count,
               arguments.age, format_breakdown(breakdown));
    print_frames(frames);
  }
  return integrity;
}

}  // namespace

void add_bandwidth_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<BandwidthArguments>();
  const GameDefinition& game = command_line.get_application().game;
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "bandwidth",
      "Replay a match from its journals, and show the snapshot bytes of each object type and "
      "field, "
      "and the bytes between nodes",
      [&game, arguments] { return report_status(run_bandwidth(game, *arguments)); });
  add_match_options(command, arguments->journal);
  command
      .add_option("--age", arguments->age,
                  "Baseline age in ticks: about the round trip plus 2 ticks")
      ->check(CLI::Range(Tick{1}, kMaxBaselineAge));
  command
      .add_option("--viewer-count", arguments->viewer_count,
                  "Measure the snapshots of this many connected seats, the lowest first")
      ->check(CLI::Range(std::size_t{1}, kMaxPlayerCount + kMaxSpectatorCount));
  command.footer(
      "Columns: update (a known object left its prediction), absolute (an object entered the "
      "view),\n"
      "spawn (a new object near a visible avatar), private (owner-only and group-only fields).\n"
      "Rows: (records) counts objects, not bytes; $record is their generations and flags.\n"
      "The figures exclude datagram headers, events, parity and snapshots without a baseline.");
}

}  // namespace tickwire
