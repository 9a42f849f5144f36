// The first primary's stage before its match exists: it loads and starts the game, and answers the
// placements that wait for the outcome.
#pragma once

#include "node/placement/placement_calls.h"
#include "node/replica/replica_context.h"

namespace tickwire {

class MatchCreation {
 public:
  // Starts the replica's creation. `choose_start_time` staggers the match once it exists.
  MatchCreation(const ReplicaContext& context, std::function<TimePoint()> choose_start_time);

  void add_callback(Callback<HostReplicaResponse> callback);
  void record_load_failure() { has_load_failed_ = true; }

  // Call whenever the replica may have changed. Returns true once all callbacks have the outcome.
  // `is_record_durable` is true once the disk of the replica's voter has a record.
  bool poll_outcome(bool is_record_durable);
  [[nodiscard]] bool has_match_started() const { return start_time_.has_value(); }
  // True if the store has not confirmed the id within kRegistrationReportDelay.
  [[nodiscard]] bool is_registration_overdue() const;

 private:
  void answer_callbacks(const HostReplicaResponse& response);

  const ReplicaContext& context_;
  std::function<TimePoint()> choose_start_time_;
  std::vector<Callback<HostReplicaResponse>> callbacks_;
  std::optional<TimePoint> start_time_;         // When the replica became the primary.
  std::optional<TimePoint> registration_time_;  // When the registration began.
  bool has_load_failed_ = false;
};

// Serves ReplicaHost::register_match. Repeats an uncertain request until `owner` has expired.
void register_match_id(ServiceContext& context, const std::string& match_id,
                       const MatchRecord& record, std::weak_ptr<void> owner,
                       ReplicaHost::RegistrationCallback callback);

// For a primary whose match exists.
HostReplicaResponse make_creation_response(const std::string& match_id, ReplicaId replica_id,
                                           const Replica& replica);

}  // namespace tickwire
