#include "replication/consensus/voter.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kMaxAnnouncementInterval = 2s;

}  // namespace

Voter::Voter(std::string match_id, Incarnation incarnation, VoterId id, VoterHost& host,
             TimePoint now)
    : match_id_(std::move(match_id)),
      incarnation_(incarnation),
      id_(id),
      host_(host),
      release_time_(now),
      request_time_(now),
      dismissal_time_(now + kDismissalTimeout),
      sync_time_(now),
      announcement_time_(now) {}

void Voter::restore(const MatchRecord& record, ListedRevisions listed_revisions) {
  is_restored_ = true;
  record_ = record;
  listed_revisions_ = listed_revisions;
  linked_revision_ = confirmed_link_ = record.config.linked_revision;
}

void Voter::handle_message(const WorkerEndpoint& sender, const VoterMessage& message,
                           TimePoint now) {
  if (message.incarnation != incarnation_ || message.receiver != id_) {
    return;
  }
  if (is_stopped_ || (is_restored_ && is_request(message.body))) {
    if (const std::optional<VoterMessage> reply = make_gone_reply(message)) {
      host_.send_voter_message(sender, *reply);
    }
    return;
  }
  // Only a voter's own worker knows that it is gone. A restored voter queries from another.
  if (const VoterEndpoint* const listed = record_.config.find_voter(message.sender);
      listed != nullptr && listed->worker.id != sender.id &&
      !std::holds_alternative<VoterQuery>(message.body)) {
    return;
  }
  if (const auto* const status = std::get_if<VoterStatus>(&message.body);
      status != nullptr && status->is_publishable) {
    set_publishable_revision(message.revision);
  }
  if (message.config) {
    store_if_newer(*message.config, message.revision, now);
  }
  raise_linked_revision(message.linked_revision);
  if (record_.config.find_voter(message.sender) != nullptr) {
    confirmed_link_ = std::max(confirmed_link_, message.linked_revision);
  }
  if (is_request(message.body)) {
    answer_request({message.sender, {.id = sender.id, .peer_address = sender.peer_address}},
                   message, now);
  } else if (const auto* notice = std::get_if<RecordNotice>(&message.body);
             notice != nullptr && notice->is_dismissal) {
    dismiss(now);
  }
  notify_listener(&message, now);
}

void Voter::answer_request(const VoterEndpoint& sender, const VoterMessage& request,
                           TimePoint now) {
  request_time_ = sender.id != 0 ? now : request_time_;
  if (const auto* const query = std::get_if<VoterQuery>(&request.body)) {
    if (query->is_releasing) {
      record_release(now);
    }
    VoterStatus status = get_status(now);
    status.sequence = query->sequence;
    if (accepted_value_ && accepted_value_->has_member(sender.id)) {
      status.accepted_request = {accepted_ballot_, *accepted_value_};
    }
    send(sender, status, request.revision);
  } else if (request.revision != record_.revision || record_.config.is_final()) {
    send(sender, RecordNotice{}, request.revision);
  } else if (const auto* const prepare = std::get_if<PrepareRequest>(&request.body)) {
    send(sender, handle_prepare(*prepare), request.revision);
  } else {
    send(sender, handle_accept(std::get<AcceptRequest>(request.body)), request.revision);
  }
}

VoterMessageBody Voter::handle_prepare(const PrepareRequest& request) {
  if (request.ballot < promised_ballot_) {
    return RejectReply{promised_ballot_};
  }
  promised_ballot_ = request.ballot;
  return PromiseReply{request.ballot, accepted_ballot_, accepted_value_};
}

VoterMessageBody Voter::handle_accept(const AcceptRequest& request) {
  if (request.ballot < promised_ballot_) {
    return RejectReply{promised_ballot_};
  }
  accepted_ballot_ = promised_ballot_ = request.ballot;
  accepted_value_ = request.value;
  return AcceptedReply{request.ballot};
}

void Voter::adopt_record(const MatchRecord& record, TimePoint now) {
  store_if_newer(record.config, record.revision, now);
  notify_listener(nullptr, now);
}

