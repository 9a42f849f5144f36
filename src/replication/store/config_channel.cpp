#include "replication/store/config_channel.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire::replication {
namespace {

// The StoreClient repeats a request while the store is silent, and paces failures. These pace the
// requests whose answers do not help.
constexpr Duration kMinRequestInterval = 5ms;
constexpr Duration kUnreadableRecordInterval = 250ms;

Result<StoredConfig> parse_response(const StoreResponse& response, Revision min_revision) {
  TICKWIRE_RETURN_IF_ERROR(response.get_status());
  const Revision revision = response.get_revision();
  if (revision < min_revision) {
    return make_error(StatusCode::kDataLoss,
                      "the match's key has gone back from revision {} to revision {}", min_revision,
                      revision);
  }
  if (revision == 0) {
    return StoredConfig{};
  }
  Result<MatchConfig> config = parse_match_config(response.entries.front().value);
  if (!config.is_ok()) {
    return Status(StatusCode::kUnavailable, config.get_status().get_message());
  }
  return StoredConfig{
      .config = *std::move(config), .revision = revision, .value = response.entries.front().value};
}

}  // namespace

ConfigChannel::ConfigChannel(std::string match_id, StoreClient& store, Listener listener)
    : match_id_(std::move(match_id)),
      store_(store),
      creation_guard_(store.get_creation_guard()),
      listener_(std::move(listener)) {}

void ConfigChannel::refresh(Duration max_age, TimePoint now) {
  const bool is_awaiting_answer = is_request_pending_ && priority_ == StorePriority::kFailover;
  if (!has_answered_since(now - max_age) && !is_awaiting_answer && now >= retry_time_) {
    priority_ = StorePriority::kFailover;
    submit_request(now);
  }
}

void ConfigChannel::propose(const MatchConfig& current, MatchConfig config, StorePriority priority,
                            bool is_handover, TimePoint now) {
  check(!proposal_, "a proposal is already pending at this revision");
  proposal_ = std::move(config);
  expected_record_ = {current, revision_};
  priority_ = priority;
  is_handover_ = is_handover;
  submit_request(now);
}

void ConfigChannel::start_restoration(TimePoint now) {
  is_restoring_ = true;
  retry_time_ = now;
}

void ConfigChannel::set_revision(Revision revision) {
  revision_ = revision;
  is_key_missing_ = is_restoring_ = false;
  proposal_.reset();
}

void ConfigChannel::resend_proposal_if_due(TimePoint now) {
  if (now >= get_next_deadline()) {
    submit_request(now);
  }
}

// The answer to a proposal holds the key's value, so a pending proposal also serves as the read.
void ConfigChannel::submit_request(TimePoint now) {
  StoreRequest request{.key = get_match_key(match_id_), .priority = priority_};
  if (proposal_) {
    request.kind = StoreRequest::Kind::kCompareAndSwap;
    request.value = format_match_config(*proposal_);
    request.expected_revision = is_restoring_ ? 0 : revision_;
    request.expected_value = expected_record_.get_expected_value();
    request.is_handover = is_handover_;
    if (request.expected_revision == 0) {
      request.guards.push_back({get_claim_key(match_id_), claim_revision_});
      request.companion = {get_claim_key(match_id_), format_claim(*proposal_)};
    }
    if (revision_ == 0 && creation_guard_) {
      request.guards.push_back(*creation_guard_);
      request.guards.push_back({std::string(kRollbackKey)});
    }
  }
  is_request_pending_ = true;
  retry_time_ = now + kMinRequestInterval;
  const Submission submission{.number = ++request_count_,
                              .min_revision = revision_,
                              .time = now,
                              .creates_key = request.companion.has_value()};
  store_.submit(std::move(request), [self = std::weak_ptr(self_), submission](
                                        const StoreResponse& response, TimePoint response_time) {
    if (const auto channel = self.lock()) {
      (*channel)->handle_response(response, submission, response_time);
    }
  });
}

void ConfigChannel::handle_response(const StoreResponse& response, const Submission& submission,
                                    TimePoint now) {
  const bool is_latest = submission.number == request_count_;
  is_request_pending_ &= !is_latest;
  if (submission.creates_key && response.is_answered && response.entries.empty()) {
    const StoreEntry claim = response.get_other_entry(get_claim_key(match_id_));
    if (revision_ == 0 && proposal_) {
      handle_creation_without_record(claim, now);
      return;
    }
    if (is_latest && submission.min_revision == revision_) {
      claim_revision_ = claim.revision;
      is_restoring_ = false;
    }
  }
  Result<StoredConfig> stored = parse_response(response, submission.min_revision);
  if (stored.is_ok() && proposal_ && revision_ != 0 && stored->revision == revision_) {
    if (Status status = update_expected_value(*stored); !status.is_ok()) {
      stored = std::move(status);
    }
  }
  const bool is_lost = stored.get_status().get_code() == StatusCode::kDataLoss;
  if (is_lost && submission.min_revision != revision_) {
    stored = Status(StatusCode::kUnavailable, "the answer is older than the known revision");
  } else if (response.is_answered && is_latest) {
    is_key_missing_ = is_lost && response.entries.empty();
    is_restoring_ &= is_key_missing_;
  } else if (is_lost) {
    stored = Status(StatusCode::kUnavailable, "a later request is about to be answered");
  }
  if (stored.is_ok()) {
    answer_time_ = now;
    latency_ = now - submission.time;
  } else if (response.is_answered) {
    retry_time_ = now + kUnreadableRecordInterval;
  }
  listener_(stored, now);
}

// `stored` is at the known revision. Its bytes may differ from the expected ones if another release
// wrote them, or if the proposal has restored the key. Returns kDataLoss for any other record.
Status ConfigChannel::update_expected_value(const StoredConfig& stored) {
  const MatchConfig& expected = expected_record_.config;
  if ((stored.config.attempt_id != expected.attempt_id || stored.config.phase != expected.phase) &&
      stored.value != format_match_config(*proposal_)) {
    return make_error(StatusCode::kDataLoss,
                      "the match's key has another value at the known revision ({})", revision_);
  }
  expected_record_.value = stored.value;
  return {};
}

// A guard has failed, so no attempt of the proposal can commit any more, unless it is delayed until
// kRollbackKey is deleted. Its record is then aborted like that of a creator that has crashed.
void ConfigChannel::handle_creation_without_record(const StoreEntry& claim, TimePoint now) {
  if (claim.value == format_claim(*proposal_)) {
    // An earlier attempt has committed, and the record had the claim's revision.
    listener_(StoredConfig{*proposal_, claim.revision}, now);
    refresh(-1ns, std::max(now, retry_time_));
    return;
  }
  proposal_.reset();
  listener_(
      Status(
          StatusCode::kFailedPrecondition,
          claim.revision != 0
              ? make_missing_record_error(match_id_).get_message()
              : "etcd lacks or has recently lost this node's registration or other keys; creations "
                "resume once the running matches have had time to restore their records"),
      now);
}

}  // namespace tickwire::replication
