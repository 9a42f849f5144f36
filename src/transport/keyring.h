// The cluster's shared keys. Tokens and peer datagrams name the key that protects them.
//
// A key rotates in three steps, each of which reaches every node before the next starts: add the
// new key; make it current; remove the old key once no session that began under it remains.
#pragma once

#include <map>
#include <string>
#include <string_view>
#include <vector>

#include "tickwire/status.h"
#include "transport/aead.h"

namespace tickwire {

using KeyId = std::uint32_t;  // Never 0.

inline constexpr std::size_t kMaxKeyCount = 16;

// Holds at least one key, and exactly one is current.
class Keyring {
 public:
  // Returns a keyring of one random key.
  [[nodiscard]] static Keyring generate(EntropySource& entropy);
  // Reads the text that `format` writes. Blank lines, "#" comments, CRLF and a byte order mark are
  // allowed. An error names the line and never quotes its text.
  static Result<Keyring> parse(std::string_view text);
  [[nodiscard]] std::string format() const;

  // Adds a random key that is not current, and returns its id. Fails at kMaxKeyCount.
  Result<KeyId> add_key(EntropySource& entropy);
  Status set_current_key(KeyId id);
  // Fails for the current key.
  Status remove_key(KeyId id);

  [[nodiscard]] KeyId get_current_id() const { return current_id_; }
  [[nodiscard]] const Secret& get_current_key() const { return keys_.at(current_id_); }
  // Returns null if there is no such key.
  [[nodiscard]] const Secret* find_key(KeyId id) const;
  [[nodiscard]] std::vector<KeyId> get_key_ids() const;

 private:
  Keyring() = default;
  Status parse_key_line(const std::vector<std::string_view>& words);

  std::map<KeyId, Secret> keys_;
  KeyId current_id_ = 0;
};

}  // namespace tickwire
