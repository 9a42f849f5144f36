// The voters of one worker, and their entries in the journal.
#pragma once

#include <deque>
#include <set>

#include "node/services/worker_context.h"
#include "node/voting/voter_entry.h"
#include "node/voting/voter_id_range.h"
#include "node/voting/voting_messages.h"
#include "replication/consensus/voter.h"

namespace tickwire {

// An entry outlives its voter, also across restarts, until the store holds the match's final
// record: outcome recovery needs a report for every voter of a record.
class VoterTable final : private VoterHost {
 public:
  // Serves the calls of voting_messages.h that go to a worker.
  explicit VoterTable(WorkerContext& context);

  // Returns the id for the next call of create_voter, which must follow at once.
  [[nodiscard]] VoterId allocate_id() { return id_range_.allocate_id(); }
  // Creates the voter of the new replica `id`. Hold the pointer for as long as the Replica exists.
  std::shared_ptr<Voter> create_voter(const std::string& match_id, Incarnation incarnation,
                                      VoterId id);

  // Returns false if the message is malformed.
  bool handle_message(const Peer& source, const VoterEnvelope& envelope);
  // Call after WorkerContext::journal_progress has changed.
  void handle_journal_progress();
  // Declines new witnesses, and has the existing ones replaced.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }

  // True if no match would lose a voter that it needs if this worker stopped.
  [[nodiscard]] bool is_drained() const;
  [[nodiscard]] std::size_t count_witnesses() const;  // Of running matches.
  // Returns the record with which to refer a client, or null unless a listed voter knows that the
  // match is playing. It is valid until the next call that is not const.
  [[nodiscard]] const MatchConfig* find_running_config(Incarnation incarnation) const;

 private:
  struct Entry {
    std::shared_ptr<Voter> voter{};  // Null once it is dismissed or stopped.
    VoterEntry stored{};             // As last written.
    PublishedRecord published{};
    std::size_t undurable_write_count = 0;
    std::vector<Callback<ReportVoterRequest::Response>> report_callbacks{};
    bool sees_progress = false;    // As the control plane knows.
    bool may_supply_link = false;  // The same.
    bool is_released = false;
    TimePoint deletion_time = kNever;
  };
  struct PendingWrite {
    std::uint64_t record_number = 0;
    VoterId voter_id = 0;
    PublishedRecord record;
  };

  void send_voter_message(const WorkerEndpoint& destination, const VoterMessage& message) override;
  void store_record(const Voter& voter) override;

  void adopt_record(VoterId id, const MatchRecord& record);
  void write_id_range(const VoterIdRange& range);
  void recover_entries();
  void recover_unwritten_entry(VoterId id, const PublishedRecord& record);
  void restore_entry(VoterId id, const VoterEntry& stored);
  Entry& add_entry(const std::string& match_id, Incarnation incarnation, VoterId id);
  void write_entry(VoterId id, Entry& entry);
  // Tells the control plane of any change. `publishable_record` may be null.
  void publish_entry(VoterId id, Entry& entry, const PublishedRecord* publishable_record = nullptr);
  void send_update(VoterId id, const Entry& entry, bool is_deleted);
  VoterId create_witness(const CreateWitnessRequest& request);
  VoterDescription describe_voter(const DescribeVoterRequest& request);
  void report_voter(VoterId id, const Callback<ReportVoterRequest::Response>& respond);
  void release_voters(Incarnation incarnation);
  [[nodiscard]] std::vector<VoterId> list_voter_ids(Incarnation incarnation) const;
  [[nodiscard]] bool accepts_witnesses() const;
  [[nodiscard]] bool is_needed(const Entry& entry) const;
  void sweep_entries();

  WorkerContext& context_;
  VoterIdRange id_range_{.key = context_.io.get_entropy().draw_id()};
  std::uint64_t written_id_count_ = 0;           // The `used_count` of `id_range_` in the journal.
  std::vector<VoterIdRange> earlier_id_ranges_;  // Only on worker 0.
  std::map<VoterId, Entry> entries_;
  std::set<std::pair<Incarnation, VoterId>> ids_by_incarnation_;
  std::deque<PendingWrite> pending_writes_;
  bool is_draining_ = false;
  bool is_sweep_scheduled_ = false;
};

}  // namespace tickwire
