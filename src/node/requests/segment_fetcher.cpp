#include "node/requests/segment_fetcher.h"

#include "node/requests/match_resolution.h"
#include "node/services/control.h"
#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"
#include "replication/final_saved_tick.h"

namespace tickwire {
namespace {

constexpr Duration kCallTimeout = 300ms;
// By this time after its end, a match's replicas have encoded their last segment.
constexpr Duration kLastSegmentTimeout = 5s;
constexpr Duration kMaxBroadcastOverhang =
    kLastSegmentTimeout + std::chrono::seconds(kMaxBroadcastDelaySeconds) + kSegmentRetention;

enum class MemberAnswer : std::uint8_t {
  kNone,
  kRestarted,  // From another run of the node than the replica's, which lacks that run's segments.
  kOriginalRun,
};

}  // namespace

void SegmentFetcher::fetch_catalog(const BroadcastId& broadcast,
                                   Callback<const SegmentCatalog&> callback) {
  const auto [entry, is_new] = searches_.try_emplace(broadcast);
  if (entry->second.catalog) {
    callback(*entry->second.catalog);
    return;
  }
  entry->second.callbacks.push_back(std::move(callback));
  if (!is_new) {
    return;
  }
  resolve_match(context_, locator_, {broadcast.match_id, broadcast.incarnation},
                [this, broadcast](const ResolvedMatch& match) {
                  using State = ResolvedMatch::State;
                  if (match.state == State::kAbsent || match.state == State::kUnknown) {
                    const bool is_absent = match.state == State::kAbsent;
                    finish_search(broadcast,
                                  {.is_complete = is_absent, .is_match_over = is_absent});
                  } else {
                    query_replicas(broadcast, match.record);
                  }
                });
}

void SegmentFetcher::query_replicas(const BroadcastId& broadcast, const MatchConfig& record) {
  const Duration time_since_end =
      record.is_final() ? context_.io.get_wall_time() - record.end_time : 0s;
  if (time_since_end > kMaxBroadcastOverhang) {
    finish_search(broadcast, {.is_complete = true, .is_match_over = true});
    return;
  }
  const std::vector<ReplicaEndpoint> members = get_members(record);
  const bool is_member = std::ranges::any_of(members, [&](const ReplicaEndpoint& member) {
    return member.worker.node == context_.options.endpoint.node;
  });
  // A list's delays count from its arrival, and not from that of the last one.
  const auto catalog = std::make_shared<SegmentCatalog>();
  const auto query_member = [&](const ReplicaEndpoint& member,
                                const Callback<MemberAnswer>& respond) {
    const NodeRecord* const node = context_.nodes->find_node(member.worker.node);
    if (node == nullptr) {
      respond(MemberAnswer::kNone);
      return;
    }
    const MemberAnswer answer =
        node->has_worker(member.worker.id) ? MemberAnswer::kOriginalRun : MemberAnswer::kRestarted;
    if (node->get_name() == context_.options.endpoint.node) {
      // The list may still have this node's previous run.
      respond(node->has_worker(context_.options.endpoint.id) ? answer : MemberAnswer::kRestarted);
      return;
    }
    context_.rpc.call(node->control_plane, ListSegmentsRequest{broadcast}, {kCallTimeout},
                      [this, catalog, holder = node->control_plane, answer,
                       respond](const Result<std::vector<ListedSegment>>& reply) {
                        if (reply.is_ok()) {
                          add_segments(*catalog, *reply, &holder);
                        }
                        respond(reply.is_ok() ? answer : MemberAnswer::kNone);
                      });
  };
  const auto handle_answers = [=, this](const GatheredReplies<MemberAnswer>& answers) {
    const std::ptrdiff_t original_count =
        std::ranges::count(answers, std::optional(MemberAnswer::kOriginalRun));
    const std::ptrdiff_t answer_count =
        original_count + std::ranges::count(answers, std::optional(MemberAnswer::kRestarted));
    const bool has_primary = answers.front() == MemberAnswer::kOriginalRun;
    // The last saved tick may be only on the primary and any one standby.
    const bool has_all_standbys = original_count > 0 && original_count >= std::ssize(answers) - 1;
    const bool may_lack_end = record.is_final() && !has_primary && !has_all_standbys;
    catalog->is_complete = answer_count == std::ssize(answers);
    catalog->has_majority = 2 * answer_count > std::ssize(answers) && !may_lack_end;
    // A finished match often has replicas that never answer, and a listed standby may have missed
    // its last ticks. The last segment of an ended match is marked. A primary that has stated the
    // saved tick of its abort has every segment. After any other abort, each replica may be the
    // only one that knows that a segment is saved, and `min_tick` is no upper bound.
    const bool has_holder =
        !catalog->segments.empty() || (is_member && !store_.list_segments(broadcast).empty());
    const bool knows_aborted_end =
        record.phase == MatchPhase::kAborted && has_holder && has_primary;
    const bool has_required_answers = read_final_saved_tick(record)
                                          ? catalog->has_majority || knows_aborted_end
                                          : original_count == std::ssize(answers);
    catalog->is_match_over = time_since_end > kLastSegmentTimeout && has_required_answers;
    finish_search(broadcast, std::move(*catalog));
  };
  scatter_gather<MemberAnswer>(members, query_member, handle_answers);
}

// The time in transit only adds to a delay, and no two clocks are compared.
void SegmentFetcher::add_segments(SegmentCatalog& catalog, std::span<const ListedSegment> segments,
                                  const WorkerEndpoint* holder) const {
  for (const ListedSegment& listed : segments) {
    const TimePoint release_time = context_.get_now() + listed.remaining_delay;
    LocatedSegment& located =
        catalog.segments
            .try_emplace(listed.index, LocatedSegment{listed.is_last, listed.size, release_time})
            .first->second;
    located.release_time = std::min(located.release_time, release_time);
    if (holder != nullptr) {
      located.holders.push_back(*holder);
    }
  }
}

void SegmentFetcher::finish_search(const BroadcastId& broadcast, SegmentCatalog catalog) {
  add_segments(catalog, store_.list_segments(broadcast), nullptr);
  Search& search = searches_.at(broadcast);
  search.catalog = std::move(catalog);
  context_.scheduler.run_after(kMaxCatalogAge, [this, broadcast] { searches_.erase(broadcast); });
  for (const auto& callback : std::exchange(search.callbacks, {})) {
    callback(*search.catalog);
  }
}

void SegmentFetcher::fetch_segment(const BroadcastId& broadcast, BroadcastSegmentIndex index,
                                   const LocatedSegment& located,
                                   Callback<std::shared_ptr<const Bytes>> callback) {
  if (const StoredSegment* const stored = store_.find_segment(broadcast, index)) {
    callback(stored->segment.bytes);
    return;
  }
  const auto [entry, is_new] = downloads_.try_emplace({broadcast, index}, Download{located});
  entry->second.callbacks.push_back(std::move(callback));
  if (is_new) {
    continue_download({broadcast, index});
  }
}

// All holders have the same bytes, so the next one continues where a failed one has stopped.
void SegmentFetcher::continue_download(const DownloadKey& key) {
  Download& download = downloads_.at(key);
  const LocatedSegment& located = download.located;
  if (download.bytes.size() < located.size && !located.holders.empty()) {
    context_.rpc.call(located.holders.back(),
                      ReadSegmentPartRequest{key.first, key.second, download.bytes.size()},
                      {kCallTimeout}, [this, key, &download](const Result<Bytes>& part) {
                        if (part.is_ok() && !part->empty()) {
                          ByteWriter(download.bytes).write_bytes(*part);
                        } else {
                          download.located.holders.pop_back();
                        }
                        continue_download(key);
                      });
    return;
  }
  std::shared_ptr<const Bytes> bytes;
  if (download.bytes.size() == located.size) {
    bytes = std::make_shared<const Bytes>(std::move(download.bytes));
    store_.add_segment(key.first, {{key.second, located.is_last, bytes}, located.release_time});
  }
  const auto entry = downloads_.extract(key);
  for (const auto& callback : entry.mapped().callbacks) {
    callback(bytes);
  }
}

}  // namespace tickwire
