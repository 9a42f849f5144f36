#include "node/voting/match_locator.h"

#include "match/match_id.h"
#include "node/services/scatter_gather.h"
#include "node/voting/quorum_probe.h"
#include "node/voting/witness_placer.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxCachedRecordCount = 16384;
// A search can replace the first read of the store, but not the read that shows kUnresolved.
constexpr Duration kHintReadTimeout = 200ms;
constexpr Duration kStateReadTimeout = 1s;
constexpr std::size_t kPreferredMachineCount = 8;
// Limits a node's searches of the whole cluster to 500 calls per second.
constexpr Duration kFullSearchIntervalPerNode = 2ms;

enum class HintSource : std::uint8_t { kStore, kPreferredMachines, kOtherMachines, kNone };

}  // namespace

struct MatchLocator::Lookup {
  FindMatchRequest request;
  Callback<const LocatedMatch&> callback;
  LocatedMatch match{};
  bool has_new_record = false;  // Its voters have not been queried.
  HintSource next_source = HintSource::kStore;
  bool is_marked_unresolved = false;
  bool queries_voters = true;

  void add_hint(const PublishedRecord& hint) {
    if (hint.supersedes(match.record)) {
      match.record = hint;
      has_new_record = true;
    }
  }
  // The first hint fixes the incarnation.
  [[nodiscard]] std::optional<Incarnation> get_incarnation() const {
    return match.record.revision == 0 ? request.incarnation : match.record.config.incarnation;
  }
};

MatchLocator::MatchLocator(ServiceContext& context, VoterRegistry& registry)
    : context_(context), registry_(registry) {
  context_.messages.subscribe<HeartbeatReceipt>(
      std::bind_front(&MatchLocator::handle_heartbeat, this));
  context_.messages.subscribe<IdOwnership>([this](const IdOwnership& message) {
    if (message.owns_id) {
      non_owners_.erase(message.incarnation);
    } else {
      non_owners_.insert(message.incarnation);
    }
  });
}

// A chosen id can have another owner after a recovery of the store.
void MatchLocator::handle_heartbeat(const HeartbeatReceipt& receipt) {
  if (const std::pair recovery(receipt.is_recovering, receipt.recovery_time);
      std::exchange(recovery_, recovery) != recovery) {
    std::erase_if(cached_ids_, [this](const std::string& match_id) {
      return !is_generated_match_id(match_id) && cache_.erase(match_id) > 0;
    });
  }
}

void MatchLocator::locate_match(const std::string& match_id, std::optional<Incarnation> incarnation,
                                Callback<const LocatedMatch&> callback) {
  const auto lookup =
      std::make_shared<Lookup>(Lookup{{match_id, incarnation}, std::move(callback)});
  if (const std::optional<PublishedRecord> record = find_cached_record(match_id, incarnation)) {
    lookup->add_hint(*record);
  }
  advance_lookup(lookup);
}

void MatchLocator::find_later_record(const PublishedRecord& record,
                                     Callback<const PublishedRecord&> callback) {
  advance_lookup(std::make_shared<Lookup>(Lookup{
      .request = {record.match_id, record.config.incarnation},
      .callback = [callback =
                       std::move(callback)](const LocatedMatch& match) { callback(match.record); },
      .match = {.record = record},
      .queries_voters = false}));
}

std::optional<PublishedRecord> MatchLocator::find_cached_record(
    const std::string& match_id, std::optional<Incarnation> incarnation) const {
  const auto entry = cache_.find(match_id);
  if (entry == cache_.end() || (incarnation && incarnation != entry->second.config.incarnation)) {
    const FindMatchResponse local = registry_.find_match({match_id, incarnation});
    return local && !incarnation && non_owners_.contains(local->config.incarnation) ? std::nullopt
                                                                                    : local;
  }
  const PublishedRecord& cached = entry->second;
  // The store may have pruned a finished match since, and given its id to another.
  if (!incarnation && (cached.is_final() || non_owners_.contains(cached.config.incarnation))) {
    return std::nullopt;
  }
  const FindMatchResponse local = registry_.find_match({match_id, cached.config.incarnation});
  return local && local->supersedes(cached) ? *local : cached;
}

void MatchLocator::cache_record(const PublishedRecord& record) {
  if (record.revision == 0) {
    return;
  }
  const auto [entry, is_new] = cache_.try_emplace(record.match_id, record);
  if (is_new) {
    cached_ids_.push_back(record.match_id);
  } else if (record.config.incarnation != entry->second.config.incarnation ||
             record.supersedes(entry->second)) {
    entry->second = record;
  }
  if (cached_ids_.size() > kMaxCachedRecordCount) {
    cache_.erase(cached_ids_.front());
    cached_ids_.pop_front();
  }
}

