#include "match/crash_key.h"

#include <xxhash.h>

namespace tickwire {
namespace {

constexpr std::size_t kSeatCount = kMaxPlayerCount + kMaxSpectatorCount;
constexpr std::size_t kFirstKey = 2 * kSeatCount;
constexpr std::size_t kKeysPerSite = (kNoPlayer - kFirstKey) / 4;

}  // namespace

PlayerIndex make_suspect_key(PlayerIndex seat) {
  return seat < kSeatCount ? static_cast<PlayerIndex>(kSeatCount + seat) : kNoPlayer;
}

PlayerIndex get_suspect_seat(PlayerIndex key) {
  return key >= kSeatCount && key < 2 * kSeatCount ? static_cast<PlayerIndex>(key - kSeatCount)
                                                   : kNoPlayer;
}

PlayerIndex make_crash_key(CrashSite site, std::string_view name) {
  return static_cast<PlayerIndex>(kFirstKey + static_cast<std::size_t>(site) * kKeysPerSite +
                                  XXH3_64bits(name.data(), name.size()) % kKeysPerSite);
}

bool has_crash_site(PlayerIndex key, CrashSite site) {
  return key >= kFirstKey && (key - kFirstKey) / kKeysPerSite == static_cast<std::size_t>(site);
}

}  // namespace tickwire
