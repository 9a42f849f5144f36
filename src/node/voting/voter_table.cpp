#include "node/voting/voter_table.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr Duration kSweepInterval = 250ms;
// After these times without a request, a voter without a replica is destroyed. A drain cannot wait
// for the replacement of a witness whose match has no primary.
constexpr Duration kIdleTimeout = 24h;
constexpr Duration kDrainingIdleTimeout = 2 * kMatchStallTimeout;
constexpr Duration kDrainingFinalIdleTimeout = 1s;
// A released voter still tells the outcome to those that have missed it.
constexpr Duration kReleasedVoterLifetime = 10s;
// The store may have a record that lists a voter, although the voter has never received one.
constexpr Duration kEmptyEntryLifetime = 24h;
// A primary queries its witnesses more often. One that it does not query may have been removed.
constexpr Duration kMaxReferralAge = 1s;
constexpr std::uint64_t kMaxIdRangeRestartCount = 16;  // An older range is deleted.
constexpr std::size_t kMaxWaitingReportCount = 16;     // Per voter, while the disk is stalled.

WorkerEndpoint to_endpoint(const Peer& peer) {
  WorkerEndpoint endpoint;
  endpoint.id = peer.id;
  endpoint.peer_address = peer.address;
  return endpoint;
}

}  // namespace

VoterTable::VoterTable(WorkerContext& context) : context_(context) {
  context_.rpc.serve<CreateWitnessRequest>(
      [this](const auto& request, const auto& respond) { respond(create_witness(request)); });
  context_.rpc.serve<DescribeVoterRequest>(
      [this](const auto& request, const auto& respond) { respond(describe_voter(request)); });
  context_.rpc.serve<ReportVoterRequest>([this](const auto& request, const auto& respond) {
    report_voter(request.voter_id, respond);
  });
  context_.rpc.serve<StoreOutcomeRequest>([this](const auto& request, const auto& respond) {
    if (entries_.contains(request.voter_id) &&
        request.record.config.abort_cause == AbortCause::kQuorumLost) {
      adopt_record(request.voter_id, request.record);
    }
    report_voter(request.voter_id, respond);
  });
  context_.messages.subscribe<ReleaseVoters>(
      [this](const ReleaseVoters& release) { release_voters(release.incarnation); });
  context_.messages.subscribe<AdoptRecord>([this](const AdoptRecord& message) {
    for (const VoterId id : list_voter_ids(message.record.config.incarnation)) {
      adopt_record(id, message.record);
    }
  });
  context_.scheduler.run_after({}, [this] {
    write_id_range(id_range_);
    if (context_.options.worker_index == 0) {
      recover_entries();
    }
  });
}

// The record of outcome recovery was not decided by a ballot, so no voter may pass it on as such.
// It replaces the record of a stopped entry, so that it outlives a restart while the store is down.
void VoterTable::adopt_record(VoterId id, const MatchRecord& record) {
  Entry& entry = entries_.at(id);
  if (record.config.abort_cause != AbortCause::kQuorumLost) {
    if (entry.voter) {
      entry.voter->adopt_published_record(record, context_.get_now());
    }
  } else if (entry.stored.is_stopped && !entry.stored.record.is_final()) {
    entry.stored.record = {entry.published.match_id, record.revision, record.config};
    write_entry(id, entry);
  }
}

void VoterTable::write_id_range(const VoterIdRange& range) {
  const Bytes entry =
      range.restart_count <= kMaxIdRangeRestartCount ? encode_voter_id_range(range) : Bytes();
  context_.append_journal_record(serialize(JournalRecord{range.key, VoterEntryRecord{entry}}),
                                 /*is_urgent=*/true);
}

void VoterTable::recover_entries() {
  const auto recovered_entries = std::exchange(context_.options.recovered_voter_entries, {});
  for (const auto& [id, bytes] : recovered_entries) {
    if (std::optional<VoterIdRange> range = decode_voter_id_range(bytes)) {
      for (const auto& [voter_id, entry] : recovered_entries) {
        range->mark_used(voter_id);
      }
      ++range->restart_count;
      write_id_range(earlier_id_ranges_.emplace_back(*range));
    } else if (const Result<VoterEntry> stored = decode_voter_entry(bytes); stored.is_ok()) {
      restore_entry(id, *stored);
    }
  }
  context_.messages.send_to_control_plane(
      VotersLoaded{to_peer(context_.options.endpoint), earlier_id_ranges_});
}

