// Makes a new match with a generated id visible to every list, before its creation is confirmed.
#pragma once

#include <deque>
#include <map>

#include "node/requests/operation.h"
#include "node/voting/published_record.h"

namespace tickwire {

// To a member of the ListingCommittee. The response has the records that it holds, and is paged
// like that of ListUnreportedMatchesRequest.
struct ListHeldRecordsRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kListHeldRecords;
  using Response = std::vector<PublishedRecord>;

  Incarnation after_incarnation = 0;
  TICKWIRE_FIELDS(after_incarnation)
};

// For a record that this node knows only from another node.
[[nodiscard]] MatchReport make_match_report(const PublishedRecord& record);

// One per control plane. It holds its own records and those of other nodes in memory, until the
// store has confirmed them.
class CreationPublisher {
 public:
  explicit CreationPublisher(ServiceContext& context);

  // Calls `callback` once the store or a quorum of the ListingCommittee has `record`, unless
  // `operation` completes first.
  void publish_record(const PublishedRecord& record, const OperationPointer& operation,
                      std::function<void()> callback);
  // Calls `callback` at once, unless the last calls to both have failed. It then waits for either,
  // so that an isolated node starts no matches that it cannot confirm.
  void wait_until_available(const OperationPointer& operation, std::function<void()> callback);

 private:
  struct Publication;
  using PublicationPointer = std::shared_ptr<Publication>;
  struct HeldRecord {
    PublishedRecord record;
    std::weak_ptr<Publication> publication{};
  };

  void call_committee(const PublicationPointer& publication);
  void hold_record(const PublishedRecord& record, const PublicationPointer& publication = {});
  void report_records();
  void handle_receipts(const std::vector<Incarnation>& incarnations,
                       const Result<std::vector<MatchReceipt>>& receipts);

  ServiceContext& context_;
  std::map<Incarnation, HeldRecord> records_;
  std::deque<Incarnation> report_queue_;  // The keys of `records_` that no request has, by age.
  bool is_reporting_ = false;             // Also during the delay after a failure.
  std::optional<TimePoint> store_failure_time_;  // Of the first of consecutive failures.
  bool has_committee_failed_ = false;
};

}  // namespace tickwire
