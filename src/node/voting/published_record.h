#pragma once

#include "replication/match_config.h"

namespace tickwire {

// A decided record that may be published. A final one is on the disk of some voter.
struct PublishedRecord {
  std::string match_id;
  Revision revision = 0;  // 0 if no record is known.
  MatchConfig config;

  [[nodiscard]] bool is_final() const { return config.is_final(); }
  // For two records of one incarnation. Outcome recovery reads only the disks, so its record can
  // have a lower revision than one that was decided in memory.
  [[nodiscard]] bool supersedes(const PublishedRecord& other) const {
    return !other.is_final() && (is_final() || revision > other.revision);
  }

  TICKWIRE_FIELDS(match_id, revision, config)
  bool operator==(const PublishedRecord&) const = default;
};

}  // namespace tickwire
