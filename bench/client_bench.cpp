// The time and memory that a client needs in a full arena match, and the time of each C API call.
// The server runs in this process on virtual time; only the clients' calls are timed.
//
//   client_bench [MATCH_SECONDS [CLIENT_COUNT]] [--no-avx512] [--share-workspace]
#include <fmt/format.h>
#include <hwy/targets.h>
#include <malloc.h>

#include <CLI/CLI.hpp>
#include <map>

#include "arena/bot.h"
#include "arena/game.h"
#include "common/histogram.h"
#include "support/c_api_player.h"
#include "test_support/fault_commands.h"

namespace tickwire {
namespace {

const LinkOptions kLink{.rtt_ms = 120};

class CallTimes {
 public:
  template <class Call>
  void measure(std::string_view name, Call call) {
    record(name, time_call(call));
  }

  template <class Call>
  static Duration time_call(Call call) {
    const TimePoint start_time = std::chrono::steady_clock::now();
    call();
    return std::chrono::steady_clock::now() - start_time;
  }

  void record(std::string_view name, Duration duration) {
    times_us_[name].record(to_milliseconds(duration) * 1000);
  }

  void print() const {
    fmt::print("{:<52}{:>9}{:>9}{:>9}{:>9}\n", "microseconds", "count", "mean", "p50", "p99");
    for (const auto& [name, times] : times_us_) {
      fmt::print("{:<52}{:>9}{:>9.2f}{:>9.2f}{:>9.2f}\n", name, times.get_count(), times.get_mean(),
                 times.get_percentile(0.5), times.get_percentile(0.99));
    }
  }

 private:
  std::map<std::string_view, Histogram> times_us_;
};

struct BotClient {
  void run_frame(TimePoint now, CallTimes& times) {
    while (const auto datagram = link.poll_downlink(now)) {
      const std::uint64_t view_count = client->get_stats(now).view_count;
      const Duration duration = CallTimes::time_call(
          [&] { client->handle_datagram(datagram->address, datagram->bytes, now); });
      times.record(client->get_stats(now).view_count > view_count
                       ? "Client::handle_datagram, applying a snapshot"
                       : "Client::handle_datagram, other",
                   duration);
    }
    while (client->is_input_due(now)) {
      const Input input = bot.choose_input(*client);
      times.measure("Client::submit_input",
                    [&] { check(client->submit_input(input, now).is_ok(), "input refused"); });
    }
    while (const auto datagram = client->poll_datagram(now)) {
      link.push_uplink(datagram->destination, datagram->payload, now);
    }
    while (client->poll_event()) {
    }
    times.measure("Client::interpolate", [&] { static_cast<void>(client->interpolate(now)); });
  }

  LinkModel& link;
  arena::ArenaBot bot;
  std::optional<Client> client{};
};

// Reads the position of every object in each frame, as a renderer does.
class CApiRenderer {
 public:
  CApiRenderer(const Schema& schema, CallTimes& times)
      : player(schema), schema_(schema), times_(times) {}

  void run_frame(TimePoint now) {
    times_.measure("tw_client_handle_datagram, all of a frame", [&] { player.receive(now); });
    tw_client_state state{};
    times_.measure("tw_client_get_state", [&] { state = player.get_state(); });
    if (state.is_input_due != 0) {
      measure("tw_client_submit_input", tw_client_submit_input, Input().values.data(),
              schema_.get_input_fields().size(), nullptr);
    }
    times_.measure("tw_client_poll_datagram, all of a frame", [&] { player.send(now); });
    times_.measure("tw_client_poll_event, all of a frame", [&] {
      for (tw_event event; tw_client_poll_event(player.client, &event) == TW_OK;) {
      }
    });
    tw_stats stats{};
    measure("tw_client_get_stats", tw_client_get_stats, &stats);
    if (state.has_view != 0) {
      measure("tw_client_interpolate", tw_client_interpolate, nullptr);
      read_positions(TW_WORLD_BLENDED, "tw_world_read_numbers, all positions, blended");
      read_positions(TW_WORLD_SMOOTHED, "tw_world_read_numbers, all positions, smoothed");
      read_positions(TW_WORLD_VIEW, "tw_world_read_numbers, all positions, view");
    }
  }

