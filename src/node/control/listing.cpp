#include "node/control/listing.h"

#include <memory>
#include <ranges>

#include "node/control/match_scan.h"
#include "node/control/worker_health.h"
#include "node/control/worker_record.h"

namespace tickwire {
namespace {

// The page is complete when the last call that refers to it has finished.
struct PendingWorkerPage {
  WorkerPage page;
  std::size_t pending_call_count = 0;
  Callback<ControlResponse> callback;
};

ControlResponse describe_corrupt_entry(const StoreEntry& entry, const Status& error) {
  return {make_error(StatusCode::kDataLoss, R"(record "{}": {})", entry.key, error.get_message())};
}

void add_health(WorkerContext& context, WorkerPage page,
                const Callback<ControlResponse>& callback) {
  const std::size_t worker_count = page.workers.size();
  if (worker_count == 0) {
    callback({.body = std::move(page)});
    return;
  }
  const auto pending = std::make_shared<PendingWorkerPage>(
      PendingWorkerPage{std::move(page), worker_count, callback});
  for (WorkerStatus& worker : pending->page.workers) {
    fetch_worker_health(context, worker.endpoint,
                        [pending, &worker](std::optional<WorkerHealth> health) {
                          worker.health = std::move(health);
                          if (--pending->pending_call_count == 0) {
                            pending->callback({.body = std::move(pending->page)});
                          }
                        });
  }
}

// `response` has one entry more than `limit` if another page follows.
ControlResponse make_match_page(const StoreResponse& response, std::size_t limit) {
  if (!response.is_answered) {
    return {response.get_status()};
  }
  MatchPage page{.has_more = response.entries.size() > limit};
  for (const StoreEntry& entry : response.entries | std::views::take(limit)) {
    const Result<MatchConfig> config = parse_match_config(entry.value);
    if (!config.is_ok()) {
      return describe_corrupt_entry(entry, config.get_status());
    }
    page.matches.push_back(summarize_match(entry.key.substr(kMatchKeyPrefix.size()), *config));
  }
  return {.body = std::move(page)};
}

}  // namespace

void list_matches(WorkerContext& context, const ListMatchesRequest& request,
                  const Callback<ControlResponse>& callback) {
  scan_match_records(context, request.after_match_id, request.limit + 1,
                     StorePriority::kInteractive,
                     [callback, limit = request.limit](const StoreResponse& response) {
                       callback(make_match_page(response, limit));
                     });
}

void list_workers(WorkerContext& context, const ListWorkersRequest& request,
                  const Callback<ControlResponse>& callback) {
  context.store.submit(
      {.kind = StoreRequest::Kind::kList,
       .key = std::string(kWorkerKeyPrefix) + request.cursor + '\0',
       .range_end = std::string(kWorkerKeyRangeEnd),
       .limit = request.limit + 1},
      [&context, callback, limit = request.limit](const StoreResponse& response, TimePoint) {
        if (!response.is_answered) {
          callback({response.get_status()});
          return;
        }
        WorkerPage page;
        for (const StoreEntry& entry : response.entries | std::views::take(limit)) {
          const Result<WorkerRecord> record = parse_worker_record(entry.value);
          if (!record.is_ok()) {
            callback(describe_corrupt_entry(entry, record.get_status()));
            return;
          }
          page.workers.push_back({record->endpoint, record->build});
        }
        if (response.entries.size() > limit) {
          page.next_cursor = response.entries[limit - 1].key.substr(kWorkerKeyPrefix.size());
        }
        add_health(context, std::move(page), callback);
      });
}

}  // namespace tickwire