void Voter::adopt_published_record(const MatchRecord& record, TimePoint now) {
  if (record.config.incarnation == incarnation_) {
    set_publishable_revision(record.revision);
    adopt_record(record, now);
  }
}

void Voter::store_if_newer(const MatchConfig& config, Revision revision, TimePoint now) {
  if (revision <= record_.revision || config.incarnation != incarnation_ ||
      record_.config.is_final() || is_stopped_) {
    return;
  }
  // Rule O3. Outcome recovery reads only the disks of listed voters, so no other may prove one.
  if (config.is_final() && config.find_voter(id_) == nullptr && publishable_revision_ < revision) {
    return;
  }
  if (is_listed() || dismissal_time_ == kNever) {
    dismissal_time_ = now + kDismissalTimeout;
  }
  record_ = {config, revision};
  if (const auto first = config.first_revisions.find(id_); first != config.first_revisions.end()) {
    listed_revisions_ = {first->second, revision};
  }
  confirmed_link_ = std::max(confirmed_link_, config.linked_revision);
  raise_linked_revision(config.linked_revision);
  promised_ballot_ = accepted_ballot_ = {};
  accepted_value_.reset();
  host_.store_record(*this);
}

void Voter::set_durable_revision(Revision revision, TimePoint now) {
  durable_revision_ = std::max(durable_revision_, revision);
  set_publishable_revision(revision);
  raise_linked_revision(linked_revision_);
  sync_time_ = announcement_time_ = now;
  announce_link(now);
  notify_listener(nullptr, now);
}

void Voter::raise_linked_revision(Revision revision) {
  linked_revision_ = std::max(linked_revision_, revision);
  if (listed_revisions_.last > 0 && listed_revisions_.first <= linked_revision_) {
    linked_revision_ =
        std::max(linked_revision_, std::min(durable_revision_, listed_revisions_.last + 1));
  }
}

// The answer to a query can raise the linked revision to where this voter continues the chain.
void Voter::announce_link(TimePoint now) {
  if (listed_revisions_.last == 0 || (is_listed() && !is_restored_) || is_stopped_ ||
      record_.config.is_final() || now < announcement_time_) {
    return;
  }
  announcement_time_ = now + std::min((now - sync_time_) / 4, kMaxAnnouncementInterval);
  for (const VoterEndpoint& voter : record_.config.list_voters()) {
    if (voter.id != id_ && record_.config.has_member(voter.id)) {
      send(voter, VoterQuery{}, record_.revision);
    }
  }
}

void Voter::stop(TimePoint now) {
  if (!record_.config.is_final()) {
    is_stopped_ = true;
    notify_listener(nullptr, now);
  }
}

void Voter::send(const VoterEndpoint& destination, VoterMessageBody body, Revision known_revision) {
  host_.send_voter_message(
      destination.worker,
      {.incarnation = incarnation_,
       .sender = id_,
       .receiver = destination.id,
       .revision = record_.revision,
       .config = known_revision < record_.revision ? std::optional(record_.config) : std::nullopt,
       .body = std::move(body),
       .linked_revision = linked_revision_});
}

VoterStatus Voter::get_status(TimePoint now) const {
  return {.has_accepted_value = accepted_value_.has_value(),
          .durable_revision = durable_revision_,
          .release_age = now - release_time_,
          .is_publishable = is_publishable(),
          .has_replica = listener_ != nullptr,
          .is_draining = is_draining_};
}

bool Voter::is_publishable() const {
  return !record_.config.is_final() || publishable_revision_ >= record_.revision;
}

bool Voter::may_supply_link() const {
  return !is_listed() && listed_revisions_.last > 0 && confirmed_link_ <= listed_revisions_.last &&
         !record_.config.is_final();
}

bool Voter::is_dismissed(TimePoint now) const {
  return !is_listed() && now >= dismissal_time_ && !may_supply_link();
}

void Voter::notify_listener(const VoterMessage* message, TimePoint now) {
  if (listener_ != nullptr) {
    listener_->handle_voter_update(message, now);
  }
}

}  // namespace tickwire
