// The objects that hold a match's log in a bucket. An object's key is a function of its position in
// the match's history, so all replicas derive the same key. docs/replay-storage.md has the format.
#pragma once

#include "journal/journal_reader.h"

namespace tickwire {

enum class ReplayObjectKind : std::uint8_t {
  kSeed,       // The checkpoint at `last_tick`.
  kFrames,     // The frames after `base_tick` up to `last_tick`, all of `term`.
  kSavedTick,  // No content. A replica closed its log with `last_tick` saved.
};

struct ReplayObjectName {
  Incarnation incarnation = 0;
  ReplayObjectKind kind = ReplayObjectKind::kSeed;
  Term term = 0;
  Tick last_tick = 0;
  // The state that the first frame applies to, or that the initial checkpoint has.
  Tick base_tick = 0;
  TickVersion base_version;
};

struct ReplayObjectContent {
  WallTime start_time;  // Of the log.
  Tick saved_tick = 0;
  std::vector<Bytes> parts;  // The checkpoint, or the encoded frames.

  TICKWIRE_FIELDS(start_time, saved_tick, parts)
};

// The prefix keeps the ids "." and ".." from being path components.
inline std::string get_match_directory(const std::string& match_id) { return "match-" + match_id; }

// Returns the key relative to the match's directory.
[[nodiscard]] std::string format_object_name(const ReplayObjectName& name);
// Returns nullopt unless `format_object_name` can return `text`.
[[nodiscard]] std::optional<ReplayObjectName> parse_object_name(const std::string& text);

[[nodiscard]] Bytes encode_object_content(const ReplayObjectContent& content);
// Returns nullopt if `bytes` is corrupt.
[[nodiscard]] std::optional<ReplayObjectContent> decode_object_content(ByteSpan bytes);

}  // namespace tickwire
