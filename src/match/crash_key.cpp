#include "match/crash_key.h"

#include <xxhash.h>

namespace tickwire {

PlayerIndex make_crash_key(CrashSite site, std::string_view name) {
  constexpr std::size_t kFirstKey = kMaxPlayerCount + kMaxSpectatorCount;
  constexpr std::size_t kKeysPerSite = (kNoPlayer - kFirstKey) / 3;
  return static_cast<PlayerIndex>(kFirstKey + static_cast<std::size_t>(site) * kKeysPerSite +
                                  XXH3_64bits(name.data(), name.size()) % kKeysPerSite);
}

}  // namespace tickwire
