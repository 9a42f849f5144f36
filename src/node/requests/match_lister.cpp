#include "node/requests/match_lister.h"

#include "node/outbox/outbox_messages.h"
#include "node/requests/results.h"
#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"
#include "node/voting/quorum_probe.h"
#include "replication/match_attributes.h"

namespace tickwire {
namespace {

// In a larger cluster, a list asks the nodes only after a failure of the store.
constexpr std::size_t kMaxSearchedNodeCount = 32;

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
  const bool is_first_page = request.after_match_id.empty();
  if (is_first_page && context_.nodes->get_nodes().size() <= kMaxSearchedNodeCount) {
    add_unreported_matches(request, operation);
  } else {
    read_page(request, operation, is_first_page);
  }
}

void MatchLister::read_page(const ListMatchesRequest& request, const OperationPointer& operation,
                            bool may_lack_matches) {
  context_.store.submit(
      StoreListMatches{request.after_match_id, request.limit, request.filter,
                       context_.last_heartbeat},
      [=, this](const Result<StoredMatches>& stored) {
        if (!stored.is_ok()) {
          context_.last_store_failure_time = context_.get_now();
        } else if (may_lack_matches && context_.last_store_failure_time > search_time_) {
          add_unreported_matches(request, operation);
          return;
        }
        operation->respond_or_retry([=, this] { list_matches(request, operation); },
                                    make_match_page(stored));
      });
}

void MatchLister::add_unreported_matches(const ListMatchesRequest& request,
                                         const OperationPointer& operation) {
  scatter_gather<Status>(
      context_.nodes->get_nodes(),
      [this](const auto& node, const Callback<Status>& respond) {
        report_matches_of_node(resolve_control_plane(context_, *node), 0, respond);
      },
      [=, this, start_time = context_.get_now()](const GatheredReplies<Status>& statuses) {
        for (const std::optional<Status>& status : statuses) {
          if (status && !status->is_ok()) {
            operation->respond_or_retry([=, this] { list_matches(request, operation); }, {*status});
            return;
          }
        }
        search_time_ = std::max(search_time_, start_time);
        read_page(request, operation, /*may_lack_matches=*/false);
      });
}

// A silent node is no error, because each of its matches has a voter on another machine.
void MatchLister::report_matches_of_node(const WorkerEndpoint& node, Incarnation after_incarnation,
                                         const Callback<Status>& callback) {
  context_.rpc.call(
      node, ListUnreportedMatchesRequest{after_incarnation}, {kPeerCallTimeout},
      [=, this](const Result<std::vector<PublishedRecord>>& records) {
        if (!records.is_ok() || records->empty()) {
          callback({});
          return;
        }
        StoreReportMatches request;
        for (const PublishedRecord& record : *records) {
          request.reports.push_back(
              {.match_id = record.match_id,
               .revision = record.revision,
               .record = record.config,
               .creation_time = read_match_attributes(record.config).creation_time});
        }
        context_.store.submit(
            std::move(request),
            [=, this, has_more = records->size() == kMaxUnreportedMatchesPerResponse,
             last_incarnation = records->back().config.incarnation](const auto& receipts) {
              receipts.is_ok() && has_more
                  ? report_matches_of_node(node, last_incarnation, callback)
                  : callback(receipts.get_status());
            });
      });
}

}  // namespace tickwire
