#include <fmt/format.h>

#include "cli/commands.h"
#include "cli/node_options.h"
#include "cli/response_text.h"
#include "common/error.h"
#include "store/store_id_file.h"

namespace tickwire {
namespace {

struct StoreArguments {
  NodeOptions options;
  std::string store_id;
  int min_age_days = 0;
  bool finishes_recovery = false;
  bool prints_json = false;
};

Status print_state(const StoreOptions& options, const StoreRequest& request, bool prints_json) {
  const Result<StoreState> state =
      get_typed_response<StoreGetState>(execute_store_request(options, request));
  TICKWIRE_RETURN_IF_ERROR(state);
  const std::int64_t watermark_s = state->prune_watermark.time_since_epoch() / 1s;
  if (prints_json) {
    fmt::print("{}\n", format_json({{"store_id", format_store_id(state->store_id)},
                                    {"is_recovering", state->is_recovering},
                                    {"is_recovery_automatic", state->is_recovery_automatic},
                                    {"prune_watermark_unix_time_s", watermark_s},
                                    {"reconciled_nodes", state->reconciled_nodes},
                                    {"unreconciled_nodes", state->unreconciled_nodes}},
                                   2));
    return {};
  }
  const char* const manual_mode = state->is_recovering ? "on" : "off";
  const auto format_nodes = [](const std::vector<std::string>& nodes) {
    return nodes.empty() ? "none" : fmt::format("{}", fmt::join(nodes, ", "));
  };
  fmt::print(
      "{}",
      format_table(
          {{"store", describe_store_url(options.url)},
           {"id", format_store_id(state->store_id)},
           {"recovery mode",
            state->is_recovery_automatic ? "on, until the nodes have reconciled" : manual_mode},
           {"pruned before", watermark_s == 0 ? "never" : fmt::format("Unix time {}", watermark_s)},
           {"reconciled nodes", format_nodes(state->reconciled_nodes)},
           {"unreconciled nodes", format_nodes(state->unreconciled_nodes)}}));
  return {};
}

Status run_init(StoreOptions options, const StoreArguments& arguments) {
  options.store_id = parse_store_id(arguments.store_id);
  if (options.store_id == 0 && !arguments.store_id.empty()) {
    return make_error(StatusCode::kInvalidArgument,
                      R"(--store-id ("{}") must be 16 lowercase hex digits, and not 0)",
                      arguments.store_id);
  }
  TICKWIRE_RETURN_IF_ERROR(initialize_store(options));
  fmt::print("{} is the store of cluster \"{}\"\n", describe_store_url(options.url),
             options.cluster_name);
  return {};
}

Status run_status(const StoreOptions& options, const StoreArguments& arguments) {
  return print_state(options, StoreGetState(), arguments.prints_json);
}

Status run_recover(const StoreOptions& options, const StoreArguments& arguments) {
  return print_state(options, StoreSetRecoveryMode{!arguments.finishes_recovery},
                     /*prints_json=*/false);
}

Status run_prune(const StoreOptions& options, const StoreArguments& arguments) {
  StoreClient client(options);
  std::size_t match_count = 0;
  for (bool has_more = true; has_more;) {
    const Result<PruneProgress> progress = get_typed_response<StorePrune>(
        client.execute(StorePrune{.min_age = arguments.min_age_days * 24h}));
    TICKWIRE_RETURN_IF_ERROR(progress);
    match_count += progress->match_count;
    has_more = progress->has_more;
  }
  fmt::print("pruned matches: {}\n", match_count);
  return {};
}

}  // namespace

void add_store_commands(CommandLine& command_line) {
  CLI::App& group = command_line.get_group("store", "Set up and maintain the store");
  const auto arguments = std::make_shared<StoreArguments>();
  const auto add_command = [&](const char* name, const char* description, auto run) -> CLI::App& {
    CLI::App& command = command_line.add_command(group, name, description, [arguments, run] {
      const Result<StoreOptions> options = arguments->options.load_store_options();
      return report_status(options.is_ok() ? run(*options, *arguments) : options.get_status());
    });
    arguments->options.add_store_options(command);
    return command;
  };
  add_command("init", "Create the tables; repeating it changes nothing", run_init)
      .footer("Example: tickwire store init --config /etc/tickwire/node.toml")
      ->add_option("--store-id", arguments->store_id, "The id of a lost store to replace");
  add_command("status", "Show recovery mode, and the nodes that have reconciled", run_status)
      .add_flag("--json", arguments->prints_json, "Print the state as JSON");
  add_command("recover", "Start recovery mode, after a restore and before nodes connect",
              run_recover)
      .add_flag("--finish", arguments->finishes_recovery, "End recovery mode");
  add_command("prune", "Delete old acknowledged matches, which frees their chosen ids", run_prune)
      .add_option("--older-than-days", arguments->min_age_days,
                  "The time since the acknowledgement")
      ->required()
      ->check(CLI::Range(static_cast<int>(kMinPruneAge / 24h), 10'000));
}

}  // namespace tickwire
