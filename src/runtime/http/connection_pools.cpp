#include "runtime/http/connection_pools.h"

#include <curl/curl.h>

#include <algorithm>

namespace tickwire {
namespace {

// The timeout grows with each replacement and with the latency, because every new connection costs
// an overloaded server a TLS handshake.
Duration double_timeout(Duration duration) {
  return std::clamp(2 * duration, ConnectionPools::kMinSilenceTimeout,
                    ConnectionPools::kMaxSilenceTimeout);
}

}  // namespace

void ConnectionPools::Pool::record_reply(Duration latency) {
  silence_start = kNever;
  silence_timeout = double_timeout(latency);
}

std::shared_ptr<ConnectionPools::Pool> ConnectionPools::acquire_pool(const std::string& server,
                                                                     TimePoint now) {
  std::shared_ptr<Pool>& pool = pools_[server];
  if (!pool || pool->silence_start <= now - pool->silence_timeout) {
    const Duration timeout = pool ? double_timeout(pool->silence_timeout) : kMinSilenceTimeout;
    pool = std::make_shared<Pool>(
        Pool{.share_handle = {curl_share_init(), curl_share_cleanup}, .silence_timeout = timeout});
    curl_share_setopt(pool->share_handle.get(), CURLSHOPT_SHARE, CURL_LOCK_DATA_CONNECT);
  }
  pool->silence_start = std::min(pool->silence_start, now);
  return pool;
}

}  // namespace tickwire
