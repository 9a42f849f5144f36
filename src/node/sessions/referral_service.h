// Answers connect requests for matches that have no replica on this worker. A client gets here when
// the replicas have moved faster than it could learn of them, and would otherwise be stranded.
#pragma once

#include <map>

#include "node/sessions/join_request.h"

namespace tickwire {

class ReferralService {
 public:
  explicit ReferralService(WorkerIo& io) : io_(io) {}

  // Without a lookup, every match is unknown.
  void set_lookup(LocationLookup lookup) { locate_match_ = std::move(lookup); }
  void handle_request(JoinRequest request, TimePoint now);

 private:
  struct Lookup {
    TimePoint end_time = kNever;  // Until the locator answers.
    std::optional<MatchLocation> location;
    std::vector<JoinRequest> waiting_requests;
  };

  void send_referral(JoinRequest& request, const std::optional<MatchLocation>& location);

  WorkerIo& io_;
  LocationLookup locate_match_;
  std::map<TokenMatchKey, Lookup> lookups_;  // Limits the rate of lookups.
};

}  // namespace tickwire
