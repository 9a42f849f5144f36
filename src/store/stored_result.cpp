#include "store/stored_result.h"

#include <xxhash.h>

#include <algorithm>
#include <map>

#include "replication/final_saved_tick.h"

namespace tickwire {
namespace {

// A saved event is in every log that ends in the same or a later term, as far as that log reaches.
EventSequence count_saved_events(std::span<const ResultCopy> copies, Term max_term) {
  EventSequence count = 0;
  for (const ResultCopy& copy : copies) {
    if (!copy.is_lost && copy.position.term <= max_term) {
      count = std::max(count, copy.saved_event_count);
    }
  }
  return count;
}

// Returns how many events of a copy that ends in `term` are provably in the log of `best`.
EventSequence count_shared_events(std::span<const ResultCopy> copies, Term term,
                                  const ResultCopy& best) {
  EventSequence shared_count =
      term == best.position.term ? best.event_count : count_saved_events(copies, term);
  for (const ResultCopy& copy : copies) {
    if (!copy.is_lost && copy.history_term != 0 &&
        (copy.history_term < copy.position.term || copy.position.term == best.position.term) &&
        term >= copy.history_term) {
      shared_count = std::max(shared_count, copy.events.first - 1);
    }
  }
  return std::min(shared_count, best.event_count);
}

void select_sources(std::span<const ResultCopy> copies, const ResultCopy& best,
                    MergedCopies& merged) {
  std::vector<EventSource> candidates;
  std::map<Term, EventSequence>
      shared_counts;  // A flapping standby leaves many copies of one term.
  for (std::size_t index = 0; index < copies.size(); ++index) {
    const auto [count, is_new] = shared_counts.try_emplace(copies[index].position.term);
    if (is_new) {
      count->second = count_shared_events(copies, count->first, best);
    }
    const SequenceInterval events{copies[index].events.first,
                                  std::min(copies[index].events.end, count->second + 1)};
    if (!copies[index].is_lost && !events.is_empty()) {
      candidates.push_back({events, index});
    }
  }
  std::ranges::sort(candidates, {}, [](const EventSource& source) {
    return std::pair(source.events.first, source.copy_index);
  });
  EventSequence next = 1;
  const auto skip_to = [&](EventSequence sequence) {
    if (sequence > next) {
      merged.result.missing_events.push_back({std::exchange(next, sequence), sequence});
    }
  };
  for (const auto& [events, copy_index] : candidates) {
    skip_to(events.first);
    if (events.end > next) {
      merged.sources.push_back({{std::exchange(next, events.end), events.end}, copy_index});
    }
  }
  skip_to(best.event_count + 1);
}

void list_absent_nodes(const MatchConfig& record, std::span<const ResultCopy> copies,
                       StoredResult& result) {
  for (const ReplicaEndpoint& replica : list_replicas(record)) {
    const auto has_reported = [&](bool is_lost) {
      return std::ranges::any_of(copies, [&](const ResultCopy& copy) {
        return copy.replica_id == replica.id && copy.is_lost == is_lost;
      });
    };
    if (!has_reported(false)) {
      (has_reported(true) ? result.lost_nodes : result.missing_nodes)
          .push_back(replica.worker.node);
    }
  }
}

// A deposed primary may have a final frame too, but that one is never saved, and its replica is not
// in the `ended` record.
bool has_last_frame(const MatchConfig& record, const ResultCopy& copy) {
  if (record.complete_position && copy.position >= *record.complete_position) {
    return true;
  }
  return copy.is_over &&
         (copy.saved_tick >= copy.position.tick ||
          (record.phase == MatchPhase::kEnded && record.has_member(copy.replica_id)));
}

// Returns the copy that defines the end of the result. A later primary may have replaced the
// unsaved frames of an unlisted replica of an earlier term, so that copy counts only up to its
// saved tick.
std::optional<ResultCopy> select_best_copy(const MatchConfig& record,
                                           std::span<const ResultCopy> copies) {
  std::optional<ResultCopy> best;
  std::optional<ResultCopy> best_superseded;
  for (ResultCopy copy : copies) {
    const bool is_in_final_log = record.complete_position &&
                                 copy.position.term == record.complete_position->term &&
                                 copy.position <= *record.complete_position;
    const bool is_superseded =
        copy.position.term < record.term && !record.has_member(copy.replica_id) && !is_in_final_log;
    if (is_superseded && copy.saved_tick < copy.position.tick) {
      copy.position.tick = copy.saved_tick;
      copy.event_count = copy.saved_event_count;
      copy.is_over = false;
    }
    const auto get_rank = [&](const ResultCopy& value) {
      return std::tuple(is_superseded ? value.position.tick : 0, value.position, value.is_over);
    };
    std::optional<ResultCopy>& target = is_superseded ? best_superseded : best;
    if (!copy.is_lost && (!target || get_rank(copy) > get_rank(*target))) {
      target = std::move(copy);
    }
  }
  return best && (!best_superseded || best->position.tick >= best_superseded->position.tick)
             ? best
             : best_superseded;
}

// A copy records the watermark only after the release, so it gives a lower bound. That is right for
// a match that can resume and replace its later ticks. Nothing replaces those of an aborted match.
Tick find_saved_tick(const MatchConfig& record, std::span<const ResultCopy> copies,
                     const ResultCopy& best) {
  Tick saved_tick = 0;
  if (record.phase == MatchPhase::kAborted) {
    if (const std::optional<Tick> final_saved_tick = read_final_saved_tick(record)) {
      return *final_saved_tick;
    }
    // The primary's log can be longer than that of the standbys that have aborted the match.
    saved_tick =
        std::min(best.position.tick, record.complete_position.value_or(best.position).tick);
  }
  for (const ResultCopy& copy : copies) {
    if (!copy.is_lost) {
      saved_tick = std::max(saved_tick, std::min(copy.saved_tick, copy.position.tick));
    }
  }
  return saved_tick;
}

}  // namespace

bool MergedCopies::has_content_of(const MergedCopies& later) const {
  const auto get_content = [](const StoredResult& value) {
    return std::tie(value.is_over, value.result, value.event_count, value.missing_events);
  };
  // Only the record tells that a copy's last frame is the end of the match.
  const bool confirms_end =
      result.is_over && phase != MatchPhase::kEnded && later.phase == MatchPhase::kEnded;
  return !confirms_end && get_content(result) == get_content(later.result) &&
         (term == later.term || common_event_count >= result.event_count) &&
         (result.saved_tick >= later.result.saved_tick ||
          result.saved_event_count >= result.event_count);
}

bool MergedCopies::has_revision_of(const MergedCopies& later) const {
  const auto get_version = [](const MergedCopies& value) {
    return std::tie(value.phase, value.result.has_copy, value.result.last_tick,
                    value.result.saved_tick);
  };
  return !later.result.has_copy ||
         (has_content_of(later) && get_version(*this) == get_version(later));
}

ResultHash MergedCopies::compute_hash(Incarnation incarnation) const {
  Bytes content;
  ByteWriter writer(content);
  write_values(writer, incarnation, term, phase, result.is_over, result.result, result.last_tick,
               result.saved_tick, result.event_count, result.missing_events);
  return static_cast<ResultHash>(XXH3_64bits(content.data(), content.size()));
}

std::uint64_t MergedCopies::make_revision(Incarnation incarnation,
                                          std::uint64_t previous_revision) const {
  constexpr int kHashBitCount = 32;  // A revision stays below 2^53, and so is exact in JavaScript.
  return ((previous_revision >> kHashBitCount) + 1) << kHashBitCount | compute_hash(incarnation);
}

std::vector<ReplicaEndpoint> list_replicas(const MatchConfig& record) {
  std::vector<ReplicaEndpoint> replicas = record.standbys;
  if (record.primary.id != 0) {
    replicas.insert(replicas.begin(), record.primary);
  }
  return replicas;
}

MergedCopies merge_copies(const MatchConfig& record, std::span<const ResultCopy> copies) {
  MergedCopies merged;
  StoredResult& result = merged.result;
  merged.phase = record.phase;
  list_absent_nodes(record, copies, result);
  const std::optional<ResultCopy> best = select_best_copy(record, copies);
  if (!best) {
    return merged;
  }
  const bool is_final = std::ranges::any_of(copies, [&](const ResultCopy& copy) {
    return !copy.is_lost && copy.position == best->position && has_last_frame(record, copy);
  });
  const bool has_ended = record.phase == MatchPhase::kEnded;
  merged.term = best->position.term;
  merged.common_event_count = count_saved_events(copies, merged.term);
  result.has_copy = true;
  result.is_over = has_ended ? is_final : best->is_over;
  result.result = result.is_over ? best->result : "";
  result.last_tick = best->position.tick;
  result.saved_tick =
      has_ended && is_final ? result.last_tick : find_saved_tick(record, copies, *best);
  result.event_count = best->event_count;
  result.saved_event_count = result.saved_tick >= std::max<Tick>(result.last_tick, 1)
                                 ? result.event_count
                                 : merged.common_event_count;
  select_sources(copies, *best, merged);
  result.may_lack_events = !is_final || !result.missing_events.empty();
  if (!result.may_lack_events) {
    result.missing_nodes.clear();
    result.lost_nodes.clear();
  }
  return merged;
}

}  // namespace tickwire
