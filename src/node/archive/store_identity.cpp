#include "node/archive/store_identity.h"

#include <algorithm>

#include "node/archive/store_continuity.h"
#include "node/control/replica_probe.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr Duration kKeyCheckPollInterval = 20ms;
constexpr Duration kProbeTimeout = 300ms;
constexpr Duration kRetryDelay = 500ms;
constexpr std::size_t kMaxFingerprintCount = 1024;  // The oldest are dropped.

// The value of the store's identity key. Its id never changes.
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

class Identification : public std::enable_shared_from_this<Identification> {
 public:
  Identification(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys,
                 StoreId known_id, Callback<StoreIdentity> callback)
      : context_(context),
        directory_(directory),
        keys_(keys),
        known_id_(known_id),
        callback_(std::move(callback)) {}

  void submit_request(StoreRequest request) {
    request.key = kIdentityKey;
    if (!request.is_write()) {
      request.guards = {{std::string(kContinuityKey)}};
    }
    request.priority = StorePriority::kMaintenance;
    context_.store.submit(std::move(request), [this, self = shared_from_this()](
                                                  const StoreResponse& response, TimePoint) {
      if (!response.is_answered) {
        read_after_delay();
      } else if (response.entries.empty()) {
        has_continuity_ = !response.other_entries.empty();
        known_id_ == 0 ? check_own_build() : write_new_identity();
      } else {
        handle_identity(response.entries.front());
      }
    });
  }

 private:
  // An unreadable record yields a random id, so that no existing copy is attributed to this store.
  void handle_identity(const StoreEntry& entry) {
    IdentityRecord record;
    if (!deserialize(to_byte_span(entry.value), record) || record.version != kFormatVersion) {
      callback_({.id = known_id_ != 0 ? known_id_ : context_.io.get_entropy().draw_id()});
      return;
    }
    std::vector<std::uint64_t>& stored = record.key_fingerprints;
    std::vector<std::uint64_t> added = list_key_fingerprints(*context_.options.keyring);
    const bool has_own_keys = std::erase_if(added, [&](std::uint64_t fingerprint) {
                                return std::ranges::count(stored, fingerprint) > 0;
                              }) > 0;
    if (!added.empty() && (has_own_keys || record.id == known_id_)) {
      std::ranges::copy(added, std::back_inserter(stored));
      stored.erase(stored.begin(), stored.end() - std::min<std::ptrdiff_t>(std::ssize(stored),
                                                                           kMaxFingerprintCount));
      // A store that refuses the write must not keep the node from serving its copies.
      context_.store.submit(make_write_request(record, entry.revision));
    }
    callback_({record.id, has_own_keys});
  }

  static StoreRequest make_write_request(const IdentityRecord& record, Revision revision) {
    return {.kind = StoreRequest::Kind::kCompareAndSwap,
            .key = std::string(kIdentityKey),
            .value = std::string(to_string_view(serialize(record))),
            .expected_revision = revision,
            .priority = StorePriority::kMaintenance};
  }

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
            write_new_identity();
          }
        });
  }

  void write_new_identity() {
    if (!has_continuity_) {
      write_identity(format_first_period(context_.io.get_wall_time()));
    } else if (known_id_ != 0) {
      write_identity(std::nullopt);
    } else {
      // The store may be a backup from release 0.2.0, which replaces the store of later matches.
      read_continuity(
          context_, [this, self = shared_from_this()](const Result<ContinuityRecord>& continuity) {
            continuity.is_ok()
                ? write_identity(format_first_period(context_.io.get_wall_time(), *continuity))
                : read_after_delay();
          });
    }
  }

  void write_identity(const std::optional<std::string>& continuity) {
    const IdentityRecord record{
        .id = known_id_ != 0 ? known_id_ : context_.io.get_entropy().draw_id(),
        .key_fingerprints = list_key_fingerprints(*context_.options.keyring)};
    StoreRequest request = make_write_request(record, 0);
    if (continuity) {
      request.companion = {std::string(kContinuityKey), continuity};
    }
    submit_request(std::move(request));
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
  StoreId known_id_;
  Callback<StoreIdentity> callback_;
  bool has_continuity_ = false;
  bool has_reported_ = false;
};

}  // namespace

void identify_store(WorkerContext& context, WorkerDirectory& directory, KeyMonitor& keys,
                    StoreId known_id, const Callback<StoreIdentity>& callback) {
  std::make_shared<Identification>(context, directory, keys, known_id, callback)
      ->submit_request({});
}

}  // namespace tickwire
