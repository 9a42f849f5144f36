// Keeps this worker's record under one key of the configuration store.
#pragma once

#include "node/control/worker_record.h"
#include "node/services/worker_context.h"

namespace tickwire {

// Deletes the key in its machine's range of the worker whose key in its build's range is `entry`.
// `callback` gets the last response. Requires that `entry` has a valid record.
void delete_machine_key(WorkerContext& context, const StoreEntry& entry, StorePriority priority,
                        std::function<void(const StoreResponse&, TimePoint)> callback);

class WorkerRegistration {
 public:
  // Writes the record, reads it about every `verification_interval`, and restores it if it is
  // missing. Calls `handle_verification`, if set, each time the record is known to be there.
  WorkerRegistration(WorkerContext& context, const WorkerKeyRange& range,
                     Duration verification_interval,
                     std::function<void()> handle_verification = {});

  [[nodiscard]] bool is_registered() const { return is_registered_; }
  // Returns the revision of the first registration. Requires that there has been one.
  [[nodiscard]] Revision get_first_revision() const { return first_revision_; }
  // True if the key has held the record of another process, such as an earlier one of this node.
  [[nodiscard]] bool has_found_other_record() const { return has_found_other_record_; }
  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] const std::string& get_key() const { return key_; }
  // Reads the record now, unless it is being written.
  void verify();
  // While suspended, the record is kept deleted instead.
  void set_suspended(bool is_suspended);
  // Makes one request to delete the record, and then calls `callback`.
  void deregister(std::function<void()> callback);

 private:
  void submit_request(StoreRequest::Kind kind);
  void read_after(Duration mean_delay);
  void handle_response(const StoreResponse& response);
  void probe_owner(const StoreEntry& entry);
  void replace_record(const StoreEntry& entry);
  void report_duplicate_name(const StoreEntry& entry);

  WorkerContext& context_;
  std::string key_;
  std::string record_;
  Duration verification_interval_;
  std::function<void()> handle_verification_;
  Revision revision_ = 0;
  Revision first_revision_ = 0;
  Duration retry_delay_{};
  std::uint64_t request_count_ = 0;  // A request supersedes earlier ones and their timers.
  bool is_write_pending_ = false;
  bool is_registered_ = false;
  bool has_found_other_record_ = false;
  bool is_key_taken_ = false;  // At `revision_`, the key has the record of another process.
  bool has_reported_owner_ = false;
  bool is_suspended_ = false;
  bool is_deregistered_ = false;
};

}  // namespace tickwire
