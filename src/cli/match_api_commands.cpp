// The `match` subcommands that call the HTTP API.
#include "cli/api_paging.h"
#include "cli/commands.h"
#include "cli/parameter_option.h"
#include "cli/response_text.h"
#include "runtime/http/api_fields.h"
#include "runtime/system/text_encoding.h"

namespace tickwire {
namespace {

template <class Request>
struct RequestCommand {
  CLI::App& command;
  Request& request;
};

// Adds a subcommand that sends a Request, to whose fields the caller binds options.
template <class Request>
RequestCommand<Request> add_request_command(CommandLine& command_line, const std::string& name,
                                            const std::string& description) {
  const auto request = std::make_shared<Request>();
  const auto send = [request](ApiConnection& api, bool prints_json) {
    if constexpr (std::is_same_v<Request, ReadEventsRequest>) {
      return print_all_events(api, *request, prints_json);
    } else if constexpr (requires { fetch_all_pages(api, *request); }) {
      return print_response(fetch_all_pages(api, *request), prints_json);
    } else {
      return print_response(api.call(*request), prints_json);
    }
  };
  CLI::App& group = command_line.get_group("match", "Create, control and read matches");
  CLI::App& command = add_api_command(command_line, group, name, description, send);
  if constexpr (requires { request->match_id; }) {
    command.add_option("match_id", request->match_id, "The match")->required();
  }
  if constexpr (requires { request->incarnation; }) {
    add_incarnation_option(command, request->incarnation);
  }
  if constexpr (requires { request->result_revision; }) {
    command
        .add_option("--result-revision", request->result_revision,
                    "Fail if the result has another revision")
        ->check(CLI::NonNegativeNumber.description(""));
  }
  return {command, *request};
}

std::string describe_parameters(const GameDefinition& game) {
  std::string text = "The game's parameters and their defaults:";
  for (const ParameterSpec& parameter : game.parameters) {
    std::visit([&](const auto& value) { text += fmt::format("\n  {}={}", parameter.name, value); },
               parameter.default_value);
  }
  return text;
}

void add_label_option(CLI::App& command, MatchLabels& labels, const std::string& description) {
  command
      .add_option_function<std::vector<std::string>>(
          "--label",
          [&labels](const std::vector<std::string>& elements) {
            const std::optional<MatchLabels> parsed = parse_labels(elements);
            labels = parsed ? *parsed
                            : throw CLI::ValidationError("--label",
                                                         "must be NAME=VALUE, with distinct names");
          },
          description)
      ->type_name("NAME=VALUE")
      ->allow_extra_args(false);
}

void add_lifetime_option(CLI::App& command, const std::string& name, Duration& lifetime) {
  command
      .add_option_function<int>(
          name, [&lifetime](int seconds) { lifetime = std::chrono::seconds(seconds); },
          "The time within which the player must connect")
      ->default_str(std::to_string(lifetime / 1s));
}

CLI::Option* add_roster_option(CLI::App& command, const std::string& name,
                               std::vector<RosterPlayer>& players) {
  return command
      .add_option_function<std::vector<std::string>>(
          name,
          [&players](const std::vector<std::string>& elements) {
            for (const std::string& element : elements) {
              const std::size_t offset = element.find('=');
              players.push_back({element.substr(0, offset),
                                 offset == std::string::npos ? "" : element.substr(offset + 1)});
            }
          },
          "Reserve a seat and issue a token for each")
      ->type_name("PLAYER_ID[=PLAYER_DATA]");
}

void add_broadcast_options(CLI::App& command, std::optional<BroadcastSettings>& broadcast) {
  const auto add_setting = [&](const std::string& name, int BroadcastSettings::* setting,
                               const std::string& description) {
    return command.add_option_function<int>(
        name,
        [&broadcast, setting](int value) {
          broadcast = broadcast.value_or(BroadcastSettings());
          *broadcast.*setting = value;
        },
        description);
  };
  CLI::Option* const delay = add_setting("--broadcast-delay-s", &BroadcastSettings::delay_s,
                                         "Publish a broadcast with this delay");
  add_setting("--broadcast-view-rate", &BroadcastSettings::view_rate,
              "The broadcast's views per second")
      ->default_str(std::to_string(BroadcastSettings().view_rate))
      ->needs(delay);
}

void add_list_command(CommandLine& command_line) {
  const auto [command, request] = add_request_command<ListMatchesRequest>(
      command_line, "list", "List running and recent matches");
  MatchFilter& filter = request.filter;
  const std::vector<std::string>& phases = get_phase_names();
  command
      .add_option_function<std::string>(
          "--phase",
          [&filter, &phases](const std::string& name) {
            filter.phase =
                static_cast<MatchPhase>(std::ranges::find(phases, name) - phases.begin());
          },
          "Only matches in this phase")
      ->check(CLI::IsMember(phases));
  command.add_option("--acknowledged", filter.is_acknowledged,
                     "Only matches whose result is (true) or is not (false) acknowledged");
  command.add_option("--build", filter.build, "Only matches of this build");
  add_label_option(command, filter.labels, "Only matches with this label; may be repeated");
  command
      .add_option("--min-free-seats", filter.min_free_seats,
                  "Only running matches with so many free seats")
      ->check(CLI::Range(std::size_t{0}, kMaxPlayerCount));
}

void add_completions_command(CommandLine& command_line) {
  const auto [command, request] = add_request_command<ReadCompletionsRequest>(
      command_line, "completions", "Print one page of the feed of finished and unresolved matches");
  command.add_option_function<std::string>(
      "--cursor",
      [&cursor = request.cursor](const std::string& text) {
        const std::optional<FeedCursor> parsed = parse_feed_cursor(text);
        cursor = parsed ? *parsed
                        : throw CLI::ValidationError(
                              "--cursor", "must be a cursor that this command has printed");
      },
      "Continue after an earlier page");
  command.add_option_function<int>(
      "--wait-s",
      [&time = request.wait_time](int seconds) { time = std::chrono::seconds(seconds); },
      "Wait this long for an entry");
  command.add_flag("--include-acknowledged", request.includes_acknowledged,
                   "Also print the acknowledged matches");
}

void add_events_command(CommandLine& command_line) {
  const auto [command, request] =
      add_request_command<ReadEventsRequest>(command_line, "events", "Print the saved events");
  command.add_option("--first-sequence", request.first_sequence, "Skip earlier events")
      ->check(CLI::PositiveNumber.description(""));
  command
      .add_option("--type", request.types,
                  "Only events of this type, by name or index; may be repeated")
      ->allow_extra_args(false);
  command.add_flag("--decode", request.is_decoded,
                   "Print the types' names and the payloads' fields");
  command.add_flag_callback(
      "--follow", [&time = request.wait_time] { time = kMaxWaitTime; },
      "Print new events until the match is over");
}

void add_create_command(CommandLine& command_line) {
  const auto [command, request] = add_request_command<CreateMatchRequest>(
      command_line, "create",
      "Create a match; with a match_id, repeating the command changes nothing");
  const GameDefinition& game = command_line.get_application().game;
  MatchSpec& spec = request.spec;
  command.add_option("match_id", spec.match_id, "A new id (default: a generated one)")
      ->check(
          [](const std::string& id) { return validate_identifier("match_id", id).get_message(); });
  command.add_option("--players", spec.player_capacity, "The most players")
      ->check(CLI::Range(std::size_t{1}, kMaxPlayerCount));
  command.add_option("--spectators", spec.spectator_capacity, "The most spectators")
      ->check(CLI::Range(std::size_t{0}, kMaxSpectatorCount));
  command.add_option("--tick-rate", spec.tick_rate, "Ticks per second");
  command.add_option("--standbys", spec.standby_count, "Hot standbys, each on another machine");
  command.add_option("--failure-tolerance", spec.failure_tolerance,
                     "How many replicas may fail together: 1 or 2");
  command.add_option("--max-downlink-kbit-s", spec.max_downlink_kbit_s,
                     "Caps what each client is sent; 0 is no cap");
  command.add_option("--seed", spec.seed, "Seeds the game; 0 picks a random seed")
      ->check(CLI::NonNegativeNumber.description(""));
  command.add_option("--build", spec.build,
                     "The game build (default: that of the node at --api-url)");
  command.add_option("--preferred-node", request.preferred_node,
                     "The node that gets the primary, if it has room");
  add_label_option(command, spec.labels, "A label for `match list`; may be repeated");
  command.add_flag("--seat-events", spec.has_seat_events, "Save the events $join and $leave");
  add_broadcast_options(command, spec.broadcast);
  add_roster_option(command, "--player", request.players)->allow_extra_args(false);
  add_lifetime_option(command, "--token-lifetime-s", request.token_lifetime);
  add_parameter_option(command, game, spec);
  command.footer(describe_parameters(game));
}

void add_token_command(CommandLine& command_line) {
  const auto [command, request] = add_request_command<IssueTokenRequest>(
      command_line, "token", "Issue a connect token, with the issuer credential");
  command.add_option("player_id", request.player_id, "The player")->required();
  command.add_option("--player-data", request.player_data, "Passed to the game at the join");
  command.add_flag("--spectator", request.is_spectator, "Grant a view and no seat");
  add_lifetime_option(command, "--lifetime-s", request.lifetime);
}

void add_roster_command(CommandLine& command_line) {
  const auto [command, request] = add_request_command<ReserveSeatsRequest>(
      command_line, "roster", "Reserve seats and issue their tokens, with the issuer credential");
  add_roster_option(command, "players", request.players)->required();
  add_lifetime_option(command, "--lifetime-s", request.lifetime);
}

}  // namespace

void add_match_api_commands(CommandLine& command_line) {
  add_create_command(command_line);
  add_token_command(command_line);
  add_roster_command(command_line);
  add_request_command<IssueBroadcastPathRequest>(
      command_line, "broadcast",
      "Print the secret path of a broadcast, with the issuer credential");
  add_request_command<ListPlayersRequest>(command_line, "players",
                                          "List the players of a running match, with their links");
  add_list_command(command_line);
  add_completions_command(command_line);
  const auto send = add_request_command<SendCommandRequest>(command_line, "command",
                                                            "Pass a backend command to the game");
  send.command.add_option("command", send.request.command, "Text for the game")->required();
  send.command.add_option("--command-id", send.request.command_id,
                          "Apply the command once, however often it is sent with this id");
  const auto kick = add_request_command<KickPlayerRequest>(command_line, "kick", "Remove a player");
  kick.command.add_option("player_id", kick.request.player_id, "The player")->required();
  add_request_command<EndMatchRequest>(command_line, "end", "End a match");
  const auto abort = add_request_command<AbortMatchRequest>(
      command_line, "abort", "Abort a match, also one that cannot play");
  abort.command.add_option("--reason", abort.request.reason, "Recorded in the match's end_reason");
  add_events_command(command_line);
  add_request_command<GetResultRequest>(command_line, "result",
                                        "Print the result of a match that is over");
  add_request_command<AcknowledgeResultRequest>(
      command_line, "acknowledge", "Allow the cluster to delete the result and events");
}

}  // namespace tickwire
