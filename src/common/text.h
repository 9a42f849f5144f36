#pragma once

#include <charconv>
#include <memory>
#include <optional>
#include <string_view>

namespace tickwire {

inline constexpr std::string_view kWhitespace = " \t\r\n";

// Removes a leading UTF-8 byte order mark, and whitespace at both ends.
constexpr std::string_view trim_text(std::string_view text) {
  if (constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
      text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
  }
  const std::size_t first = text.find_first_not_of(kWhitespace);
  if (first == std::string_view::npos) {
    return {};
  }
  return text.substr(first, text.find_last_not_of(kWhitespace) + 1 - first);
}

// Returns nullopt unless all of `text` is a decimal number in the range of `Integer`.
template <class Integer>
std::optional<Integer> parse_integer(std::string_view text) {
  Integer value = 0;
  const char* const end = std::to_address(text.end());
  const std::from_chars_result result = std::from_chars(std::to_address(text.begin()), end, value);
  return result.ec == std::errc() && result.ptr == end ? std::optional(value) : std::nullopt;
}

}  // namespace tickwire