  test::CApiPlayer player;

 private:
  template <class Function, class... Arguments>
  Duration time_function(Function function, Arguments... arguments) {
    return CallTimes::time_call([&] { player.require(function(player.client, arguments...)); });
  }

  template <class... Arguments>
  void measure(std::string_view name, Arguments... arguments) {
    times_.record(name, time_function(arguments...));
  }

  void read_positions(tw_world world, std::string_view name) {
    Duration list_time{};
    Duration read_time{};
    for (std::uint32_t type = 0; type < schema_.get_types().size(); ++type) {
      const TypeInfo& info = schema_.get_types()[type];
      std::size_t count = 0;
      list_time +=
          time_function(tw_world_list_objects, world, type, ids_.data(), ids_.size(), &count);
      for (const Column axis : info.position) {
        const auto field = std::ranges::find(info.fields, axis, &FieldInfo::column);
        read_time +=
            time_function(tw_world_read_numbers, world,
                          tw_field{type, static_cast<std::uint32_t>(field - info.fields.begin())},
                          ids_.data(), count, values_.data());
      }
    }
    times_.record("tw_world_list_objects, all types", list_time);
    times_.record(name, read_time);
  }

  const Schema& schema_;
  CallTimes& times_;
  std::vector<tw_object_id> ids_ = std::vector<tw_object_id>(kMaxObjectCount);
  std::vector<double> values_ = std::vector<double>(kMaxObjectCount);
};

double get_allocated_mib() {
  const auto info = mallinfo2();
  return static_cast<double>(info.uordblks + info.hblkhd) / (1 << 20);
}

void run_benchmark(Duration match_duration, int client_count, bool shares_workspace) {
  install_fault_commands();  // SessionCluster's matches allow them.
  const GameDefinition game = arena::make_game_definition();
  test::SessionCluster cluster({.match_id = "match", .build = game.build, .seed = 1}, 1, game);
  cluster.step = Duration(1s) / 144;
  test::PlayerNetwork network(cluster);
  CallTimes times;
  const auto workspace = shares_workspace ? std::make_shared<ClientWorkspace>() : nullptr;
  std::deque<BotClient> bots;
  for (int index = 0; index < client_count; ++index) {
    BotClient& player = bots.emplace_back(BotClient{
        network.add_link(kLink),
        {*MatchParameters::create(game.parameters, {}), static_cast<std::uint64_t>(index)}});
    player.client = *Client::connect(
        {.schema = game.schema,
         .predict_input = [&player](InputContext& context) { player.bot.predict_input(context); },
         .workspace = workspace},
        network.issue_token(fmt::format("player-{}", index)), cluster.now);
  }
  CApiRenderer renderer(*game.schema, times);
  renderer.player.connect(network.issue_token("renderer"), network.add_link(kLink), cluster.now);

  network.run_for(match_duration, [&] {
    for (BotClient& player : bots) {
      player.run_frame(cluster.now, times);
    }
    renderer.run_frame(cluster.now);
  });
  times.print();
  fmt::print("objects in the last view of the first client: {}\n",
             bots.front().client->get_view().get_alive_mask().count());
  const double allocated_mib = get_allocated_mib();
  bots.clear();
  fmt::print("heap per client: {:.2f} MiB\n", (allocated_mib - get_allocated_mib()) / client_count);
}

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  int seconds = 20;
  int client_count = 63;
  bool disables_avx512 = false;
  bool shares_workspace = false;
  CLI::App command("Measures the client library in an arena match");
  command.add_option("MATCH_SECONDS", seconds)->check(CLI::Range(3, 3600));
  command.add_option("CLIENT_COUNT", client_count)->check(CLI::Range(1, 63));
  command.add_flag("--no-avx512", disables_avx512, "Limit the codec to AVX2");
  command.add_flag("--share-workspace", shares_workspace, "Give the clients one ClientWorkspace");
  CLI11_PARSE(command, argc, argv);
  if (disables_avx512) {
    hwy::DisableTargets(HWY_AVX2 - 1);  // Better targets have lower bits.
  }
  tickwire::run_benchmark(std::chrono::seconds(seconds), client_count, shares_workspace);
  return 0;
}
