#include "replication/consensus/proposer.h"

namespace tickwire::replication {
namespace {

constexpr Duration kMinBackoffUnit = 1ms;
constexpr Duration kMaxBackoffUnit = 200ms;
constexpr int kMaxBackoffExponent = 8;

}  // namespace

Proposer::Proposer(Voter& voter, const VoterMonitor& monitor, EntropySource& entropy,
                   MatchConfig proposal, TimePoint now)
    : voter_(voter),
      monitor_(monitor),
      entropy_(entropy),
      value_(std::move(proposal)),
      send_time_(now) {
  // Rule P8. The own voter's promise shows whether any ballot has been used.
  if (voter.get_record().config.primary.id == voter.get_id() &&
      voter.get_promised_ballot() == Ballot()) {
    ballot_ = {0, voter.get_id()};
    start_accept_phase(now);
  }
}

void Proposer::handle_message(const VoterMessage& message, TimePoint now) {
  if (message.revision == voter_.get_record().revision) {
    handle_reply(message.sender, message.body, now);
  }
}

void Proposer::handle_reply(VoterId sender, const VoterMessageBody& reply, TimePoint now) {
  if (const auto* const promise = std::get_if<PromiseReply>(&reply)) {
    if (phase_ == Phase::kPrepare && promise->ballot == ballot_) {
      replied_ids_.insert(sender);
      if (promise->accepted_value && promise->accepted_ballot > value_ballot_) {
        value_ballot_ = promise->accepted_ballot;
        value_ = *promise->accepted_value;
      }
    }
  } else if (const auto* const accepted = std::get_if<AcceptedReply>(&reply)) {
    if (phase_ == Phase::kAccept && accepted->ballot == ballot_) {
      replied_ids_.insert(sender);
    }
  } else if (const auto* const reject = std::get_if<RejectReply>(&reply)) {
    highest_round_ = std::max(highest_round_, reject->promised_ballot.round);
    if (phase_ != Phase::kBackoff && reject->promised_ballot > ballot_) {
      start_backoff(now);
    }
  }
}

// The own voter handles each request first, so its promise covers every earlier ballot of this
// proposer.
const MatchConfig* Proposer::poll_decision(TimePoint now) {
  if (phase_ == Phase::kBackoff && now >= send_time_) {
    ballot_ = {std::max(highest_round_, voter_.get_promised_ballot().round) + 1, voter_.get_id()};
    start_phase(Phase::kPrepare, now);
    handle_reply(voter_.get_id(), voter_.handle_prepare({ballot_}), now);
  }
  if (phase_ == Phase::kPrepare && has_quorum()) {
    start_accept_phase(now);
  }
  if (phase_ == Phase::kAccept && has_quorum()) {
    return &value_;
  }
  if (phase_ != Phase::kBackoff && now >= send_time_) {
    send_requests(now);
  }
  return nullptr;
}

void Proposer::start_phase(Phase phase, TimePoint now) {
  phase_ = phase;
  replied_ids_.clear();
  phase_start_time_ = send_time_ = now;
}

void Proposer::start_accept_phase(TimePoint now) {
  start_phase(Phase::kAccept, now);
  handle_reply(voter_.get_id(), voter_.handle_accept({ballot_, value_}), now);
}

// Rule L2: one to four round trips, doubled by each rejection.
void Proposer::start_backoff(TimePoint now) {
  const int exponent = std::min(rejection_count_++, kMaxBackoffExponent);
  const Duration unit = std::min(
      std::max(monitor_.get_round_trip_time(), kMinBackoffUnit) * (1 << exponent), kMaxBackoffUnit);
  phase_ = Phase::kBackoff;
  send_time_ = now + unit + Duration(entropy_.draw_id() % (3 * unit).count());
}

void Proposer::send_requests(TimePoint now) {
  send_time_ = monitor_.get_retry_time(phase_start_time_, now, /*is_urgent=*/true);
  // A fixed interval can stay in phase with the ticks, whose frames may have just filled the link.
  send_time_ -= Duration(entropy_.draw_id() % ((send_time_ - now) / 3).count());
  const VoterMessageBody request = phase_ == Phase::kPrepare
                                       ? VoterMessageBody(PrepareRequest{ballot_})
                                       : AcceptRequest{ballot_, value_};
  for (const VoterMonitor::Peer& peer : monitor_.get_peers()) {
    if (!replied_ids_.contains(peer.endpoint.id) && !peer.is_proven_gone) {
      voter_.send(peer.endpoint, request, peer.known_revision);
    }
  }
}

bool Proposer::has_quorum() const {
  return monitor_.has_quorum(
      replied_ids_.contains(voter_.get_id()),
      [&](const VoterMonitor::Peer& peer) { return replied_ids_.contains(peer.endpoint.id); });
}

}  // namespace tickwire::replication
