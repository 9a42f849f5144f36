// The names of the archive files that a node keeps for the store.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/endpoints.h"
#include "journal/file_system.h"
#include "match/match_spec.h"

namespace tickwire {

// A replica has one file, unless damage to its log has left gaps between its events.
struct OutboxFile {
  std::string match_id;
  Incarnation incarnation = 0;
  ReplicaId replica_id = 0;
  EventSequence first_event = 1;

  // The name has all four fields, so it identifies a file whose header is corrupt.
  [[nodiscard]] std::string get_name() const;

  bool operator==(const OutboxFile&) const = default;
};

// Returns no value for the name of any other file.
[[nodiscard]] std::optional<OutboxFile> parse_outbox_name(std::string_view name);
Result<std::vector<OutboxFile>> list_outbox_files(const FileSystem& files);

}  // namespace tickwire
