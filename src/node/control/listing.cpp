#include "node/control/listing.h"

#include <memory>

#include "node/control/worker_record.h"

namespace tickwire {
namespace {

constexpr Duration kHealthTimeout = 500ms;

// The page is complete when the last call that refers to it has finished.
struct PendingWorkerPage {
  WorkerPage page;
  std::size_t pending_call_count = 0;
  Callback<ControlResponse> callback;
};

// Requests one entry more than `limit`, and passes on at most `limit` and whether more follow.
void read_page(WorkerContext& context, StoreRequest request,
               const Callback<ControlResponse>& callback,
               std::function<void(std::span<const StoreEntry>, bool has_more)> handle_page) {
  const std::size_t limit = request.limit++;
  context.store.submit(std::move(request), [limit, callback, handle_page = std::move(handle_page)](
                                               const StoreResponse& response, TimePoint) {
    if (!response.is_answered) {
      callback({{StatusCode::kUnavailable, "the configuration store did not answer"}});
      return;
    }
    const std::span entries(response.entries);
    handle_page(entries.first(std::min(limit, entries.size())), entries.size() > limit);
  });
}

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
    context.rpc.call(worker.endpoint, GetHealthRequest{}, {kHealthTimeout},
                     [pending, &worker](const Result<WorkerHealth>& health) {
                       if (health.is_ok()) {
                         worker.health = *health;
                       }
                       if (--pending->pending_call_count == 0) {
                         pending->callback({.body = std::move(pending->page)});
                       }
                     });
  }
}

}  // namespace

StoreRequest make_match_list_request(std::string_view after_match_id, std::size_t limit) {
  return {.kind = StoreRequest::Kind::kList,
          .key = get_match_key(after_match_id) + '\0',
          .range_end = std::string(kMatchKeyRangeEnd),
          .limit = limit};
}

void list_matches(WorkerContext& context, const ListMatchesRequest& request,
                  const Callback<ControlResponse>& callback) {
  read_page(context, make_match_list_request(request.after_match_id, request.limit), callback,
            [callback](std::span<const StoreEntry> entries, bool has_more) {
              MatchPage page{.has_more = has_more};
              for (const StoreEntry& entry : entries) {
                const Result<MatchConfig> config = parse_match_config(entry.value);
                if (!config.is_ok()) {
                  callback(describe_corrupt_entry(entry, config.get_status()));
                  return;
                }
                page.matches.push_back(
                    summarize_match(entry.key.substr(kMatchKeyPrefix.size()), *config));
              }
              callback({.body = std::move(page)});
            });
}

void list_workers(WorkerContext& context, const ListWorkersRequest& request,
                  const Callback<ControlResponse>& callback) {
  read_page(context,
            {.kind = StoreRequest::Kind::kList,
             .key = std::string(kWorkerKeyPrefix) + request.cursor + '\0',
             .range_end = std::string(kWorkerKeyRangeEnd),
             .limit = request.limit},
            callback, [&context, callback](std::span<const StoreEntry> entries, bool has_more) {
              WorkerPage page;
              for (const StoreEntry& entry : entries) {
                const Result<WorkerRecord> record = parse_worker_record(entry.value);
                if (!record.is_ok()) {
                  callback(describe_corrupt_entry(entry, record.get_status()));
                  return;
                }
                page.workers.push_back({record->endpoint, record->build});
              }
              page.next_cursor = has_more ? entries.back().key.substr(kWorkerKeyPrefix.size()) : "";
              add_health(context, std::move(page), callback);
            });
}

}  // namespace tickwire
