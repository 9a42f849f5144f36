#include "replication/config_channel.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire::replication {
namespace {

// A paused store member accepts a request and never answers. The next attempt, which goes to
// another member, therefore does not wait for the timeout of the previous one.
constexpr Duration kResendInterval = 60ms;
// A member that refuses connections fails at once; the others are tried without that wait.
constexpr Duration kFailureRetryInterval = 5ms;
constexpr int kMaxImmediateRetryCount = 3;
// An outage that outlasts an election is polled at a lower rate.
constexpr int kMaxElectionAttemptCount = 40;
constexpr Duration kOutageResendInterval = 250ms;

Result<StoredConfig> parse_response(const StoreResponse& response, Revision min_revision) {
  if (!response.is_answered) {
    return Status(StatusCode::kUnavailable, "the configuration store did not answer");
  }
  const Revision revision = response.entries.empty() ? 0 : response.entries.front().revision;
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
  return StoredConfig{.config = *std::move(config), .revision = revision};
}

}  // namespace

ConfigChannel::ConfigChannel(std::string key, StoreClient& store, Listener listener)
    : key_(std::move(key)), store_(store), listener_(std::move(listener)) {}

void ConfigChannel::refresh(Duration max_age, TimePoint now) {
  if (!has_answered_since(now - max_age) && now >= retry_time_) {
    submit_request(now);
  }
}

void ConfigChannel::propose(MatchConfig config, TimePoint now) {
  check(!proposal_, "a proposal is already pending at this revision");
  proposal_ = std::move(config);
  submit_request(now);
}

void ConfigChannel::set_revision(Revision revision) {
  revision_ = revision;
  proposal_.reset();
}

void ConfigChannel::resend_proposal_if_due(TimePoint now) {
  if (now >= get_next_deadline()) {
    submit_request(now);
  }
}

// The answer to a proposal holds the key's value, so a pending proposal also serves as the read.
void ConfigChannel::submit_request(TimePoint now) {
  StoreRequest request{.key = key_};
  if (proposal_) {
    request.kind = StoreRequest::Kind::kCompareAndSwap;
    request.value = format_match_config(*proposal_);
    request.expected_revision = revision_;
  }
  unanswered_count_ = std::min(unanswered_count_ + 1, kMaxElectionAttemptCount);
  submit_time_ = now;
  retry_time_ = now + (unanswered_count_ < kMaxElectionAttemptCount ? kResendInterval
                                                                    : kOutageResendInterval);
  store_.submit(std::move(request), [self = std::weak_ptr(self_), request_number = ++request_count_,
                                     min_revision = revision_](const StoreResponse& response,
                                                               TimePoint response_time) {
    if (const auto channel = self.lock()) {
      (*channel)->handle_response(response, request_number, min_revision, response_time);
    }
  });
}

void ConfigChannel::handle_response(const StoreResponse& response, std::uint64_t request_number,
                                    Revision min_revision, TimePoint now) {
  const Result<StoredConfig> stored = parse_response(response, min_revision);
  if (stored.is_ok()) {
    answer_time_ = now;
    unanswered_count_ = 0;
  }
  if (request_number == request_count_ && unanswered_count_ <= kMaxImmediateRetryCount) {
    retry_time_ = std::max(now, submit_time_ + kFailureRetryInterval);
  }
  listener_(stored, now);
}

}  // namespace tickwire::replication
