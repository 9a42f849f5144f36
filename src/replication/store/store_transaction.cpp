#include "replication/store/store_transaction.h"

namespace tickwire {

bool needs_transaction(const StoreRequest& request) {
  return request.is_write() || !request.guards.empty();
}

StoreTransaction make_transaction(const StoreRequest& request, const std::string& key_prefix) {
  const std::string key = key_prefix + request.key;
  StoreTransaction transaction{.reads = {{key}}};
  if (request.is_write()) {
    const bool is_deletion = request.kind == StoreRequest::Kind::kCompareAndDelete;
    transaction.comparisons.push_back({key, request.expected_revision});
    if (request.expected_revision != 0 && !request.expected_value.empty()) {
      transaction.value_comparison = {key, request.expected_value};
    }
    transaction.writes.push_back({key, is_deletion ? std::nullopt : std::optional(request.value)});
  }
  const bool has_companion = request.is_write() && request.companion;
  if (has_companion) {
    transaction.writes.push_back({key_prefix + request.companion->key, request.companion->value});
    transaction.reads.push_back({key_prefix + request.companion->key});
  }
  for (const KeyRevision& guard : request.guards) {
    if (request.is_write()) {
      transaction.comparisons.push_back({key_prefix + guard.key, guard.revision});
    }
    if (!has_companion || guard.key != request.companion->key) {
      transaction.reads.push_back({key_prefix + guard.key, /*has_value=*/false});
    }
  }
  return transaction;
}

StoreResponse make_response(const StoreRequest& request, std::vector<StoreEntry> entries) {
  StoreResponse response{.is_answered = true};
  for (StoreEntry& entry : entries) {
    const bool is_requested = request.kind == StoreRequest::Kind::kList || entry.key == request.key;
    (is_requested ? response.entries : response.other_entries).push_back(std::move(entry));
  }
  return response;
}

}  // namespace tickwire
