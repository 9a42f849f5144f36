#include "node/requests/creation_publisher.h"

#include "node/outbox/outbox_messages.h"
#include "node/requests/listing_committee.h"
#include "node/services/retry_policy.h"
#include "replication/match_attributes.h"

namespace tickwire {
namespace {

// A store that answers within this time saves the calls to the committee.
constexpr Duration kCommitteeDelay = 50ms;
// Bounds the memory in a long outage. A list then finds an older match only at its voters.
constexpr std::size_t kMaxHeldRecordCount = 65'536;
constexpr RetryPolicy kReportRetryPolicy{.min_delay = 100ms, .max_delay = 1s};

// To a member of the ListingCommittee. Without a record, it only tests whether the member answers.
struct HoldRecordRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kHoldRecord;
  using Response = std::monostate;

  std::optional<PublishedRecord> record;
  TICKWIRE_FIELDS(record)
};

}  // namespace

struct CreationPublisher::Publication {
  void run_callback() {
    if (callback) {
      std::exchange(callback, nullptr)();
    }
  }

  HoldRecordRequest request;
  OperationPointer operation;
  std::function<void()> callback;  // Empty once it has been called.
};

MatchReport make_match_report(const PublishedRecord& record) {
  return {.match_id = record.match_id,
          .revision = record.revision,
          .record = record.config,
          .creation_time = read_match_attributes(record.config).creation_time};
}

CreationPublisher::CreationPublisher(ServiceContext& context) : context_(context) {
  context_.rpc.serve<HoldRecordRequest>([this](const auto& request, const auto& respond) {
    if (request.record) {
      hold_record(*request.record);
    }
    respond({});
  });
  context_.rpc.serve<ListHeldRecordsRequest>([this](const auto& request, const auto& respond) {
    std::vector<PublishedRecord> page;
    for (auto position = records_.upper_bound(request.after_incarnation);
         position != records_.end() && page.size() < kMaxUnreportedMatchesPerResponse; ++position) {
      page.push_back(position->second.record);
    }
    respond(std::move(page));
  });
}

void CreationPublisher::publish_record(const PublishedRecord& record,
                                       const OperationPointer& operation,
                                       std::function<void()> callback) {
  const auto publication =
      std::make_shared<Publication>(Publication{{record}, operation, std::move(callback)});
  hold_record(record, publication);
  context_.scheduler.run_after(
      store_failure_time_ ? Duration() : kCommitteeDelay,
      std::bind_front(&CreationPublisher::call_committee, this, publication));
}

void CreationPublisher::wait_until_available(const OperationPointer& operation,
                                             std::function<void()> callback) {
  if (store_failure_time_ && has_committee_failed_) {
    call_committee(std::make_shared<Publication>(Publication{{}, operation, std::move(callback)}));
  } else {
    callback();
  }
}

void CreationPublisher::call_committee(const PublicationPointer& publication) {
  if (!publication->request.record && !store_failure_time_) {
    publication->run_callback();
  }
  if (!publication->callback) {
    return;
  }
  const std::string cause = "this node reaches neither the store nor a majority of the machines";
  publication->operation->set_timeout_cause(cause);
  ListingCommittee(context_).call_quorum(
      [&](const WorkerEndpoint& member, const Callback<bool>& respond) {
        context_.rpc.call(member, publication->request, {kCommitteeCallTimeout},
                          [respond](const auto& response) { respond(response.is_ok()); });
      },
      [=, this](bool has_quorum) {
        has_committee_failed_ = !has_quorum;
        if (has_quorum) {
          publication->run_callback();
        } else if (publication->callback) {
          publication->operation->schedule_retry(
              cause, std::bind_front(&CreationPublisher::call_committee, this, publication));
        }
      });
}

void CreationPublisher::hold_record(const PublishedRecord& record,
                                    const PublicationPointer& publication) {
  if (!records_.try_emplace(record.config.incarnation, HeldRecord{record, publication}).second) {
    return;
  }
  report_queue_.push_back(record.config.incarnation);
  if (records_.size() > kMaxHeldRecordCount) {
    records_.erase(report_queue_.front());
    report_queue_.pop_front();
  }
  if (!is_reporting_) {
    report_records();
  }
}

// The newest go first, because a creation may wait for them.
void CreationPublisher::report_records() {
  StoreReportMatches request{.reports = {}, .waiting_index = 0};
  std::vector<Incarnation> incarnations;
  for (; !report_queue_.empty() && incarnations.size() < kMaxReportsPerRequest;
       report_queue_.pop_back()) {
    incarnations.push_back(report_queue_.back());
    request.reports.push_back(make_match_report(records_.at(incarnations.back()).record));
  }
  is_reporting_ = !incarnations.empty();
  if (is_reporting_) {
    context_.store.submit(std::move(request), std::bind_front(&CreationPublisher::handle_receipts,
                                                              this, std::move(incarnations)));
  }
}

void CreationPublisher::handle_receipts(const std::vector<Incarnation>& incarnations,
                                        const Result<std::vector<MatchReceipt>>& receipts) {
  // Any other error concerns a row, and would fail each repeat. The voters report separately.
  const bool is_outage = receipts.get_status().get_code() == StatusCode::kUnavailable;
  for (std::size_t index = incarnations.size(); index-- > 0;) {
    if (is_outage || (receipts.is_ok() && (*receipts)[index].is_skipped)) {
      report_queue_.push_back(incarnations[index]);
    } else if (const auto publication =
                   records_.extract(incarnations[index]).mapped().publication.lock();
               publication && receipts.is_ok()) {
      publication->run_callback();
    }
  }
  if (!is_outage) {
    store_failure_time_.reset();
    report_records();
    return;
  }
  store_failure_time_ = store_failure_time_.value_or(context_.get_now());
  context_.scheduler.run_after(
      kReportRetryPolicy.draw_delay(context_.get_now() - *store_failure_time_,
                                    context_.io.get_entropy()),
      [this] { report_records(); });
}

}  // namespace tickwire
