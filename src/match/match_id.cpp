#include "match/match_id.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <charconv>

namespace tickwire {
namespace {

constexpr std::string_view kPrefix = "tw-";
constexpr std::size_t kTimeDigitCount = 8;
constexpr std::size_t kRandomDigitCount = 24;
constexpr std::size_t kChecksumDigitCount = 8;
constexpr std::size_t kChecksumOffset = kPrefix.size() + kTimeDigitCount + kRandomDigitCount;

std::string append_checksum(std::string_view body, std::string_view cluster_name) {
  const std::string text = fmt::format("{}{}", body, cluster_name);
  return fmt::format("{}{:08x}", body,
                     static_cast<std::uint32_t>(XXH3_64bits(text.data(), text.size())));
}

}  // namespace

std::string generate_match_id(std::string_view cluster_name, WallTime now, EntropySource& entropy) {
  const auto seconds = std::chrono::floor<std::chrono::seconds>(now.time_since_epoch());
  const std::uint64_t high_bits = entropy.draw_id();
  const auto low_bits = static_cast<std::uint32_t>(entropy.draw_id());
  return append_checksum(
      fmt::format("{}{:08x}{:016x}{:08x}", kPrefix, static_cast<std::uint32_t>(seconds.count()),
                  high_bits, low_bits),
      cluster_name);
}

bool is_generated_match_id(std::string_view match_id) {
  return match_id.size() == kChecksumOffset + kChecksumDigitCount &&
         match_id.starts_with(kPrefix) &&
         match_id.find_first_not_of("0123456789abcdef", kPrefix.size()) == std::string_view::npos;
}

bool verify_generated_match_id(std::string_view match_id, std::string_view cluster_name) {
  return is_generated_match_id(match_id) &&
         match_id == append_checksum(match_id.substr(0, kChecksumOffset), cluster_name);
}

WallTime get_generated_id_time(std::string_view match_id) {
  const std::string_view digits = match_id.substr(kPrefix.size(), kTimeDigitCount);
  std::uint32_t seconds = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), seconds, 16);
  return WallTime(std::chrono::seconds(seconds));
}

}  // namespace tickwire