// The earlier run may not have synced what this one has read. So the entry is written again, and a
// final record is published only once that write is durable.
void VoterTable::restore_entry(VoterId id, const VoterEntry& stored) {
  const PublishedRecord& record = stored.record;
  Entry& entry = add_entry(record.match_id, record.config.incarnation, id);
  entry.stored = stored;
  write_entry(id, entry);
  if (!stored.is_stopped && !record.is_final()) {
    VoterHost& host = *this;
    entry.voter = std::make_shared<Voter>(record.match_id, record.config.incarnation, id, host,
                                          context_.get_now());
    entry.voter->restore({record.config, record.revision}, stored.listed_revisions);
  }
  if (!record.is_final()) {
    publish_entry(id, entry, &record);
  }
}

// Rule O7. The entry is not written, so that the voter's disk never proves a link.
void VoterTable::recover_unwritten_entry(VoterId id, const PublishedRecord& record) {
  if (!entries_.contains(id) && record.config.find_voter(id) != nullptr &&
      is_unused_id(earlier_id_ranges_, id)) {
    Entry& entry = add_entry(record.match_id, record.config.incarnation, id);
    entry.stored.is_stopped = true;
    publish_entry(id, entry, &record);
  }
}

std::shared_ptr<Voter> VoterTable::create_voter(const std::string& match_id,
                                                Incarnation incarnation, VoterId id) {
  Entry& entry = add_entry(match_id, incarnation, id);
  VoterHost& host = *this;
  entry.voter = std::make_shared<Voter>(match_id, incarnation, id, host, context_.get_now());
  // A record can list the voter before the voter learns of it.
  entry.stored.record = entry.published;
  write_entry(id, entry);
  return entry.voter;
}

VoterTable::Entry& VoterTable::add_entry(const std::string& match_id, Incarnation incarnation,
                                         VoterId id) {
  check(!entries_.contains(id), "a voter id is used twice");
  Entry& entry = entries_[id];
  entry.published.match_id = match_id;
  entry.published.config.incarnation = incarnation;
  entry.deletion_time = context_.get_now() + kEmptyEntryLifetime;
  ids_by_incarnation_.emplace(incarnation, id);
  send_update(id, entry, /*is_deleted=*/false);
  if (!std::exchange(is_sweep_scheduled_, true)) {
    context_.scheduler.run_after(kSweepInterval, [this] { sweep_entries(); });
  }
  return entry;
}

VoterId VoterTable::create_witness(const CreateWitnessRequest& request) {
  if (!accepts_witnesses()) {
    return 0;
  }
  const VoterId id = allocate_id();
  const std::shared_ptr<Voter> voter =
      create_voter(request.match_id, request.record.config.incarnation, id);
  voter->adopt_record(request.record, context_.get_now());
  voter->await_next_record();
  return id;
}

bool VoterTable::handle_message(const Peer& source, const VoterEnvelope& envelope) {
  VoterMessage message;
  if (!decode_voter_message(envelope.body, message)) {
    return false;
  }
  if (const auto entry = entries_.find(message.receiver);
      entry != entries_.end() && entry->second.voter) {
    entry->second.voter->handle_message(to_endpoint(source), message, context_.get_now());
    publish_entry(entry->first, entry->second);
  } else if (const std::optional<VoterMessage> reply = make_gone_reply(message)) {
    send_voter_message(to_endpoint(source), *reply);
  }
  return true;
}

void VoterTable::send_voter_message(const WorkerEndpoint& destination,
                                    const VoterMessage& message) {
  context_.sender.send(to_peer(destination), VoterEnvelope{encode_voter_message(message)});
}

void VoterTable::store_record(const Voter& voter) {
  Entry& entry = entries_.at(voter.get_id());
  entry.stored = {{voter.get_match_id(), voter.get_record().revision, voter.get_record().config},
                  voter.get_listed_revisions()};
  write_entry(voter.get_id(), entry);
  publish_entry(voter.get_id(), entry);
}

