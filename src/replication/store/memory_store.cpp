#include "replication/store/memory_store.h"

#include <algorithm>

namespace tickwire {

StoreResponse MemoryStore::execute(const StoreRequest& request) {
  using Kind = StoreRequest::Kind;
  if (request.kind == Kind::kList) {
    return list_entries(request);
  }
  const StoreTransaction transaction = make_transaction(request);
  apply_writes(transaction);
  std::vector<StoreEntry> entries;
  for (const StoreTransaction::Read& read : transaction.reads) {
    if (const auto entry = entries_.find(read.key); entry != entries_.end()) {
      entries.push_back(
          {read.key, read.has_value ? entry->second.value : "", entry->second.revision});
    }
  }
  StoreResponse response = make_response(request, std::move(entries));
  response.store_revision = revision_;
  return response;
}

// As in etcd, all changes of a transaction have one revision.
void MemoryStore::apply_writes(const StoreTransaction& transaction) {
  const auto is_expected = [&](const KeyRevision& expected) {
    const auto entry = entries_.find(expected.key);
    return (entry == entries_.end() ? 0 : entry->second.revision) == expected.revision;
  };
  if (!std::ranges::all_of(transaction.comparisons, is_expected)) {
    return;
  }
  if (const auto& expected = transaction.value_comparison) {
    const auto entry = entries_.find(expected->key);
    if (entry == entries_.end() || entry->second.value != expected->value) {
      return;
    }
  }
  const Revision revision = revision_ + 1;
  for (const auto& [key, value] : transaction.writes) {
    if (value) {
      entries_[key] = {key, *value, revision};
    }
    if (value || entries_.erase(key) > 0) {
      revision_ = revision;
    }
  }
}

StoreResponse MemoryStore::list_entries(const StoreRequest& request) const {
  StoreResponse response{.is_answered = true, .store_revision = revision_};
  for (auto entry = entries_.lower_bound(request.key);
       entry != entries_.end() && entry->first < request.range_end; ++entry) {
    response.entries.push_back(entry->second);
    if (response.entries.size() == request.limit) {
      break;
    }
  }
  return response;
}

}  // namespace tickwire
