// Reads of a match's key, and proposals to change it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "common/time.h"
#include "replication/store/store_client.h"
#include "replication/store/stored_config.h"

namespace tickwire::replication {

// A compare-and-swap that timed out may still commit. So there is one proposal per revision, which
// is resent unchanged until the revision moves.
class ConfigChannel {
 public:
  // Called after every response: with the key's value, or with kUnavailable if the store did not
  // answer or the value is unreadable, or with kDataLoss if the store has lost a committed
  // revision, or with kFailedPrecondition if the proposed creation can no longer commit.
  using Listener = std::function<void(const Result<StoredConfig>&, TimePoint now)>;

  ConfigChannel(std::string match_id, StoreClient& store, Listener listener);
  ConfigChannel(const ConfigChannel&) = delete;
  ConfigChannel& operator=(const ConfigChannel&) = delete;

  // Reads the key unless a read was answered within `max_age`, or an urgent request is in
  // progress. The caller repeats the call for as long as it needs the answer.
  void refresh(Duration max_age, TimePoint now);
  bool poll_availability(Duration max_age) { return store_.poll_availability(max_age); }
  [[nodiscard]] StoreClient& get_client() const { return store_; }
  [[nodiscard]] bool accepts_writes() const { return store_.accepts_writes(); }
  // Requires that no proposal is pending. `current` is the configuration at the known revision.
  void propose(const MatchConfig& current, MatchConfig config, StorePriority priority,
               bool is_handover, TimePoint now);
  // Requires is_key_missing. Makes the pending proposal, or else the next, create the key.
  void start_restoration(TimePoint now);
  // Requires is_key_missing, which means that the proposal can no longer commit.
  void drop_proposal() { proposal_.reset(); }
  // Records the newest known revision, which decides a pending proposal.
  void set_revision(Revision revision);
  void resend_proposal_if_due(TimePoint now);

  // Returns the pending proposal, or nullptr.
  [[nodiscard]] const MatchConfig* get_proposal() const {
    return proposal_ ? &*proposal_ : nullptr;
  }
  [[nodiscard]] bool has_answered_since(TimePoint time) const {
    return answer_time_ && *answer_time_ >= time;
  }
  // True from an answer that the key of the known revision has been deleted, until it exists again.
  // The key is polled meanwhile.
  [[nodiscard]] bool is_key_missing() const { return is_key_missing_; }
  [[nodiscard]] bool is_restoring() const { return is_restoring_; }
  // As the last restoration found it. A change means that the key has existed again meanwhile.
  [[nodiscard]] Revision get_claim_revision() const { return claim_revision_; }
  // Of the last request that was answered.
  [[nodiscard]] Duration get_latency() const { return latency_; }
  [[nodiscard]] TimePoint get_next_deadline() const {
    return (proposal_ || is_key_missing_) && !is_request_pending_ ? retry_time_ : kNever;
  }

 private:
  struct Submission {
    std::uint64_t number = 0;
    Revision min_revision = 0;
    TimePoint time;
    bool creates_key = false;
  };

  void submit_request(TimePoint now);
  void handle_response(const StoreResponse& response, const Submission& submission, TimePoint now);
  void handle_creation_without_record(const StoreEntry& claim, TimePoint now);
  Status update_expected_value(const StoredConfig& stored);

  std::string match_id_;
  StoreClient& store_;
  std::optional<KeyRevision> creation_guard_;
  Listener listener_;
  // Callbacks hold a weak reference, because they may outlive this object.
  std::shared_ptr<ConfigChannel*> self_ = std::make_shared<ConfigChannel*>(this);

  Revision revision_ = 0;
  Revision claim_revision_ = 0;
  std::optional<MatchConfig> proposal_;
  StoredConfig expected_record_;  // The record that the proposal replaces.
  bool is_handover_ = false;      // Of the proposal.
  bool is_key_missing_ = false;
  bool is_restoring_ = false;
  std::uint64_t request_count_ = 0;
  // Of the latest request.
  StorePriority priority_ = StorePriority::kFailover;
  bool is_request_pending_ = false;
  TimePoint retry_time_ = TimePoint::min();
  std::optional<TimePoint> answer_time_;
  Duration latency_{};
};

}  // namespace tickwire::replication
