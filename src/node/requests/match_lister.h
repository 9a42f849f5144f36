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
  void fetch_records(const WorkerEndpoint& node, Incarnation after_incarnation,
                     const Callback<std::monostate>& callback);
  void report_records();
  void finish_search(const Status& status);

  ServiceContext& context_;
  std::vector<Callback<Status>> current_callbacks_;  // Of the search in progress.
  // That search may miss a match that was confirmed before these requests, so they share the next.
  std::vector<Callback<Status>> next_callbacks_;
  std::map<Incarnation, PublishedRecord> unreported_records_;
};

}  // namespace tickwire
