// Host name lookups that never block the caller.
#pragma once

#include <future>
#include <map>
#include <optional>
#include <string>

#include "common/time.h"
#include "tickwire/status.h"

namespace tickwire {

// Keeps each host's last known addresses for as long as DNS fails or is silent, and refreshes them
// in the background. Not thread-safe.
class HostResolver {
 public:
  // The numeric addresses, with commas between them and IPv6 in brackets, as libcurl takes them.
  using Addresses = Result<std::string>;

  // Returns nullopt until the first lookup of `host` has finished, and its error until one has
  // succeeded.
  std::optional<Addresses> poll_addresses(const std::string& host, TimePoint now);

 private:
  struct Entry {
    std::optional<Addresses> addresses;
    std::future<Addresses> lookup;
    TimePoint refresh_time;
  };

  std::map<std::string, Entry> entries_;
};

}  // namespace tickwire
