#pragma once

#include <filesystem>
#include <vector>

#include "runtime/process/worker_report.h"
#include "runtime/system/system.h"

namespace tickwire {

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
