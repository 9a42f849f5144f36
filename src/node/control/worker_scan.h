// Reads the workers of one build in large pages, for a search that a sample has not satisfied.
#pragma once

#include <memory>

#include "node/control/worker_record.h"
#include "node/services/worker_context.h"

namespace tickwire {

// Starts at a random worker, and wraps around. Must be owned by a shared_ptr.
class WorkerScan : public std::enable_shared_from_this<WorkerScan> {
 public:
  using Page = std::vector<WorkerEndpoint>;
  static constexpr std::size_t kPageSize = 256;

  WorkerScan(WorkerContext& context, const std::string& build);

  // True after the last page, or after the store has failed to answer.
  [[nodiscard]] bool is_finished() const { return is_finished_; }
  // Calls `callback` once, after returning. Only the last page has fewer than kPageSize workers.
  void read_page(Callback<Page> callback) { fill_page({}, std::move(callback)); }

 private:
  void fill_page(Page page, Callback<Page> callback);

  WorkerContext& context_;
  WorkerKeyRange range_;
  std::string start_key_;
  std::string next_key_;
  bool has_wrapped_ = false;
  bool is_finished_ = false;
};

}  // namespace tickwire
