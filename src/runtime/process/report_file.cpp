#include "runtime/process/report_file.h"

namespace tickwire {

void append_worker_report(const WorkerReport& report, Bytes& output) {
  ByteWriter writer(output);
  write_values(writer, report);
}

std::vector<WorkerReport> read_worker_reports(ByteSpan& bytes) {
  std::vector<WorkerReport> reports;
  while (true) {
    ByteReader reader(bytes);
    WorkerReport report;
    read_values(reader, report);
    if (!reader.is_ok()) {
      return reports;
    }
    reports.push_back(std::move(report));
    bytes = reader.get_remaining();
  }
}

}  // namespace tickwire
