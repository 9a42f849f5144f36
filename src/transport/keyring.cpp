#include "transport/keyring.h"

#include <charconv>

#include "common/error.h"
#include "common/text.h"
#include "transport/base64.h"

namespace tickwire {
namespace {

constexpr std::string_view kFormatName = "tickwire-keys";
constexpr std::string_view kFormatVersion = "1";
constexpr std::size_t kMaxKeyFileBytes = 65536;

// Removes the first line from `text` and returns its words, without a comment.
std::vector<std::string_view> take_words(std::string_view& text) {
  std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  std::vector<std::string_view> words;
  for (line = trim_text(line.substr(0, line.find('#'))); !line.empty();) {
    words.push_back(line.substr(0, line.find_first_of(kWhitespace)));
    line = trim_text(line.substr(words.back().size()));
  }
  return words;
}

Status check_header(const std::vector<std::string_view>& words) {
  if (words != std::vector{kFormatName, kFormatVersion}) {
    return make_error(StatusCode::kInvalidArgument, "expected the header \"{} {}\"", kFormatName,
                      kFormatVersion);
  }
  return {};
}

Status make_unknown_key_error(KeyId id) {
  return make_error(StatusCode::kNotFound, "there is no key with id {}", id);
}

Status check_key_count(std::size_t key_count) {
  if (key_count > kMaxKeyCount) {
    return make_error(StatusCode::kResourceExhausted, "a keyring holds at most {} keys",
                      kMaxKeyCount);
  }
  return {};
}

}  // namespace

Keyring Keyring::generate(EntropySource& entropy) {
  Keyring keyring;
  keyring.current_id_ = 1;
  entropy.fill_bytes(keyring.keys_[keyring.current_id_]);
  return keyring;
}

Result<Keyring> Keyring::parse(std::string_view text) {
  if (text.size() > kMaxKeyFileBytes) {
    return make_error(StatusCode::kInvalidArgument, "the key file has {} bytes; the limit is {}",
                      text.size(), kMaxKeyFileBytes);
  }
  Keyring keyring;
  bool has_header = false;
  for (int line_number = 1; !text.empty(); ++line_number) {
    const std::vector<std::string_view> words = take_words(text);
    if (words.empty()) {
      continue;
    }
    const Status status = has_header ? keyring.parse_key_line(words) : check_header(words);
    if (!status.is_ok()) {
      return make_error(StatusCode::kInvalidArgument, "line {} of the key file: {}", line_number,
                        status.get_message());
    }
    has_header = true;
  }
  if (keyring.current_id_ == 0) {
    return make_error(StatusCode::kInvalidArgument, "the key file has no key marked \"current\"");
  }
  return keyring;
}

Status Keyring::parse_key_line(const std::vector<std::string_view>& words) {
  const bool is_current = words.size() == 3 && words[2] == "current";
  if (words.size() != 2 && !is_current) {
    return {StatusCode::kInvalidArgument, R"(expected "ID KEY" or "ID KEY current")"};
  }
  KeyId id = 0;
  const char* const id_end = std::to_address(words[0].end());
  if (std::from_chars(&words[0].front(), id_end, id).ptr != id_end || id == 0) {
    return {StatusCode::kInvalidArgument, "the key id must be an integer from 1 to 4294967295"};
  }
  const std::optional<Bytes> key = decode_base64(words[1]);
  if (!key || key->size() != sizeof(Secret)) {
    return make_error(StatusCode::kInvalidArgument,
                      "key {} must be {} bytes in URL-safe base64 without padding", id,
                      sizeof(Secret));
  }
  if (keys_.contains(id)) {
    return make_error(StatusCode::kInvalidArgument, "key id {} appears twice", id);
  }
  if (is_current && current_id_ != 0) {
    return make_error(StatusCode::kInvalidArgument, "keys {} and {} are both marked \"current\"",
                      current_id_, id);
  }
  TICKWIRE_RETURN_IF_ERROR(check_key_count(keys_.size() + 1));
  std::ranges::copy(*key, keys_[id].begin());
  current_id_ = is_current ? id : current_id_;
  return {};
}

std::string Keyring::format() const {
  std::string text = fmt::format("{} {}\n", kFormatName, kFormatVersion);
  for (const auto& [id, key] : keys_) {
    text += fmt::format("{} {}{}\n", id, encode_base64(key), id == current_id_ ? " current" : "");
  }
  return text;
}

Result<KeyId> Keyring::add_key(EntropySource& entropy) {
  TICKWIRE_RETURN_IF_ERROR(check_key_count(keys_.size() + 1));
  KeyId id = keys_.rbegin()->first;
  while (id == 0 || keys_.contains(id)) {
    ++id;
  }
  entropy.fill_bytes(keys_[id]);
  return id;
}

Status Keyring::set_current_key(KeyId id) {
  if (!keys_.contains(id)) {
    return make_unknown_key_error(id);
  }
  current_id_ = id;
  return {};
}

Status Keyring::remove_key(KeyId id) {
  if (id == current_id_) {
    return make_error(StatusCode::kFailedPrecondition,
                      "key {} is the current key; make another key current first", id);
  }
  return keys_.erase(id) == 1 ? Status() : make_unknown_key_error(id);
}

const Secret* Keyring::find_key(KeyId id) const {
  const auto entry = keys_.find(id);
  return entry == keys_.end() ? nullptr : &entry->second;
}

std::vector<KeyId> Keyring::get_key_ids() const {
  std::vector<KeyId> ids;
  ids.reserve(keys_.size());
  for (const auto& entry : keys_) {
    ids.push_back(entry.first);
  }
  return ids;
}

}  // namespace tickwire
