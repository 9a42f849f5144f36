#include "node/archive/store_identity.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr std::uint8_t kFormatVersion = 1;
constexpr Duration kKeyCheckPollInterval = 20ms;
constexpr Duration kRetryDelay = 500ms;

// It is written once, and never changed.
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

// No copy from an earlier run belongs to a store whose identity is unreadable.
StoreIdentity parse_identity(WorkerContext& context, const StoreEntry& entry) {
  IdentityRecord record;
  if (!deserialize(to_byte_span(entry.value), record) || record.version != kFormatVersion) {
    return {.id = context.io.get_entropy().draw_id()};
  }
  const std::vector<std::uint64_t> own = list_key_fingerprints(*context.options.keyring);
  return {record.id, std::ranges::find_first_of(own, record.key_fingerprints) != own.end()};
}

void write_identity(WorkerContext& context, KeyMonitor& keys,
                    const Callback<StoreIdentity>& callback);

void identify_after_delay(WorkerContext& context, KeyMonitor& keys,
                          const Callback<StoreIdentity>& callback) {
  context.scheduler.run_after(context.draw_delay(kRetryDelay),
                              [=, &context, &keys] { identify_store(context, keys, callback); });
}

void submit_request(WorkerContext& context, KeyMonitor& keys, StoreRequest request,
                    const Callback<StoreIdentity>& callback) {
  request.key = kIdentityKey;
  request.priority = StorePriority::kUpkeep;
  context.store.submit(std::move(request),
                       [=, &context, &keys](const StoreResponse& response, TimePoint) {
                         if (!response.is_answered) {
                           identify_after_delay(context, keys, callback);
                         } else if (response.entries.empty()) {
                           write_identity(context, keys, callback);
                         } else {
                           callback(parse_identity(context, response.entries.front()));
                         }
                       });
}

// A store without an identity may be in use by another cluster that runs release 0.2.0. Its nodes
// reject this one's keys.
void write_identity(WorkerContext& context, KeyMonitor& keys,
                    const Callback<StoreIdentity>& callback) {
  const std::optional<std::size_t> rejection_count = keys.get_rejection_count();
  if (!rejection_count) {
    context.scheduler.run_after(kKeyCheckPollInterval,
                                [=, &context, &keys] { write_identity(context, keys, callback); });
  } else if (*rejection_count > 0) {
    keys.request_check();
    identify_after_delay(context, keys, callback);
  } else {
    const IdentityRecord record{
        .id = context.io.get_entropy().draw_id(),
        .key_fingerprints = list_key_fingerprints(*context.options.keyring)};
    submit_request(context, keys,
                   {.kind = StoreRequest::Kind::kCompareAndSwap,
                    .value = std::string(to_string_view(serialize(record)))},
                   callback);
  }
}

}  // namespace

void identify_store(WorkerContext& context, KeyMonitor& keys,
                    const Callback<StoreIdentity>& callback) {
  submit_request(context, keys, {}, callback);
}

}  // namespace tickwire
