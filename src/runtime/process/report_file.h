// The file through which a node under test passes its WorkerReports to a process of the same build.
#pragma once

#include "runtime/process/worker_report.h"

namespace tickwire {

// Appends one report to `output`, in the form that read_worker_reports takes.
void append_worker_report(const WorkerReport& report, Bytes& output);

// Returns the complete reports at the start of `bytes`, and advances `bytes` past them.
std::vector<WorkerReport> read_worker_reports(ByteSpan& bytes);

}  // namespace tickwire
