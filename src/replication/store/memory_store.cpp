#include "replication/store/memory_store.h"

namespace tickwire {

StoreResponse MemoryStore::execute(const StoreRequest& request) {
  using Kind = StoreRequest::Kind;
  if (request.kind == Kind::kList) {
    return list_entries(request);
  }
  const auto previous = entries_.find(request.key);
  const Revision revision = previous == entries_.end() ? 0 : previous->second.revision;
  const bool is_expected = revision == request.expected_revision;
  if (request.kind == Kind::kCompareAndSwap && is_expected) {
    entries_[request.key] = {.key = request.key, .value = request.value, .revision = ++revision_};
  } else if (request.kind == Kind::kCompareAndDelete && is_expected) {
    revision_ += entries_.erase(request.key);
  }

  StoreResponse response{.is_answered = true};
  if (const auto entry = entries_.find(request.key); entry != entries_.end()) {
    response.entries.push_back(entry->second);
  }
  return response;
}

StoreResponse MemoryStore::list_entries(const StoreRequest& request) const {
  StoreResponse response{.is_answered = true};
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