void VoterTable::write_entry(VoterId id, Entry& entry) {
  const Bytes bytes = encode_voter_entry(entry.stored);
  const std::uint64_t number = context_.append_journal_record(
      serialize(JournalRecord{id, VoterEntryRecord{bytes}}), /*is_urgent=*/true);
  ++entry.undurable_write_count;
  pending_writes_.push_back({number, id, entry.stored.record});
}

void VoterTable::handle_journal_progress() {
  while (!pending_writes_.empty() &&
         pending_writes_.front().record_number <= context_.journal_progress.durable_record_count) {
    const PendingWrite write = std::move(pending_writes_.front());
    pending_writes_.pop_front();
    if (!entries_.contains(write.voter_id)) {
      continue;
    }
    Entry& entry = entries_.at(write.voter_id);
    if (entry.voter) {
      entry.voter->set_durable_revision(write.record.revision, context_.get_now());
    }
    publish_entry(write.voter_id, entry, &write.record);
    if (--entry.undurable_write_count == 0) {
      for (const auto& respond : std::exchange(entry.report_callbacks, {})) {
        respond(entry.published);
      }
    }
  }
}

void VoterTable::publish_entry(VoterId id, Entry& entry,
                               const PublishedRecord* publishable_record) {
  const auto previous_state =
      std::tuple(entry.published.revision, entry.sees_progress, entry.may_supply_link);
  const Voter* const voter = entry.voter.get();
  if (voter != nullptr && voter->get_record().revision > entry.published.revision &&
      voter->is_publishable()) {
    entry.published.revision = voter->get_record().revision;
    entry.published.config = voter->get_record().config;
  } else if (publishable_record != nullptr &&
             publishable_record->revision > entry.published.revision) {
    entry.published = *publishable_record;
  }
  if (entry.published.revision > 0 && !entry.is_released) {
    entry.deletion_time = kNever;
  }
  entry.sees_progress = voter != nullptr && voter->is_listed() && voter->can_vote() &&
                        voter->get_status(context_.get_now()).release_age < kProgressTimeout;
  entry.may_supply_link = voter != nullptr && voter->may_supply_link();
  if (previous_state !=
      std::tuple(entry.published.revision, entry.sees_progress, entry.may_supply_link)) {
    send_update(id, entry, /*is_deleted=*/false);
  }
}

void VoterTable::send_update(VoterId id, const Entry& entry, bool is_deleted) {
  if (!entry.is_released) {
    context_.messages.send_to_control_plane(
        VoterUpdate{id, to_peer(context_.options.endpoint), entry.published, entry.sees_progress,
                    is_deleted, entry.voter && entry.voter->is_restored(), entry.may_supply_link});
  }
}

VoterDescription VoterTable::describe_voter(const DescribeVoterRequest& request) {
  recover_unwritten_entry(request.voter_id, request.record);
  if (!entries_.contains(request.voter_id)) {
    return {};
  }
  const Entry& entry = entries_.at(request.voter_id);
  if (entry.voter) {
    entry.voter->adopt_published_record({request.record.config, request.record.revision},
                                        context_.get_now());
  }
  if (!entry.voter || !entry.voter->can_vote()) {
    return {.state = VoterState::kStopped, .record = entry.published};
  }
  const VoterStatus status = entry.voter->get_status(context_.get_now());
  return {.state = VoterState::kLive,
          .record = entry.published,
          .has_replica = status.has_replica,
          .may_have_later_record = status.has_accepted_value || !status.is_publishable,
          .has_recent_release = status.release_age < kMatchStallTimeout};
}

void VoterTable::report_voter(VoterId id, const Callback<ReportVoterRequest::Response>& respond) {
  if (!entries_.contains(id)) {
    respond(std::nullopt);
    return;
  }
  Entry& entry = entries_.at(id);
  if (entry.voter) {
    entry.voter->stop(context_.get_now());
  }
  if (!entry.stored.record.is_final() && !std::exchange(entry.stored.is_stopped, true)) {
    write_entry(id, entry);
  }
  if (entry.undurable_write_count == 0) {
    respond(entry.published);
  } else if (entry.report_callbacks.size() < kMaxWaitingReportCount) {
    entry.report_callbacks.push_back(respond);
  } else {
    respond(std::nullopt);
  }
}

