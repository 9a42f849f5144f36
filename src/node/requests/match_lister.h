// Lists the store's matches, after adding those that the nodes have not reported yet.
#pragma once

#include <map>

#include "node/requests/operation.h"
#include "node/voting/published_record.h"

namespace tickwire {

class MatchLister {
 public:
  explicit MatchLister(ServiceContext& context) : context_(context) {}

  void list_matches(const ListMatchesRequest& request, const OperationPointer& operation);

 private:
  void read_page(const ListMatchesRequest& request, const OperationPointer& operation);

  // The steps of a search of all nodes, in order. At most one search is in progress.
  void start_search();
  // `callback` gets false if the node has not answered.
  template <class Request>
  void fetch_records(const WorkerEndpoint& node, Request request, Duration timeout,
                     const Callback<bool>& callback);
  void report_records();
  void finish_search(const Status& status);

  ServiceContext& context_;
  std::vector<Callback<Status>> current_callbacks_;  // Of the search in progress.
  // That search may miss a match that was confirmed before these requests, so they share the next.
  std::vector<Callback<Status>> next_callbacks_;
  bool has_silent_quorum_ = false;  // Of the ListingCommittee, in the last search.
  std::map<Incarnation, PublishedRecord> unreported_records_;
};

}  // namespace tickwire
