#include "runtime/system/password_redaction.h"

#include <fmt/format.h>

#include <algorithm>

#include "runtime/system/text_encoding.h"

namespace tickwire {

std::string redact_value(std::string_view value) {
  constexpr std::string_view kParameter = "password=";
  constexpr std::string_view kSchemeEnd = "://";
  std::string text(value);
  if (const std::size_t start = text.find(kParameter); start != std::string::npos) {
    text.replace(start + kParameter.size(), std::string::npos, "***");
  }
  if (const std::size_t scheme_end = text.find(kSchemeEnd); scheme_end != std::string::npos) {
    const std::size_t colon = text.find(':', scheme_end + kSchemeEnd.size());
    if (const std::size_t end = text.rfind('@'); end != std::string::npos && colon < end) {
      text.replace(colon + 1, end - colon - 1, "***");
    }
  }
  return text;
}

std::string redact_message(std::string_view message) {
  std::vector<std::string> words = split_text(message, ' ');
  std::ranges::transform(words, words.begin(), redact_value);
  return fmt::format("{}", fmt::join(words, " "));
}

}  // namespace tickwire