void VoterTable::release_voters(Incarnation incarnation) {
  for (const VoterId id : list_voter_ids(incarnation)) {
    Entry& entry = entries_.at(id);
    send_update(id, entry, /*is_deleted=*/true);
    if (!std::exchange(entry.is_released, true)) {
      entry.deletion_time = context_.get_now() + kReleasedVoterLifetime;
    }
  }
}

std::vector<VoterId> VoterTable::list_voter_ids(Incarnation incarnation) const {
  std::vector<VoterId> ids;
  for (auto entry = ids_by_incarnation_.lower_bound({incarnation, 0});
       entry != ids_by_incarnation_.end() && entry->first == incarnation; ++entry) {
    ids.push_back(entry->second);
  }
  return ids;
}

bool VoterTable::accepts_witnesses() const {
  return !is_draining_ && context_.journal_progress.is_healthy;
}

bool VoterTable::is_needed(const Entry& entry) const {
  if (entry.voter.use_count() != 1) {
    return entry.voter != nullptr;  // Its replica holds the other reference.
  }
  if (entry.voter->is_restored() && entry.published.is_final()) {
    return false;
  }
  Duration idle_timeout = kIdleTimeout;
  if (is_draining_) {
    idle_timeout = entry.is_released || entry.published.is_final() ? kDrainingFinalIdleTimeout
                                                                   : kDrainingIdleTimeout;
  }
  return !entry.voter->is_stopped() && !entry.voter->is_dismissed(context_.get_now()) &&
         context_.get_now() - entry.voter->get_request_time() < idle_timeout;
}

void VoterTable::sweep_entries() {
  for (auto next = entries_.begin(); next != entries_.end();) {
    const auto current = next++;
    auto& [id, entry] = *current;
    const bool is_expired = context_.get_now() >= entry.deletion_time;
    if (!is_needed(entry)) {
      entry.voter.reset();
    } else if (is_expired) {
      entry.voter->stop(context_.get_now());
    } else {
      entry.voter->set_draining(!accepts_witnesses());
      entry.voter->announce_link(context_.get_now());
    }
    publish_entry(id, entry);
    if (is_expired && entry.voter.use_count() <= 1 && entry.report_callbacks.empty()) {
      send_update(id, entry, /*is_deleted=*/true);
      if (std::exchange(written_id_count_, id_range_.used_count) != id_range_.used_count) {
        write_id_range(id_range_);
      }
      context_.append_journal_record(serialize(JournalRecord{id, VoterEntryRecord{}}),
                                     /*is_urgent=*/false);
      ids_by_incarnation_.erase({entry.published.config.incarnation, id});
      entries_.erase(current);
    }
  }
  is_sweep_scheduled_ = !entries_.empty();
  if (is_sweep_scheduled_) {
    context_.scheduler.run_after(kSweepInterval, [this] { sweep_entries(); });
  }
}

// RequiredVotes waits for the restored voters.
bool VoterTable::is_drained() const {
  return std::ranges::none_of(entries_, [&](const auto& item) {
    const Entry& entry = item.second;
    return is_needed(entry) && !entry.voter->is_restored();
  });
}

std::size_t VoterTable::count_witnesses() const {
  return static_cast<std::size_t>(std::ranges::count_if(entries_, [](const auto& item) {
    const auto& [id, entry] = item;
    return entry.voter && entry.voter->is_listed() && entry.voter->can_vote() &&
           !entry.published.is_final() && !entry.published.config.has_member(id);
  }));
}

const MatchConfig* VoterTable::find_running_config(Incarnation incarnation) const {
  for (const VoterId id : list_voter_ids(incarnation)) {
    const Entry& entry = entries_.at(id);
    if (entry.sees_progress && !entry.published.is_final() &&
        context_.get_now() - entry.voter->get_request_time() < kMaxReferralAge) {
      return &entry.published.config;
    }
  }
  return nullptr;
}

}  // namespace tickwire
