#include "node/archive/store_identity.h"

#include <algorithm>

#include "node/control/replica_probe.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr Duration kKeyCheckPollInterval = 20ms;
constexpr Duration kProbeTimeout = 300ms;
constexpr Duration kRetryDelay = 500ms;

// The value of the store's identity key. It is written once, and never changed.
struct IdentityRecord {
  std::uint8_t version = kFormatVersion;
  StoreId id = 0;
  std::vector<std::uint64_t> key_fingerprints;
  TICKWIRE_FIELDS(version, id, key_fingerprints)
};

std::vector<std::uint64_t> list_key_fingerprints(const Keyring& keyring) {
  std::vector<std::uint64_t> fingerprints;
  for (const KeyId id : keyring.get_key_ids()) {
    const Secret derived = derive_secret(*keyring.find_key(id), "tickwire store", {});
    fingerprints.push_back(ByteReader(derived).read_fixed<std::uint64_t>());
  }
  return fingerprints;
}

// An unreadable record yields a random id, so that no existing copy is attributed to this store.
StoreIdentity parse_identity(WorkerContext& context, const StoreEntry& entry) {
  IdentityRecord record;
  if (!deserialize(to_byte_span(entry.value), record) || record.version != kFormatVersion) {
    return {.id = context.io.get_entropy().draw_id()};
  }
  const std::vector<std::uint64_t> own = list_key_fingerprints(*context.options.keyring);
  return {record.id, std::ranges::find_first_of(own, record.key_fingerprints) != own.end()};
}

class Identification : public std::enable_shared_from_this<Identification> {
 public:
  Identification(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys,
                 Callback<StoreIdentity> callback)
      : context_(context), directory_(directory), keys_(keys), callback_(std::move(callback)) {}

  void submit_request(StoreRequest request) {
    request.key = kIdentityKey;
    request.priority = StorePriority::kMaintenance;
    context_.store.submit(std::move(request), [this, self = shared_from_this()](
                                                  const StoreResponse& response, TimePoint) {
      if (!response.is_answered) {
        read_after_delay();
      } else if (response.entries.empty()) {
        check_own_build();
      } else {
        callback_(parse_identity(context_, response.entries.front()));
      }
    });
  }

 private:
  void read_after_delay() {
    context_.scheduler.run_after(context_.draw_delay(kRetryDelay),
                                 [self = shared_from_this()] { self->submit_request({}); });
  }

  // A store without an identity may be in use by another cluster that runs release 0.2.0, which
  // writes none. Such a cluster is detected by its nodes rejecting this node's keys.
  void check_own_build() {
    const std::optional<std::size_t> rejection_count = keys_.get_rejection_count();
    if (!rejection_count) {
      context_.scheduler.run_after(kKeyCheckPollInterval,
                                   [self = shared_from_this()] { self->check_own_build(); });
    } else if (*rejection_count > 0) {
      keys_.request_check();
      wait_for_other_cluster();
    } else {
      directory_.list_other_builds(
          std::bind_front(&Identification::check_other_builds, shared_from_this()));
    }
  }

  void check_other_builds(const WorkerDirectory::Sample& workers) {
    for (const WorkerEndpoint& worker : workers) {
      context_.rpc.call(worker, FindReplicaRequest{}, {kProbeTimeout}, [](const Result<bool>&) {});
    }
    context_.scheduler.run_after(
        workers.empty() ? 0s : kProbeTimeout,
        [this, self = shared_from_this(), workers, send_time = context_.get_now()] {
          if (std::ranges::any_of(workers, [&](const WorkerEndpoint& worker) {
                return keys_.has_other_keys(worker.id, send_time);
              })) {
            wait_for_other_cluster();
          } else {
            write_identity();
          }
        });
  }

  void write_identity() {
    const IdentityRecord record{
        .id = context_.io.get_entropy().draw_id(),
        .key_fingerprints = list_key_fingerprints(*context_.options.keyring)};
    submit_request({.kind = StoreRequest::Kind::kCompareAndSwap,
                    .value = std::string(to_string_view(serialize(record)))});
  }

  void wait_for_other_cluster() {
    read_after_delay();
    if (!std::exchange(has_reported_, true)) {
      context_.io.report_event(
          {.kind = NodeEventKind::kArchiveError,
           .time = context_.get_now(),
           .detail = "nodes with other cluster keys use this etcd.key_prefix; until they stop, "
                     "archive files of earlier runs are kept but not served"});
    }
  }

  WorkerContext& context_;
  WorkerDirectory& directory_;
  KeyMonitor& keys_;
  Callback<StoreIdentity> callback_;
  bool has_reported_ = false;
};

}  // namespace

void identify_store(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys,
                    const Callback<StoreIdentity>& callback) {
  std::make_shared<Identification>(context, directory, keys, callback)->submit_request({});
}

}  // namespace tickwire
