#include "migration/import_plan.h"

#include <xxhash.h>

#include <algorithm>

#include "common/error.h"
#include "node/services/spec_hash.h"

namespace tickwire {
namespace {

using CopyGroup = std::vector<OldCopy>;  // Of one match, with the longest log first.

// Half the default time for which the old releases kept an id taken.
constexpr Duration kMinIdReuseInterval = 12h;

// The match that was created last comes first.
std::vector<CopyGroup> group_copies(std::vector<OldCopy> copies) {
  std::ranges::stable_sort(copies, std::greater(), [](const OldCopy& copy) {
    return std::pair(copy.summary.position, copy.summary.saved_tick);
  });
  std::vector<CopyGroup> groups;
  for (OldCopy& copy : copies) {
    // A truncated file lacks the creation time by which are_of_same_match compares.
    const auto group = std::ranges::find_if(groups, [&](const CopyGroup& candidate) {
      return std::ranges::any_of(candidate, [&](const OldCopy& other) {
        return other.summary.replica_id == copy.summary.replica_id ||
               are_of_same_match(other.summary, copy.summary);
      });
    });
    (group == groups.end() ? groups.emplace_back() : *group).push_back(std::move(copy));
  }
  std::ranges::stable_sort(groups, std::greater(), [](const CopyGroup& group) {
    return group.front().summary.creation_time;
  });
  return groups;
}

class Planner {
 public:
  Planner(const EtcdDump& dump, const std::string& match_id, std::vector<std::string>& warnings)
      : dump_(dump), match_id_(match_id), warnings_(warnings) {
    const auto record = dump.records.find(match_id);
    const auto claim = dump.claims.find(match_id);
    has_keys_ = record != dump.records.end() || claim != dump.claims.end();
    if (record != dump.records.end()) {
      owner_ = record->second;
    }
    if (owner_.config.incarnation == 0 && claim != dump.claims.end()) {
      owner_.config.incarnation = claim->second;
    }
    if (has_keys_) {
      MatchReport report{match_id, record == dump.records.end() ? 0U : 1U, owner_.config};
      if (report.record.incarnation == 0) {
        report.record.incarnation = derive_incarnation(match_id);
      }
      report.is_unused = owner_.acknowledged_range.has_value();
      matches_.push_back({std::move(report), {}});
    }
  }

  // A record from a backup of etcd may name no replica that has a copy.
  void select_assumed_owner(const std::vector<CopyGroup>& groups) {
    const auto group = std::ranges::find_if(groups, std::bind_front(&Planner::fits_record, this));
    if (group != groups.end() &&
        std::ranges::none_of(groups, std::bind_front(&Planner::is_of_owner, this))) {
      assumed_owner_ = &*group;
    }
  }

  void add_group(const CopyGroup& group) {
    const bool is_owner = &group == assumed_owner_ || is_of_owner(group);
    const ArchiveSummary& summary = group.front().summary;
    if (const auto range = is_owner ? owner_.acknowledged_range : find_expired_range(group)) {
      if (summary.position > range->position || summary.first_event < range->first_event) {
        add_warning(group, "is not imported: it has more than the backend acknowledged");
      }
    } else if (is_owner) {
      std::ranges::copy(group, std::back_inserter(matches_.front().copies));
      for (const auto& [replica_id, position] : owner_.archived_positions) {
        if (position <= summary.position) {
          matches_.front().contained_replica_ids.push_back(replica_id);
        }
      }
    } else if (std::ranges::all_of(group, [&](const OldCopy& copy) { return is_foreign(copy); })) {
      add_warning(group, "is not imported: it was written under another etcd or key prefix");
    } else if (summary.position.tick > 0) {  // Otherwise it is of an interrupted creation.
      add_unrecorded_match(group);
    }
  }

  std::vector<PlannedMatch> finish(bool has_cluster_stopped) && {
    for (PlannedMatch& match : matches_) {
      MatchReport& report = match.report;
      const std::vector<OldCopy>& copies = match.copies;
      MatchConfig& record = report.record;
      if (!has_cluster_stopped && !report.is_unused) {
        record = MatchConfig{RecordIdentity{record}};
        report.revision = 0;
      } else if (!record.is_final() && (report.revision > 0 || !copies.empty())) {
        if (const auto last =
                std::ranges::find_if(copies, &ArchiveSummary::has_saved_end, &OldCopy::summary);
            last != copies.end()) {
          record.phase = MatchPhase::kEnded;
          record.min_tick = std::max(record.min_tick, last->summary.position.tick);
        } else {
          record.phase = MatchPhase::kAborted;
          record.abort_cause = AbortCause::kUnknown;
          record.end_reason = "the match had no outcome when its cluster was migrated";
        }
      }
      if (!copies.empty()) {
        report.creation_time = copies.front().summary.creation_time;
      }
      if (record.build.empty() && !copies.empty()) {
        record.build = copies.front().summary.build;
        record.spec_hash = copies.front().summary.identity.spec_hash;
        record.stated_defaults = kUnknownStatedDefaults;
      }
    }
    return std::move(matches_);
  }

