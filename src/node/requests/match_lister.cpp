#include "node/requests/match_lister.h"

#include "node/outbox/outbox_messages.h"
#include "node/requests/creation_publisher.h"
#include "node/requests/listing_committee.h"
#include "node/requests/results.h"
#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"
#include "node/voting/quorum_probe.h"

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
    const auto repeat = [=, this] { list_matches(request, operation); };
    if (!status.is_ok()) {
      operation->respond_or_retry(repeat, {status});
    } else if (has_silent_quorum_ && request.filter.phase != MatchPhase::kUnresolved) {
      // Only a match with a row can be unresolved.
      operation->schedule_retry(
          "a majority of the machines does not answer, and may have created matches that the "
          "store lacks",
          repeat);
    } else {
      read_page(request, operation);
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
  const auto search_voters = [this](bool has_enough_answers) {
    has_silent_quorum_ = !has_enough_answers;
    // The voters also have the later records. A silent node is no error.
    scatter_gather<bool>(
        context_.nodes->get_nodes(),
        [this](const auto& node, const Callback<bool>& respond) {
          fetch_records(resolve_control_plane(context_, *node), ListUnreportedMatchesRequest{},
                        kPeerCallTimeout, respond);
        },
        [this](const auto& /*replies*/) { report_records(); });
  };
  ListingCommittee(context_).call_member_of_each_quorum(
      [this](const WorkerEndpoint& member, const Callback<bool>& respond) {
        fetch_records(member, ListHeldRecordsRequest{}, kCommitteeCallTimeout, respond);
      },
      search_voters);
}

template <class Request>
void MatchLister::fetch_records(const WorkerEndpoint& node, Request request, Duration timeout,
                                const Callback<bool>& callback) {
  context_.rpc.call(
      node, request, {timeout}, [=, this](const Result<std::vector<PublishedRecord>>& records) {
        if (!records.is_ok() || current_callbacks_.empty()) {
          callback(false);
          return;
        }
        for (const PublishedRecord& record : *records) {
          PublishedRecord& newest = unreported_records_[record.config.incarnation];
          if (record.supersedes(newest)) {
            newest = record;
          }
        }
        records->size() == kMaxUnreportedMatchesPerResponse
            ? fetch_records(node, Request{records->back().config.incarnation}, timeout, callback)
            : callback(true);
      });
}

void MatchLister::report_records() {
  StoreReportMatches request;
  while (!unreported_records_.empty() && request.reports.size() < kMaxReportsPerRequest) {
    const auto entry = unreported_records_.extract(unreported_records_.begin());
    request.reports.push_back(make_match_report(entry.mapped()));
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
