// The backend commands that a match has applied under a command id. It changes only when a frame is
// applied, so all replicas agree on it.
#pragma once

#include <deque>
#include <map>

#include "match/frame.h"

namespace tickwire {

// No id is ever evicted, because its repeat would be applied again. A full table takes no new id.
inline constexpr std::size_t kMaxCommandTableBytes = std::size_t{1} << 20;

struct CommandRecord {
  std::string command_id;
  std::uint64_t command_hash = 0;
  Tick tick = 0;
  std::string reply;
  TICKWIRE_FIELDS(command_id, command_hash, tick, reply)
};

[[nodiscard]] std::uint64_t hash_command(std::string_view command);

class CommandTable {
 public:
  // Returns null if no command with `command_id` was applied.
  [[nodiscard]] const CommandRecord* find_record(std::string_view command_id) const;
  // True while the primary must refuse new ids.
  [[nodiscard]] bool is_full() const { return byte_count_ >= kMaxCommandTableBytes; }
  // True after any command, with or without an id.
  [[nodiscard]] bool has_applied_command() const { return has_applied_command_; }

  // Adds the commands of `frame`. A second call for one frame does nothing.
  void record_frame(const Frame& frame);

  void save(ByteWriter& writer) const;
  // Requires an empty table.
  void load(ByteReader& reader);

 private:
  void add_record(CommandRecord record);

  bool has_applied_command_ = false;
  std::deque<CommandRecord> records_;  // By tick.
  std::map<std::string, std::size_t, std::less<>> record_indices_;
  std::size_t byte_count_ = 0;
};

}  // namespace tickwire
