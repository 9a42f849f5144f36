#include "replication/consensus/voter_monitor.h"

namespace tickwire::replication {
namespace {

constexpr Duration kMinRetryInterval = 5ms;
constexpr Duration kMaxRetryInterval = 50ms;
constexpr Duration kMonitoringInterval = 250ms;
constexpr Duration kReadTimeout = 1s;
constexpr Duration kMaxStatusAge = 1s;
constexpr int kSilenceTimeoutFactor = 3;  // In failure timeouts.

// A query's sequence is its send time, so an answer shows how recent it is.
std::uint64_t to_sequence(TimePoint time) {
  return static_cast<std::uint64_t>(time.time_since_epoch().count());
}

}  // namespace

void VoterMonitor::handle_record(TimePoint now) {
  const MatchConfig& config = voter_.get_record().config;
  record_time_ = now;
  std::erase_if(removed_voters_, [&](const RemovedVoter& voter) { return now >= voter.end_time; });
  std::erase_if(peers_, [&](const Peer& peer) {
    const bool is_removed = config.find_voter(peer.endpoint.id) == nullptr;
    if (is_removed && !peer.is_terminated) {
      removed_voters_.push_back({peer.endpoint, now, now + kDismissalTimeout});
    }
    return is_removed;
  });
  for (Peer& peer : peers_) {
    peer.status.reset();
    peer.query_time = TimePoint::min();
  }
  for (VoterEndpoint& endpoint : config.list_voters()) {
    if (endpoint.id != voter_.get_id() && find_peer(endpoint.id) == nullptr) {
      peers_.push_back({.endpoint = std::move(endpoint)});
    }
  }
  if (read_) {
    start_read(now);
  }
}

void VoterMonitor::handle_message(const VoterMessage& message, TimePoint now) {
  const bool is_terminated = std::holds_alternative<VoterGone>(message.body);
  std::erase_if(removed_voters_, [&](const RemovedVoter& voter) {
    return is_terminated && voter.endpoint.id == message.sender;
  });
  for (Peer& peer : peers_) {
    if (peer.endpoint.id != message.sender) {
      continue;
    }
    peer.known_revision = std::max(peer.known_revision, message.revision);
    peer.linked_revision = std::max(peer.linked_revision, message.linked_revision);
    if (is_terminated) {
      peer.is_terminated = peer.is_proven_gone = true;
    } else if (const auto* const status = std::get_if<VoterStatus>(&message.body)) {
      handle_status(peer, *status, message.revision, now);
    }
  }
}

void VoterMonitor::handle_status(Peer& peer, const VoterStatus& status, Revision revision,
                                 TimePoint now) {
  if (status.sequence > to_sequence(now)) {
    return;
  }
  const TimePoint query_time{Duration(status.sequence)};
  peer.unanswered_since.reset();
  peer.round_trip = std::min(now - query_time, kMaxWitnessRoundTrip);
  if (revision == voter_.get_record().revision && query_time >= peer.query_time) {
    peer.status = status;
    peer.query_time = query_time;
    if (complete_read(now)) {
      round_trip_ = std::min(now - query_time, failure_timeout_);
    }
  }
}

void VoterMonitor::handle_worker_gone(WorkerId id, const WorkerEndpoint* successor) {
  for (Peer& peer : peers_) {
    if (const WorkerEndpoint& worker = peer.endpoint.worker; worker.id == id) {
      peer.is_terminated = true;
      peer.is_proven_gone |= successor != nullptr && successor->node == worker.node &&
                             successor->machine == worker.machine &&
                             successor->peer_address == worker.peer_address;
    }
  }
}

void VoterMonitor::start_read(TimePoint now) {
  read_ = {.start_time = now, .send_time = now, .end_time = now + kReadTimeout};
  complete_read(now);
}

void VoterMonitor::continue_read(TimePoint now) {
  if (read_) {
    read_->end_time = now + kReadTimeout;
  } else {
    start_read(now);
  }
}

void VoterMonitor::repeat_read(TimePoint now) {
  if (read_) {
    read_->send_time = now;
  }
}

bool VoterMonitor::complete_read(TimePoint now) {
  if (!read_ || !has_quorum(/*counts_self=*/true, [&](const Peer& peer) {
        return peer.query_time >= read_->start_time;
      })) {
    return false;
  }
  read_.reset();
  answer_time_ = now;
  return true;
}

void VoterMonitor::update(TimePoint now) {
  complete_read(now);
  if (read_ && now >= read_->end_time) {
    read_.reset();
  }
  if (read_ && now >= read_->send_time) {
    read_->send_time = get_retry_time(read_->start_time, now);
    for (Peer& peer : peers_) {
      // While a prolonged read lacks a quorum, a voter that has answered may get a newer record.
      if (peer.query_time < std::max(read_->start_time, now - kReadTimeout)) {
        send_query(peer, /*is_releasing=*/false, now);
      }
    }
  }
}

void VoterMonitor::send_query(Peer& peer, bool is_releasing, TimePoint now) {
  if (!peer.is_proven_gone) {
    peer.send_time = now;
    peer.unanswered_since = peer.unanswered_since.value_or(now);
    voter_.send(peer.endpoint, VoterQuery{to_sequence(now), is_releasing}, peer.known_revision);
  }
}

TimePoint VoterMonitor::get_retry_time(TimePoint start_time, TimePoint now, bool is_urgent) const {
  const Duration doubling_interval = now - start_time + kMinRetryInterval;
  const Duration answer_timeout = round_trip_ * 3 / 2;
  return now + std::clamp(doubling_interval, is_urgent ? Duration() : answer_timeout,
                          std::max(kMaxRetryInterval, answer_timeout));
}

void VoterMonitor::send_periodic_messages(bool is_releasing, TimePoint now) {
  for (Peer& peer : peers_) {
    if (now >= get_periodic_query_time(peer)) {
      send_query(peer, is_releasing, now);
    }
  }
  dismiss_removed_voters(now);
}

// The stream of frames monitors the standbys.
TimePoint VoterMonitor::get_periodic_query_time(const Peer& peer) const {
  const MatchRecord& record = voter_.get_record();
  if (peer.unanswered_since) {
    return std::max(get_retry_time(*peer.unanswered_since, peer.send_time),
                    peer.send_time + peer.round_trip.value_or(0s) / 4);
  }
  if (!peer.status) {
    return record_time_;
  }
  TimePoint time = kNever;
  if (!record.config.has_member(peer.endpoint.id)) {
    const bool has_all_voters = record.config.count_voters() == kMaxVoterCount;
    time = peer.send_time + (has_all_voters ? kMonitoringInterval
                                            : std::min(failure_timeout_ / 4, kMonitoringInterval));
  }
  if (std::min(peer.status->durable_revision, peer.linked_revision) < record.revision) {
    time = std::min(time, peer.send_time + std::clamp(peer.send_time - record_time_,
                                                      kMinRetryInterval, kMonitoringInterval));
  }
  return time;
}

// Rule L5. A removed voter may also be the only one that links its last record to the next,
// and its disk may be destroyed once it is dismissed.
void VoterMonitor::dismiss_removed_voters(TimePoint now) {
  if (removed_voters_.empty() || std::ranges::any_of(peers_, [&](const Peer& peer) {
        return std::min(peer.known_revision, peer.linked_revision) < voter_.get_record().revision;
      })) {
    return;
  }
  const Revision revision = voter_.get_record().revision;
  if (voter_.get_durable_revision() < revision &&
      std::ranges::none_of(peers_, [&](const Peer& peer) {
        return peer.status && peer.status->durable_revision >= revision;
      })) {
    return;
  }
  std::erase_if(removed_voters_, [&](const RemovedVoter& voter) { return now >= voter.end_time; });
  for (RemovedVoter& removed : removed_voters_) {
    if (now >= removed.send_time) {
      removed.send_time = now + kMonitoringInterval;
      voter_.send(removed.endpoint, RecordNotice{.is_dismissal = true}, 0);
    }
  }
}

bool VoterMonitor::is_confirmed_since(TimePoint time) const {
  return has_quorum(!voter_.has_accepted_value(), [&](const Peer& peer) {
    return peer.status && peer.query_time >= time && !peer.status->has_accepted_value;
  });
}

// Rule L6.
bool VoterMonitor::is_release_older_than(Duration min_age, TimePoint now) const {
  const auto has_answered = [&](const Peer& peer) {
    return peer.query_time >= now - kMaxStatusAge;
  };
  return voter_.get_status(now).release_age >= min_age &&
         has_quorum(/*counts_self=*/true, has_answered) &&
         std::ranges::none_of(peers_, [&](const Peer& peer) {
           return has_answered(peer) && peer.status->release_age < min_age;
         });
}

const VoterMonitor::Peer* VoterMonitor::find_peer(VoterId id) const {
  const auto found =
      std::ranges::find_if(peers_, [&](const Peer& peer) { return peer.endpoint.id == id; });
  return found == peers_.end() ? nullptr : &*found;
}

PeerLiveness VoterMonitor::get_liveness(VoterId id, TimePoint now) const {
  const Peer* const peer = find_peer(id);
  if (peer != nullptr && peer->is_terminated) {
    return PeerLiveness::kTerminated;
  }
  if (peer == nullptr || !peer->unanswered_since) {
    return PeerLiveness::kResponsive;
  }
  const Duration round_trip =
      std::max(round_trip_, peer->round_trip.value_or(kMaxWitnessRoundTrip));
  return now - *peer->unanswered_since >= kSilenceTimeoutFactor * failure_timeout_ + round_trip
             ? PeerLiveness::kSilent
             : PeerLiveness::kOverdue;
}

}  // namespace tickwire::replication
