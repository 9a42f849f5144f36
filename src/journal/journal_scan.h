// `scan_journal` in steps, so that other work can run between two segments.
#pragma once

#include <memory>

#include "journal/journal_reader.h"

namespace tickwire {

class JournalScan {
 public:
  // Lists the segments and reads their headers. `files` must outlive the scan and its index.
  JournalScan(const FileSystem& files, ScanOptions options);
  ~JournalScan();

  // Returns false if no segment was left. Reads into `buffer`, so a waiting scan holds no segment.
  bool scan_next_segment(Bytes& buffer);
  // Call it once, after the last segment.
  [[nodiscard]] JournalIndex take_index();

 private:
  class Scanner;
  std::unique_ptr<Scanner> scanner_;
};

}  // namespace tickwire
