// The matches whose outcome depends on the voters' entries on this node's disk.
#pragma once

#include <set>

#include "node/voting/voter_registry.h"

namespace tickwire {

// Outcome recovery needs a report for every voter of a record, so a drain is complete only when
// each match has an outcome, has moved to other voters, or was given up by the backend.
class RequiredVotes {
 public:
  RequiredVotes(ServiceContext& context, VoterRegistry& registry)
      : context_(context), registry_(registry) {}

  [[nodiscard]] std::size_t count_matches() const;
  // Asks the store and the voters about those matches, unless it has just done so. Call it
  // repeatedly once the node's voters have stopped, because nobody informs them any more.
  void refresh_matches();

 private:
  [[nodiscard]] bool is_required(const LocalMatch& match) const;
  void update_record(const PublishedRecord& record);

  ServiceContext& context_;
  VoterRegistry& registry_;
  std::set<Incarnation> acknowledged_incarnations_;
  std::size_t pending_call_count_ = 0;
  TimePoint refresh_time_ = TimePoint::min();  // The earliest.
};

}  // namespace tickwire
