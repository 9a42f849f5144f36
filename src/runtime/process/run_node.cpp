#include "runtime/process/run_node.h"

#include "runtime/process/node_process.h"

namespace tickwire {
namespace {

constexpr std::chrono::seconds kShutdownTimeout = 10s;
constexpr std::chrono::seconds kStalledShutdownTimeout = 1s;  // For the log's last lines.
constexpr std::chrono::seconds kLogFlushTimeout = 3s;
constexpr Duration kBackgroundTaskExitTimeout = 500ms;

}  // namespace

NodeOutcome run_node(NodeConfig config, const GameDefinition& game, const ForkServer& fork_server) {
  std::optional<NodeProcess> node(std::in_place, std::move(config), game, fork_server);
  if (Status status = node->start(); !status.is_ok()) {
    return {std::move(status)};
  }
  Status status;
  for (const auto step : {&NodeProcess::supervise, &NodeProcess::finish_replay_uploads}) {
    if (Status error = std::invoke(step, *node); !error.is_ok()) {
      node->get_logger().log(LogLevel::kError, "node_failed", {{"detail", error.get_message()}});
      status = std::move(error);
    }
  }
  const bool is_stop_incomplete =
      !status.is_ok() && !node->has_stalled() && fork_server.is_running();
  const int failure_status = is_stop_incomplete ? kExitIncompleteStop : EXIT_FAILURE;
  const int exit_status = status.is_ok() ? EXIT_SUCCESS : failure_status;
  std::optional<Logger> logger = node->get_logger();  // The last copy joins the log's thread.
  // A thread in a stuck fsync cannot be joined.
  std::optional<ExitTimer> timer(node->has_stalled() ? kStalledShutdownTimeout : kShutdownTimeout);
  node.reset();
  // Only output remains, which blocks if nothing reads standard error.
  timer.emplace(kLogFlushTimeout, exit_status);
  logger.reset();
  // A background task may still use `game`.
  if (!BackgroundThreads::wait_for_all_tasks(kBackgroundTaskExitTimeout)) {
    std::fflush(nullptr);
    std::quick_exit(exit_status);
  }
  return {.exit_status = exit_status};
}

}  // namespace tickwire