 private:
  [[nodiscard]] bool is_of_owner(const CopyGroup& group) const {
    const MatchConfig& config = owner_.config;
    const Incarnation incarnation = group.front().summary.identity.incarnation;
    if (!has_keys_ || (config.incarnation != 0 && incarnation != 0)) {
      return has_keys_ && config.incarnation == incarnation;
    }
    if (config.primary.id == 0) {  // Only the claim is left.
      return matches_.front().copies.empty() && !find_expired_range(group) &&
             !group.front().is_orphaned() && !is_foreign(group.front());
    }
    return std::ranges::any_of(
        group, [&](const OldCopy& copy) { return config.has_member(copy.summary.replica_id); });
  }

  [[nodiscard]] bool fits_record(const CopyGroup& group) const {
    const MatchConfig& config = owner_.config;
    const OldCopy& copy = group.front();
    const ArchiveSummary& summary = copy.summary;
    if (config.primary.id == 0 || owner_.acknowledged_range || summary.identity.incarnation != 0 ||
        config.incarnation != 0 || summary.build != config.build || copy.is_orphaned() ||
        is_foreign(copy) || find_expired_range(group)) {
      return false;
    }
    if (std::ranges::count(owner_.listed_positions, summary.position) > 0) {
      return true;  // The old cluster has served it.
    }
    const bool continues_record =
        config.phase != MatchPhase::kEnded && summary.position.tick > config.min_tick &&
        summary.position.term >= config.term + (owner_.listed_positions.empty() ? 0 : 1);
    const bool may_be_of_earlier_match =
        dump_.may_have_been_evicted(match_id_, summary.creation_time) ||
        (config.is_final() && summary.creation_time + kMinIdReuseInterval < config.end_time);
    return continues_record && !may_be_of_earlier_match;
  }

  [[nodiscard]] bool is_foreign(const OldCopy& copy) const {
    return dump_.store_id != 0 && copy.store_id != 0 && copy.store_id != dump_.store_id;
  }

  [[nodiscard]] std::optional<AcknowledgedRange> find_expired_range(const CopyGroup& group) const {
    for (const OldCopy& copy : group) {
      for (const std::uint64_t id : {copy.summary.identity.incarnation, copy.summary.replica_id}) {
        if (const auto range = dump_.expired_ranges.find(id); range != dump_.expired_ranges.end()) {
          return range->second;
        }
      }
    }
    return std::nullopt;
  }

  void add_unrecorded_match(const CopyGroup& group) {
    const ArchiveSummary& summary = group.front().summary;
    Incarnation incarnation = summary.identity.incarnation;
    // As the id's owner it would be offered to the backend, perhaps for the second time.
    if (matches_.empty() &&
        (std::ranges::all_of(group, &OldCopy::is_orphaned) ||
         dump_.may_have_expired(match_id_, incarnation, summary.creation_time))) {
      add_warning(group, "is not imported: its result may have been acknowledged");
      return;
    }
    if (incarnation == 0) {
      incarnation = std::ranges::min(group, {}, [](const OldCopy& copy) {
                      return copy.summary.replica_id;
                    }).summary.replica_id;
    }
    if (!matches_.empty()) {
      add_warning(group, fmt::format("is not known to belong to the id's owner, and is imported as "
                                     "incarnation {:016x}",
                                     incarnation));
    }
    matches_.push_back({{match_id_, 0, {}}, group, matches_.empty()});
    matches_.back().report.record.incarnation = incarnation;
  }

  void add_warning(const CopyGroup& group, std::string_view text) {
    warnings_.push_back(
        fmt::format(R"(match "{}": {} {})", match_id_, group.front().describe_location(), text));
  }

  const EtcdDump& dump_;
  const std::string& match_id_;
  std::vector<std::string>& warnings_;
  bool has_keys_ = false;  // The dump has a record or a claim, which `owner_` combines.
  OldRecord owner_;
  const CopyGroup* assumed_owner_ = nullptr;
  std::vector<PlannedMatch> matches_;
};

}  // namespace

Incarnation derive_incarnation(const std::string& match_id) {
  return XXH3_64bits(match_id.data(), match_id.size()) | 1;
}

std::vector<PlannedMatch> plan_import(const EtcdDump& dump, const std::string& match_id,
                                      std::vector<OldCopy> copies, bool has_cluster_stopped,
                                      std::vector<std::string>& warnings) {
  Planner planner(dump, match_id, warnings);
  const std::vector<CopyGroup> groups = group_copies(std::move(copies));
  planner.select_assumed_owner(groups);
  for (const CopyGroup& group : groups) {
    planner.add_group(group);
  }
  return std::move(planner).finish(has_cluster_stopped);
}

}  // namespace tickwire
