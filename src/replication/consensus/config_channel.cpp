#include "replication/consensus/config_channel.h"

#include "common/error.h"
#include "replication/consensus/voter_placement.h"

namespace tickwire::replication {
namespace {

constexpr Duration kConfirmationTimeout = 1s;
// Paces the reads whose answers did not have what the replica waits for.
constexpr Duration kRepeatedReadInterval = 5ms;

}  // namespace

void ConfigChannel::follow_voter(TimePoint now) {
  if (monitored_revision_ != voter_.get_record().revision) {
    monitored_revision_ = voter_.get_record().revision;
    proposer_.reset();
    monitor_.handle_record(now);
  }
}

void ConfigChannel::handle_message(const VoterMessage& message, TimePoint now) {
  follow_voter(now);
  monitor_.handle_message(message, now);
  if (proposer_) {
    proposer_->handle_message(message, now);
  }
  if (const AcceptRequest* const decided = find_decided_request(message)) {
    announce_decision(decided->value, now);
    follow_voter(now);
  }
}

// Rule P9. A proposer's own voter accepts first, so each acceptance of a ballot proves that one
// too.
const AcceptRequest* ConfigChannel::find_decided_request(const VoterMessage& message) const {
  const auto* request = std::get_if<AcceptRequest>(&message.body);
  // A successor gains time. One of two voters could not ask anybody else if the notice were lost.
  if (request != nullptr && request->value.primary.id != voter_.get_id() &&
      !(monitor_.get_peers().size() == 1 && request->value.has_member(voter_.get_id()))) {
    return nullptr;
  }
  if (const auto* const status = std::get_if<VoterStatus>(&message.body);
      status != nullptr && status->accepted_request) {
    request = &*status->accepted_request;
  }
  if (request == nullptr || request->value.is_final() || !is_current() ||
      message.revision != revision_) {
    return nullptr;
  }
  const auto has_accepted = [&](const VoterMonitor::Peer& peer) {
    return peer.endpoint.id == request->ballot.proposer ||
           (peer.status && peer.status->accepted_request &&
            peer.status->accepted_request->ballot == request->ballot);
  };
  return monitor_.has_quorum(voter_.get_accepted_ballot() == request->ballot, has_accepted)
             ? request
             : nullptr;
}

void ConfigChannel::update(TimePoint now) {
  follow_voter(now);
  if (const MatchConfig* const decided = proposer_ ? proposer_->poll_decision(now) : nullptr) {
    announce_decision(*decided, now);
    follow_voter(now);
  }
  if (confirmation_start_time_ && (now - *confirmation_start_time_ >= kConfirmationTimeout ||
                                   is_confirmed_since(*confirmation_start_time_))) {
    confirmation_start_time_.reset();
  }
  if (confirmation_start_time_) {
    poll_quorum(kRepeatedReadInterval, now);
  }
  if (!voter_.is_publishable()) {
    monitor_.send_periodic_messages(/*is_releasing=*/false, now);  // The own disk may hang.
  }
  monitor_.update(now);
}

void ConfigChannel::announce_decision(const MatchConfig& config, TimePoint now) {
  std::vector<VoterEndpoint> receivers = config.list_voters();
  for (const VoterMonitor::Peer& peer : monitor_.get_peers()) {
    if (config.find_voter(peer.endpoint.id) == nullptr) {
      receivers.push_back(peer.endpoint);
    }
  }
  voter_.store_if_newer(config, monitored_revision_ + 1, now);
  for (const VoterEndpoint& receiver : receivers) {
    if (receiver.id != voter_.get_id()) {
      voter_.send(receiver, RecordNotice{}, 0);
    }
  }
}

TimePoint ConfigChannel::get_next_deadline() const {
  return std::min(monitor_.get_next_deadline(),
                  proposer_ ? proposer_->get_next_deadline() : kNever);
}

bool ConfigChannel::poll_quorum(Duration max_age, TimePoint now) {
  if (monitored_revision_ != 0 && monitor_.get_answer_time() < now - max_age) {
    monitor_.continue_read(now);
  }
  return has_answered_since(now - max_age);
}

void ConfigChannel::start_confirmation(TimePoint now) {
  if (std::exchange(confirmation_start_time_, now) != now) {
    monitor_.start_read(now);
  }
}

void ConfigChannel::propose(MatchConfig proposal, TimePoint now) {
  check(!proposal_, "a proposal is already pending at this revision");
  if (!proposal.is_final()) {
    remove_unresponsive_witnesses(proposal, now);
  }
  std::erase_if(proposal.first_revisions,
                [&](const auto& entry) { return proposal.find_voter(entry.first) == nullptr; });
  for (const VoterEndpoint& voter : proposal.list_voters()) {
    proposal.first_revisions.try_emplace(voter.id, revision_ + 1);
  }
  proposal.linked_revision = std::min(voter_.get_linked_revision(), revision_);
  proposal.attempt_id = host_.get_entropy().draw_id();
  if (is_current()) {
    proposer_.emplace(voter_, monitor_, host_.get_entropy(), proposal, now);
  }
  proposal_ = std::move(proposal);
}

// A record without a live majority could never be replaced. So witnesses whose answer is missing
// stay only as a minority. They are not all removed, because the proposer's link may be the cause.
void ConfigChannel::remove_unresponsive_witnesses(MatchConfig& proposal, TimePoint now) const {
  std::vector<VoterEndpoint>& witnesses = proposal.witnesses;
  std::erase_if(witnesses, [&](const VoterEndpoint& witness) {
    return monitor_.get_liveness(witness.id, now) == PeerLiveness::kTerminated;
  });
  remove_surplus_witnesses(proposal, kMaxVoterCount);
  const auto is_unresponsive = [&](const VoterEndpoint& witness) {
    return monitor_.get_liveness(witness.id, now) != PeerLiveness::kResponsive;
  };
  while (!proposal.is_majority(proposal.count_voters() -
                               std::ranges::count_if(witnesses, is_unresponsive))) {
    witnesses.erase(std::ranges::find_if(witnesses, is_unresponsive));
  }
}

void ConfigChannel::set_revision(Revision revision) {
  revision_ = revision;
  proposal_.reset();
}

}  // namespace tickwire::replication
