// The file through which a node under test passes its WorkerReports to a process of the same build.
#pragma once

#include "runtime/process/worker_report.h"

namespace tickwire {

// Appends one report to `output`, in the form that read_worker_reports takes.
void append_worker_report(const WorkerReport& report, Bytes& output);

// Returns the complete reports at the start of `bytes`, and advances `bytes` past them.
std::vector<WorkerReport> read_worker_reports(ByteSpan& bytes);

// Follows a file to which a node appends reports.
class ReportFileReader {
 public:
  // Creates the file, or empties it.
  static Result<ReportFileReader> create(const std::filesystem::path& path);

  // Returns the reports that were completed since the previous call.
  std::vector<WorkerReport> read_new_reports();

 private:
  FileDescriptor file_;
  Bytes unparsed_bytes_;
};

}  // namespace tickwire
