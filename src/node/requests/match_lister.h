// Lists the store's matches, after adding those that the nodes have not reported yet.
#pragma once

#include "node/requests/operation.h"

namespace tickwire {

class MatchLister {
 public:
  explicit MatchLister(ServiceContext& context) : context_(context) {}

  void list_matches(const ListMatchesRequest& request, const OperationPointer& operation);

 private:
  void read_page(const ListMatchesRequest& request, const OperationPointer& operation,
                 bool may_lack_matches);
  void add_unreported_matches(const ListMatchesRequest& request, const OperationPointer& operation);
  void report_matches_of_node(const WorkerEndpoint& node, Incarnation after_incarnation,
                              const Callback<Status>& callback);

  ServiceContext& context_;
  TimePoint search_time_ = TimePoint::min();  // The start of the last search that has succeeded.
};

}  // namespace tickwire
