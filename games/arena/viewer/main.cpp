// The program behind `tickwire play`. It is separate so that nodes do not load SDL.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "arena/bot.h"
#include "arena/game.h"
#include "arena/viewer/live_session.h"
#include "arena/viewer/playback.h"
#include "tickwire/bot_match.h"

namespace arena {
namespace {

using tickwire::Result;
using tickwire::Status;

constexpr const char* kWindowTitle = "Tickwire arena";

struct Arguments {
  std::string token;
  tickwire::BotMatchOptions bot_match{.bot_count = 31};
  std::vector<std::string> assignments;
  std::string player_id = "you";
  bool is_spectator = false;
  // Without the flags, nothing is added to the real path.
  tickwire::LinkOptions link{
      .rtt_ms = 0, .jitter_ms = 0, .reorder_percent = 0, .duplicate_percent = 0, .loss_percent = 0};
  std::string replay_match_id;
  std::vector<std::filesystem::path> journal_directories;
  std::optional<tickwire::Tick> first_tick;
};

void add_options(CLI::App& app, Arguments& arguments) {
  app.option_defaults()->always_capture_default();
  const std::string match_group = "A new match with bots (the default)";
  tickwire::BotMatchOptions& match = arguments.bot_match;
  const std::vector<CLI::Option*> match_options{
      app.add_option("--bots", match.bot_count, "Bots in the match")
          ->check(CLI::Range(std::size_t{0}, tickwire::kMaxPlayerCount - 1)),
      app.add_option("--set", arguments.assignments, "A match parameter, as NAME=VALUE; repeatable")
          ->default_str(""),
      app.add_option("--name", arguments.player_id, "Your player id"),
      app.add_flag("--spectate", arguments.is_spectator, "Watch without playing")};
  app.add_option("--api-url", match.api_url, "A running cluster; without it, one is started")
      ->envname("TICKWIRE_API_URL")
      ->group(match_group);
  app.add_option("--key-directory", match.key_directory, "Holds the credentials for --api-url")
      ->envname("TICKWIRE_KEY_DIRECTORY")
      ->group(match_group);
  CLI::Option* token = app.add_option("--token", arguments.token, "From `tickwire match token`")
                           ->group("An existing match");

  const std::string link_group = "Added to your connection";
  app.add_option("--rtt-ms", arguments.link.rtt_ms, "Round trip")->group(link_group);
  app.add_option("--jitter-ms", arguments.link.jitter_ms, "Random delay each way")
      ->group(link_group);
  app.add_option("--loss-percent", arguments.link.loss_percent, "Burst loss each way")
      ->group(link_group);

  CLI::Option* replay = app.add_option("--replay", arguments.replay_match_id, "The match's id")
                            ->group("Playback")
                            ->excludes(token);
  replay->needs(app.add_option("--journals", arguments.journal_directories,
                               "Data directories of its nodes, or a directory above them")
                    ->default_str("")
                    ->group("Playback")
                    ->needs(replay));
  app.add_option("--tick", arguments.first_tick, "The tick to start at")
      ->group("Playback")
      ->needs(replay);
  for (CLI::Option* option : match_options) {
    option->group(match_group)->excludes(token, replay);
  }
}

Result<tickwire::ParameterValues> parse_assignments(const std::vector<std::string>& assignments) {
  tickwire::ParameterValues values;
  for (const std::string& assignment : assignments) {
    const std::size_t separator = assignment.find('=');
    if (separator == std::string::npos) {
      return Status(tickwire::StatusCode::kInvalidArgument,
                    fmt::format("--set needs NAME=VALUE, but got \"{}\"", assignment));
    }
    const std::string text = assignment.substr(separator + 1);
    tickwire::ParameterValue& value = values[assignment.substr(0, separator)];
    if (text == "true" || text == "false") {
      value = text == "true";
    } else if (double number = 0; CLI::detail::lexical_cast(text, number)) {
      value = number;
    } else {
      value = text;
    }
  }
  return values;
}

Status play_replay(const Arguments& arguments) {
  const tickwire::GameDefinition game = make_game_definition();
  Result<tickwire::Replay> replay =
      tickwire::Replay::open(game, arguments.journal_directories, arguments.replay_match_id);
  if (!replay.is_ok()) {
    return replay.get_status();
  }
  for (const std::string& corruption : replay->get_info().corruptions) {
    fmt::print(stderr, "warning: {}\n", corruption);
  }
  if (Status status = replay->seek(arguments.first_tick.value_or(replay->get_info().first_tick));
      !status.is_ok()) {
    return status;
  }
  const auto canvas = Canvas::open(kWindowTitle);
  return canvas.is_ok() ? run_playback(**canvas, *replay) : canvas.get_status();
}

Status play_with_bots(Canvas& canvas, const Arguments& arguments) {
  tickwire::BotMatchOptions options = arguments.bot_match;
  options.node_executable =
      std::filesystem::read_symlink("/proc/self/exe").replace_filename("tickwire");
  const auto match = tickwire::BotMatch::start(
      {.game = make_game_definition(), .create_bot = create_bot}, options);
  if (!match.is_ok()) {
    return match.get_status();
  }
  const Result<std::string> token =
      (*match)->issue_token(arguments.player_id, arguments.is_spectator);
  if (!token.is_ok()) {
    return token.get_status();
  }
  LiveOptions live{.token = *token, .added_link = arguments.link};
  if (options.api_url.empty()) {
    live.kill_primary = [&] { return (*match)->kill_primary(); };
  }
  return run_live_session(canvas, live);
}

Status play_live(Arguments& arguments) {
  const Result<tickwire::ParameterValues> parameters = parse_assignments(arguments.assignments);
  if (!parameters.is_ok()) {
    return parameters.get_status();
  }
  arguments.bot_match.parameters = *parameters;
  if (Status status = validate_link_options(arguments.link); !status.is_ok()) {
    return status;
  }
  const auto canvas = Canvas::open(kWindowTitle);
  if (!canvas.is_ok()) {
    return canvas.get_status();
  }
  return arguments.token.empty()
             ? play_with_bots(**canvas, arguments)
             : run_live_session(**canvas, {.token = arguments.token, .added_link = arguments.link});
}

}  // namespace
}  // namespace arena

int main(int argc, char** argv) {
  CLI::App app("Play the arena in a window, or watch a match from its journals", "tickwire play");
  arena::Arguments arguments;
  arena::add_options(app, arguments);
  try {
    app.parse(argc, argv);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : 2;
  }
  const tickwire::Status status = arguments.replay_match_id.empty() ? arena::play_live(arguments)
                                                                    : arena::play_replay(arguments);
  if (status.is_ok()) {
    return 0;
  }
  fmt::print(stderr, "error: {}\n", status.get_message());
  return status.get_code() == tickwire::StatusCode::kInvalidArgument ? 2 : 1;
}
