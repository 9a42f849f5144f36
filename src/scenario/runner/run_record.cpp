#include "scenario/runner/run_record.h"

#include <algorithm>

namespace tickwire {
namespace {

void merge_value(Histogram& total, const Histogram& part) { total.merge(part); }
void merge_value(std::uint64_t& total, std::uint64_t part) { total += part; }
void merge_value(Duration& total, Duration part) { total += part; }

template <class Element>
void merge_value(std::vector<Element>& total, const std::vector<Element>& part) {
  total.insert(total.end(), part.begin(), part.end());
}

void merge_value(ReasonCounts& total, const ReasonCounts& part) {
  for (const auto& [reason, count] : part) {
    total[reason] += count;
  }
}

template <class Record>
void merge_fields(Record& total, const Record& part) {
  total.visit_fields([&](auto&... totals) {
    part.visit_fields([&](const auto&... parts) { (merge_value(totals, parts), ...); });
  });
}

}  // namespace

void ClientStatistics::merge(const ClientStatistics& other) { merge_fields(*this, other); }
void TimelineBin::merge(const TimelineBin& other) { merge_fields(*this, other); }
void DirectorRecord::merge(const DirectorRecord& other) { merge_fields(*this, other); }

void PlayerRecord::merge(PlayerRecord other) {
  for (const auto& [link_name, statistics] : other.by_link) {
    by_link[link_name].merge(statistics);
  }
  timeline.resize(std::max(timeline.size(), other.timeline.size()));
  for (std::size_t index = 0; index < other.timeline.size(); ++index) {
    timeline[index].merge(other.timeline[index]);
  }
  bot_send_delay_ms.merge(other.bot_send_delay_ms);
  matches.merge(other.matches);
  // What is left in `other.matches` has clients in both records.
  for (auto& [match_id, part] : other.matches) {
    PlayedMatch& match = matches[match_id];
    std::ranges::move(part.history.clients, std::back_inserter(match.history.clients));
    std::ranges::move(part.client_timings, std::back_inserter(match.client_timings));
  }
}

}  // namespace tickwire
