// How a creator or a primary keeps the number of voters that the cluster's layout allows.
#pragma once

#include <memory>

#include "replication/replica_state.h"

namespace tickwire::replication {

class WitnessSelector {
 public:
  // `state` must outlive the selector.
  explicit WitnessSelector(ReplicaState& state) : state_(state) {}
  WitnessSelector(const WitnessSelector&) = delete;
  WitnessSelector& operator=(const WitnessSelector&) = delete;

  // Replaces the witnesses of `config` with the best available ones, and searches for more if they
  // do not suffice. Returns false while the caller should wait for that search.
  bool select_witnesses(MatchConfig& config, TimePoint now);
  // For a primary: proposes better witnesses, if there are any and no proposal is pending.
  void repair_witnesses(TimePoint now);

  // Keeps searches away from the machine of a voter that has just failed, for a short time.
  void exclude_machine(const std::string& machine, TimePoint now);

  [[nodiscard]] int get_desired_voter_count() const { return desired_voter_count_; }
  // True if the cluster cannot give the match its `failure_tolerance`, or if it tolerates the loss
  // of a zone and the current record does not.
  [[nodiscard]] bool has_layout_deficit() const;

 private:
  // A witness that has been created, and that no record has listed yet.
  struct Candidate {
    VoterEndpoint endpoint;
    TimePoint expiry_time;
  };

  [[nodiscard]] bool needs_replacement(const VoterEndpoint& witness, TimePoint now) const;
  [[nodiscard]] ClusterLayout get_layout(ReplicaConfiguration config) const;
  void dismiss_unused_candidates(const MatchConfig& config, TimePoint now);
  void start_search(const MatchConfig& config, int zone_limit, TimePoint now);
  void handle_search_result(const Result<VoterEndpoint>& result, bool can_relax_zones,
                            TimePoint now);
  void postpone_search(TimePoint now);

  ReplicaState& state_;
  std::vector<Candidate> candidates_;
  std::map<std::string, TimePoint> exclusion_end_times_;  // By machine.
  int desired_voter_count_ = 1;
  Revision checked_revision_ = 0;
  TimePoint check_time_ = TimePoint::min();
  TimePoint wait_end_time_ = kNever;  // Of the running series of searches.

  // Callbacks hold a weak reference, because they may outlive this object.
  std::shared_ptr<WitnessSelector*> self_ = std::make_shared<WitnessSelector*>(this);
  bool is_searching_ = false;
  bool allows_any_zone_ = false;  // For the next search.
  TimePoint search_time_ = TimePoint::min();
  Duration search_backoff_{};
};

}  // namespace tickwire::replication
