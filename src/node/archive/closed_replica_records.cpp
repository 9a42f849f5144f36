#include "node/archive/closed_replica_records.h"

#include "replication/messages.h"
#include "replication/record_recovery.h"

namespace tickwire {
namespace {

// Two per replica. They cover hours of a full worker's matches, in less than 1 MB.
constexpr std::size_t kMaxIdCount = 1024;

}  // namespace

void ClosedReplicaRecords::add_record(ReplicaId replica_id, StoredConfig record) {
  const auto shared = std::make_shared<const StoredConfig>(std::move(record));
  for (const std::uint64_t id : {replica_id, shared->config.incarnation}) {
    if (id == 0 || shared->revision == 0) {
      continue;
    }
    const auto [entry, is_new] = records_.try_emplace(id, shared);
    if (is_new) {
      ids_.push_back(id);
    } else if (entry->second->revision < shared->revision) {
      entry->second = shared;
    }
  }
  for (; ids_.size() > kMaxIdCount; ids_.pop_front()) {
    records_.erase(ids_.front());
  }
}

std::optional<Bytes> ClosedReplicaRecords::make_notice(std::uint64_t id, ReplicaId notice_sender,
                                                       ByteSpan message) const {
  const auto entry = records_.find(id);
  replication::ReplicaMessage received;
  // A replica without a revision is being created or seeded, and does not act on a record.
  if (entry == records_.end() || !replication::decode_message(message, received) ||
      received.revision == 0 || received.revision >= entry->second->revision) {
    return std::nullopt;
  }
  // A replica that finds its record lost ends the match in its own copy of it. That shows who has
  // been replaced, but is no committed end for the members.
  const MatchConfig& config = entry->second->config;
  const bool may_be_uncommitted =
      replication::is_of_lost_record(config) || config.end_reason == kReplacedEndReason;
  if (may_be_uncommitted && config.has_member(received.sender)) {
    return std::nullopt;
  }
  Bytes notice;
  replication::encode_message({.sender = notice_sender,
                               .revision = entry->second->revision,
                               .config = config,
                               .body = replication::ConfigNotice{}},
                              notice);
  return notice;
}

}  // namespace tickwire
