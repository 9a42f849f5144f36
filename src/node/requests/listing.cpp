#include "node/control/listing.h"

#include <memory>
#include <ranges>

#include "node/control/match_scan.h"
#include "node/control/worker_health.h"
#include "node/control/worker_record.h"

namespace tickwire {
namespace {

// Parsing a record takes about 25 us, so a longer page would delay the worker's ticks.
constexpr std::size_t kMaxInlineEntryCount = 64;
// A worker parses one long page at a time, because that thread may share the worker's core.
constexpr Duration kParserPollInterval = 5ms;
constexpr Duration kParserWaitTimeout = 2s;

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

// In both functions, `response` has one entry more than `limit` if another page follows.
ControlResponse make_match_page(const StoreResponse& response, std::size_t limit) {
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

ControlResponse make_worker_page(const StoreResponse& response, std::size_t limit) {
  WorkerPage page;
  for (const StoreEntry& entry : response.entries | std::views::take(limit)) {
    const Result<WorkerRecord> record = parse_worker_record(entry.value);
    if (!record.is_ok()) {
      return describe_corrupt_entry(entry, record.get_status());
    }
    page.workers.push_back({record->endpoint, record->build});
  }
  if (response.entries.size() > limit) {
    page.next_cursor = response.entries[limit - 1].key.substr(kWorkerKeyPrefix.size());
  }
  return {.body = std::move(page)};
}

void start_parser(WorkerContext& context,
                  const std::shared_ptr<std::function<ControlResponse()>>& parse,
                  TimePoint deadline, const Callback<ControlResponse>& callback) {
  if (context.background.count_tasks(BackgroundWork::kListing) == 0) {
    // The continuation owns its handle, so nothing cancels it.
    const auto handle = std::make_shared<BackgroundHandle>();
    *handle = context.background.submit(
        BackgroundWork::kListing, std::move(*parse),
        [handle, callback](ControlResponse page) { callback(std::move(page)); });
  } else if (context.get_now() < deadline) {
    context.scheduler.run_after(
        kParserPollInterval, [=, &context] { start_parser(context, parse, deadline, callback); });
  } else {
    callback({Status(StatusCode::kUnavailable, "this node is still reading other pages")});
  }
}

// Calls `callback(make_page(response, limit))`, or `callback` with an error.
void parse_page(WorkerContext& context, const StoreResponse& response, std::size_t limit,
                decltype(&make_match_page) make_page, const Callback<ControlResponse>& callback) {
  if (!response.is_answered) {
    callback({response.get_status()});
  } else if (response.entries.size() <= kMaxInlineEntryCount) {
    callback(make_page(response, limit));
  } else {
    start_parser(context, std::make_shared<std::function<ControlResponse()>>([=] {
                   return make_page(response, limit);
                 }),
                 context.get_now() + kParserWaitTimeout, callback);
  }
}

}  // namespace

void list_matches(WorkerContext& context, const ListMatchesRequest& request,
                  const Callback<ControlResponse>& callback) {
  scan_match_records(context, request.after_match_id, request.limit + 1,
                     StorePriority::kInteractive,
                     [&context, callback, limit = request.limit](const StoreResponse& response) {
                       parse_page(context, response, limit, make_match_page, callback);
                     });
}

void list_workers(WorkerContext& context, const ListWorkersRequest& request,
                  const Callback<ControlResponse>& callback) {
  const auto complete_page = [&context, callback](ControlResponse response) {
    if (response.status.is_ok()) {
      add_health(context, std::get<WorkerPage>(std::move(response.body)), callback);
    } else {
      callback(std::move(response));
    }
  };
  context.store.submit(
      {.kind = StoreRequest::Kind::kList,
       .key = std::string(kWorkerKeyPrefix) + request.cursor + '\0',
       .range_end = std::string(kWorkerKeyRangeEnd),
       .limit = request.limit + 1},
      [&context, complete_page, limit = request.limit](const StoreResponse& response, TimePoint) {
        parse_page(context, response, limit, make_worker_page, complete_page);
      });
}

}  // namespace tickwire
