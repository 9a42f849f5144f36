// The highest snapshot cost that other workers have recently reported.
#pragma once

#include <algorithm>
#include <vector>

#include "common/time.h"

namespace tickwire {

class PeerCostWindow {
 public:
  void add_report(double cost, TimePoint now) {
    std::erase_if(reports_, [&](const Report& report) {
      return report.cost <= cost || now >= report.expiry_time;
    });
    reports_.push_back({cost, now + kReportLifetime});
  }

  // Returns 0 if every report has expired.
  [[nodiscard]] double get_max_cost(TimePoint now) const {
    const auto report = std::ranges::upper_bound(reports_, now, {}, &Report::expiry_time);
    return report == reports_.end() ? 0 : report->cost;
  }

 private:
  static constexpr Duration kReportLifetime = std::chrono::seconds(3);

  struct Report {
    double cost = 0;
    TimePoint expiry_time;
  };

  std::vector<Report> reports_;  // By descending `cost`, and by ascending `expiry_time`.
};

}  // namespace tickwire
