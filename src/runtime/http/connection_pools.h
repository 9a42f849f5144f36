// Replaces the connections to a server that has gone silent. Behind a proxy, which acknowledges
// every byte, TCP never notices that.
#pragma once

#include <map>
#include <memory>
#include <string>

#include "common/time.h"

namespace tickwire {

// Keeps one pool of connections per server. A replaced pool stays open until its requests have
// finished, so that a server that is only slow loses none. Not thread-safe.
class ConnectionPools {
 public:
  static constexpr Duration kMinSilenceTimeout = 1s;
  static constexpr Duration kMaxSilenceTimeout = 4s;

  struct Pool {
    std::shared_ptr<void> share_handle;  // For CURLOPT_SHARE.
    TimePoint silence_start = kNever;    // The start of the first request since the last reply.
    Duration silence_timeout = kMinSilenceTimeout;

    // Also for an error other than a timeout, after which libcurl closes a broken connection.
    void record_reply(Duration latency);
  };

  // Returns the pool for a request that starts at `now`. Keep it until the request's handle is
  // destroyed.
  std::shared_ptr<Pool> acquire_pool(const std::string& server, TimePoint now);

 private:
  std::map<std::string, std::shared_ptr<Pool>> pools_;
};

}  // namespace tickwire