void MatchLocator::advance_lookup(const LookupPointer& lookup) {
  if (std::exchange(lookup->has_new_record, false)) {
    lookup->queries_voters ? query_voters(lookup) : lookup->callback(lookup->match);
  } else if (lookup->match.state == LocatedState::kUnreachable && lookup->is_marked_unresolved) {
    lookup->match.state = LocatedState::kUnresolved;
    lookup->callback(lookup->match);
  } else if (lookup->next_source == HintSource::kStore) {
    read_row(lookup);
  } else if (lookup->next_source != HintSource::kNone) {
    search_nodes(lookup);
  } else {
    lookup->callback(lookup->match);
  }
}

void MatchLocator::query_voters(const LookupPointer& lookup) {
  probe_quorum(context_, lookup->match.record, [this, lookup](const QuorumProbe& probe) {
    LocatedMatch& match = lookup->match;
    match = {LocatedState::kUnreachable, probe.record, probe.is_current()};
    for (const ProbedVoter& voter : probe.voters) {
      if (voter.description.state != VoterState::kUnknown) {
        match.reachable_voters.push_back(to_peer(voter.endpoint.worker));
      }
    }
    if (!probe.is_stalled()) {
      match.state = probe.record.is_final() ? LocatedState::kFinished : LocatedState::kRunning;
    }
    // A voter that has missed its removal reports an old record and a recent release.
    if (probe.record.is_final() ||
        (match.state == LocatedState::kRunning && probe.has_live_quorum())) {
      lookup->next_source = HintSource::kNone;
    }
    // An incarnation that the caller has named need not own the id.
    const auto cached = cache_.find(probe.record.match_id);
    if (cached == cache_.end()
            ? !lookup->request.incarnation
            : cached->second.config.incarnation == probe.record.config.incarnation) {
      cache_record(probe.record);
    }
    advance_lookup(lookup);
  });
}

void MatchLocator::read_row(const LookupPointer& lookup) {
  lookup->next_source = HintSource::kPreferredMachines;
  context_.store.submit(
      StoreGetMatch{lookup->request.match_id, lookup->get_incarnation()},
      [this, lookup](const Result<MatchLookup>& row) {
        if (row.is_ok() && row->match) {
          lookup->add_hint({row->match->match_id, row->match->revision, row->match->record});
          // The row may lack an outcome that this node has already published.
          if (const auto known =
                  find_cached_record(row->match->match_id, lookup->get_incarnation())) {
            lookup->add_hint(*known);
          }
          lookup->is_marked_unresolved = row->match->is_unresolved;
        }
        advance_lookup(lookup);
      },
      lookup->match.state == LocatedState::kUnreachable ? kStateReadTimeout : kHintReadTimeout);
}

void MatchLocator::search_nodes(const LookupPointer& lookup) {
  const bool is_full_search = lookup->next_source == HintSource::kOtherMachines;
  lookup->next_source = is_full_search ? HintSource::kNone : HintSource::kOtherMachines;
  std::vector<WorkerEndpoint> targets;
  std::set<std::string_view> machines;
  for (const auto& node : rank_nodes(*context_.nodes, lookup->request.match_id)) {
    machines.insert(node->get_machine());
    if ((machines.size() > kPreferredMachineCount) == is_full_search) {
      targets.push_back(resolve_control_plane(context_, *node));
    }
  }
  if (is_full_search && context_.get_now() < next_full_search_time_) {
    targets.clear();
  } else if (is_full_search) {
    next_full_search_time_ = context_.get_now() + kFullSearchIntervalPerNode * std::ssize(targets);
  }
  const FindMatchRequest request{lookup->request.match_id, lookup->get_incarnation()};
  scatter_gather<Result<FindMatchResponse>>(
      targets,
      [&](const WorkerEndpoint& target, const auto& respond) {
        context_.rpc.call(target, request, {kVoterCallTimeout}, respond);
      },
      [this, lookup](const auto& /*replies*/) { advance_lookup(lookup); },
      [lookup](const Result<FindMatchResponse>& reply) {
        if (reply.is_ok() && *reply) {
          lookup->add_hint(**reply);
        }
        return lookup->has_new_record;
      });
}

}  // namespace tickwire
