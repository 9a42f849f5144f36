// Deletes corrupt and unreadable archive files once their results are acknowledged.
#pragma once

#include <set>

#include "node/archive/copy_listing.h"

namespace tickwire {

// It applies the same proof as for an intact copy. A file whose header is damaged, or whose record
// is missing, has no proof and is kept. The former becomes an orphaned file.
class DamagedCopyCollector {
 public:
  explicit DamagedCopyCollector(WorkerContext& context) : context_(context) {}

  // Does nothing if the file is watched already.
  void watch_file(const std::string& file_name, CopyOrigin origin);

 private:
  void read_header(const std::string& file_name, CopyOrigin origin);
  void find_match_id(const std::string& file_name, CopyOrigin origin);
  void orphan_file_if_acknowledged(const std::string& match_id, CopyOrigin origin);
  void schedule_poll(const std::string& file_name, CopyOrigin origin);
  void read_record(const std::string& file_name, const HeldCopy& copy);
  void remove_file(const std::string& file_name, const ArchiveSummary& summary,
                   std::string_view proof);

  WorkerContext& context_;
  std::set<std::string> file_names_;
};

}  // namespace tickwire
