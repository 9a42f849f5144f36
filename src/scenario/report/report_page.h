// A report as one HTML page that loads nothing and runs no script.
#pragma once

#include "scenario/report/report.h"

namespace tickwire {

// Plots view lag, bandwidth and snapshot rate over time, with the faults marked.
[[nodiscard]] std::string format_report_page(const Scenario& scenario, const RunRecord& record,
                                             const Report& report);

}  // namespace tickwire
