#include "local_cluster/report_file_reader.h"

#include <fcntl.h>
#include <unistd.h>

#include <array>

#include "runtime/process/report_file.h"

namespace tickwire {

Result<ReportFileReader> ReportFileReader::create(const std::filesystem::path& path) {
  ReportFileReader reader;
  reader.file_ = FileDescriptor(open(path.c_str(), O_RDWR | O_CREAT | O_TRUNC | O_CLOEXEC, 0600));
  if (!reader.file_.is_open()) {
    return make_system_error("cannot create " + path.string());
  }
  return reader;
}

std::vector<WorkerReport> ReportFileReader::read_new_reports() {
  std::array<std::byte, 4096> buffer{};
  for (ssize_t size = 0; (size = read(file_.get(), buffer.data(), buffer.size())) > 0;) {
    unparsed_bytes_.insert(unparsed_bytes_.end(), buffer.begin(), buffer.begin() + size);
  }
  ByteSpan remaining = unparsed_bytes_;
  std::vector<WorkerReport> reports = read_worker_reports(remaining);
  unparsed_bytes_ = Bytes(remaining.begin(), remaining.end());
  return reports;
}

}  // namespace tickwire
