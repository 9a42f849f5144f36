// The `status`, `cordon`, `uncordon` and `drain` commands.
#include "cli/api_paging.h"
#include "cli/commands.h"
#include "cli/response_text.h"
#include "common/error.h"

namespace tickwire {
namespace {

Json summarize_fleet(const WorkerPage& page) {
  std::size_t ready_count = 0;
  std::size_t unreachable_count = 0;
  WorkerStats total;
  for (const WorkerStatus& worker : page.workers) {
    unreachable_count += worker.health ? 0 : 1;
    const WorkerHealth health = worker.health.value_or(WorkerHealth());
    ready_count += health.is_ready ? 1 : 0;
    total.primary_count += health.stats.primary_count;
    total.unprotected_match_count += health.stats.unprotected_match_count;
    total.spare_capacity += health.is_ready ? health.stats.spare_capacity : 0;
  }
  return {{"worker_count", page.workers.size()},
          {"ready_worker_count", ready_count},
          {"unreachable_worker_count", unreachable_count},
          {"match_count", total.primary_count},
          {"unprotected_match_count", total.unprotected_match_count},
          {"spare_core_count", total.spare_capacity}};
}

Status print_fleet_status(ApiConnection& api, bool prints_json) {
  ControlResponse response = fetch_all_pages(api, ListWorkersRequest());
  TICKWIRE_RETURN_IF_ERROR(response.status);
  WorkerPage& page = std::get<WorkerPage>(response.body);
  std::ranges::sort(page.workers, {}, [](const WorkerStatus& worker) {
    return std::tie(worker.endpoint.node, worker.endpoint.client_address);
  });
  Json fleet = summarize_fleet(page);
  if (prints_json) {
    fleet["workers"] = encode_response_body(response.body)["workers"];
    fmt::print("{}\n", format_json(fleet, 2));
    return {};
  }
  fmt::print(
      "{}\nworkers: {} ({} ready, {} unreachable)\nmatches: {} ({} without a promotable standby)\n"
      "spare capacity: {:.2f} cores\n",
      format_response(response.body), page.workers.size(), format_json(fleet["ready_worker_count"]),
      format_json(fleet["unreachable_worker_count"]), format_json(fleet["match_count"]),
      format_json(fleet["unprotected_match_count"]), fleet["spare_core_count"].get<double>());
  return {};
}

Status print_node(const HttpReply& reply, bool prints_json) {
  const Result<Json> node = decode_json_reply(reply);
  TICKWIRE_RETURN_IF_ERROR(node);
  fmt::print("{}\n", prints_json ? format_json(*node, 2)
                                 : fmt::format("{} is {}; free match slots: {}",
                                               node->value("node", ""), node->value("state", ""),
                                               node->value("free_match_slots", 0)));
  return {};
}

void add_mode_command(CommandLine& command_line, const std::string& name,
                      const std::string& description) {
  const auto request_mode = [name](ApiConnection& api, bool prints_json) {
    return print_node(api.call_node("POST", "/v1/node/" + name), prints_json);
  };
  add_api_command(command_line, command_line.get_root(), name, description, request_mode);
}

}  // namespace

void add_fleet_commands(CommandLine& command_line) {
  const auto match_id = std::make_shared<std::optional<std::string>>();
  const auto incarnation = std::make_shared<std::optional<Incarnation>>();
  const auto shows_node = std::make_shared<bool>();
  const auto print_status = [match_id, incarnation, shows_node](ApiConnection& api,
                                                                bool prints_json) {
    if (*shows_node) {
      return print_node(api.call_node("GET", "/v1/node"), prints_json);
    }
    return *match_id
               ? print_response(api.call(GetMatchRequest{**match_id, *incarnation}), prints_json)
               : print_fleet_status(api, prints_json);
  };
  CLI::App& status = add_api_command(command_line, command_line.get_root(), "status",
                                     "Show the workers of the cluster, or one match", print_status);
  status.add_option("match_id", *match_id, "Show this match instead of the workers");
  status
      .add_flag("--node", *shows_node,
                "Show the state and free match slots of the node at --api-url")
      ->excludes("match_id");
  add_incarnation_option(status, *incarnation);
  add_mode_command(command_line, "cordon",
                   "Make the node at --api-url take no new matches, and exit after its last");
  add_mode_command(command_line, "uncordon",
                   "Make the cordoned node at --api-url take new matches again");
  add_mode_command(command_line, "drain",
                   "Make the node at --api-url move its matches to other nodes, and exit");
}

}  // namespace tickwire
