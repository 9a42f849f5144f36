// The worker's ends of the channels to its game processes.
#pragma once

#include <set>
#include <vector>

#include "node/services/game_process.h"
#include "runtime/game/core_binding.h"
#include "runtime/game/fork_server.h"

namespace tickwire {

// Not thread-safe.
class GameProcessSet {
 public:
  // `fork_server` must outlive the set, and the set its processes.
  explicit GameProcessSet(const ForkServer& fork_server);

  std::unique_ptr<GameProcess> start_process(std::uint64_t id, const GameProcessOptions& options);

  // Readable while a process has answered or ended.
  [[nodiscard]] int get_descriptor() const { return epoll_.get(); }
  // Returns the ids of such processes, without waiting.
  [[nodiscard]] std::vector<std::uint64_t> list_active_ids() const;
  [[nodiscard]] bool has_failed_process() const { return !failed_ids_.empty(); }
  [[nodiscard]] bool has_unanswered_request() const { return unanswered_count_ > 0; }

 private:
  class Process;

  const ForkServer& fork_server_;
  FileDescriptor epoll_;
  const bool can_raise_priority_;
  CoreBinder core_binder_;
  std::size_t unanswered_count_ = 0;
  std::set<std::uint64_t> failed_ids_;  // Of processes whose failure no socket reports.
};

}  // namespace tickwire
