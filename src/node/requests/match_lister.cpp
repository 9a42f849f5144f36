#include "node/requests/match_lister.h"

#include "node/outbox/outbox_messages.h"
#include "node/requests/results.h"
#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"
#include "node/voting/quorum_probe.h"
#include "replication/match_attributes.h"

namespace tickwire {
namespace {

ControlResponse make_match_page(const Result<StoredMatches>& stored) {
  if (!stored.is_ok()) {
    return {stored.get_status()};
  }
  if (stored->is_recovering) {
    return {Status(StatusCode::kUnavailable,
                   "the store is in recovery mode, so it may lack matches or their outcomes")};
  }
  MatchPage page{.has_more = stored->has_more, .next_after_match_id = stored->last_match_id};
  for (const StoredMatch& row : stored->matches) {
    MatchSummary& summary = page.matches.emplace_back(summarize_row(row));
    if (summary.phase == MatchPhase::kRunning) {
      summary.free_seat_count = row.free_seat_count;
    }
  }
  return {.body = std::move(page)};
}

}  // namespace

void MatchLister::list_matches(const ListMatchesRequest& request,
                               const OperationPointer& operation) {
  if (!request.after_match_id.empty()) {
    read_page(request, operation);
    return;
  }
  next_callbacks_.emplace_back([=, this](const Status& status) {
    if (status.is_ok()) {
      read_page(request, operation);
    } else {
      operation->respond_or_retry([=, this] { list_matches(request, operation); }, {status});
    }
  });
  start_search();
}

void MatchLister::read_page(const ListMatchesRequest& request, const OperationPointer& operation) {
  context_.store.submit(StoreListMatches{request.after_match_id, request.limit, request.filter,
                                         context_.last_heartbeat},
                        [=, this](const Result<StoredMatches>& stored) {
                          operation->respond_or_retry(
                              [=, this] { list_matches(request, operation); },
                              make_match_page(stored));
                        });
}

void MatchLister::start_search() {
  if (!current_callbacks_.empty() || next_callbacks_.empty()) {
    return;
  }
  current_callbacks_.swap(next_callbacks_);
  scatter_gather<std::monostate>(
      context_.nodes->get_nodes(),
      [this](const auto& node, const Callback<std::monostate>& respond) {
        fetch_records(resolve_control_plane(context_, *node), 0, respond);
      },
      [this](const auto& /*replies*/) { report_records(); });
}

// A silent node is no error, because each of its matches has a voter on another machine.
void MatchLister::fetch_records(const WorkerEndpoint& node, Incarnation after_incarnation,
                                const Callback<std::monostate>& callback) {
  context_.rpc.call(node, ListUnreportedMatchesRequest{after_incarnation}, {kPeerCallTimeout},
                    [=, this](const Result<std::vector<PublishedRecord>>& records) {
                      if (!records.is_ok()) {
                        callback({});
                        return;
                      }
                      for (const PublishedRecord& record : *records) {
                        PublishedRecord& newest = unreported_records_[record.config.incarnation];
                        if (record.supersedes(newest)) {
                          newest = record;
                        }
                      }
                      records->size() == kMaxUnreportedMatchesPerResponse
                          ? fetch_records(node, records->back().config.incarnation, callback)
                          : callback({});
                    });
}

void MatchLister::report_records() {
  StoreReportMatches request;
  while (!unreported_records_.empty() && request.reports.size() < kMaxReportsPerRequest) {
    const auto entry = unreported_records_.extract(unreported_records_.begin());
    const PublishedRecord& record = entry.mapped();
    request.reports.push_back(
        {.match_id = record.match_id,
         .revision = record.revision,
         .record = record.config,
         .creation_time = read_match_attributes(record.config).creation_time});
  }
  if (request.reports.empty()) {
    finish_search({});
    return;
  }
  context_.store.submit(std::move(request), [this](const auto& receipts) {
    receipts.is_ok() ? report_records() : finish_search(receipts.get_status());
  });
}

void MatchLister::finish_search(const Status& status) {
  unreported_records_.clear();
  for (const Callback<Status>& callback : std::exchange(current_callbacks_, {})) {
    callback(status);
  }
  start_search();
}

}  // namespace tickwire
