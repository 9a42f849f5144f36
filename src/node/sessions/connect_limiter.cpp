#include "node/sessions/connect_limiter.h"

#include <xxhash.h>

namespace tickwire {
namespace {

std::uint64_t hash_address(const Address& source) {
  return XXH3_64bits_withSeed(source.ip.data(), source.ip.size(), source.port);
}

std::uint64_t hash_prefix(const Address& source) {
  return XXH3_64bits(source.ip.data(), source.is_ipv4() ? source.ip.size() : source.ip.size() / 2);
}

}  // namespace

bool ConnectLimiter::is_source_allowed(const Address& source, TimePoint now) const {
  return address_limiters_[hash_address(source) % kBucketCount].can_acquire(now) &&
         prefix_limiters_[hash_prefix(source) % kBucketCount].can_acquire(now);
}

void ConnectLimiter::record_invalid_request(const Address& source, TimePoint now) {
  address_limiters_[hash_address(source) % kBucketCount].try_acquire(now);
  prefix_limiters_[hash_prefix(source) % kBucketCount].try_acquire(now);
}

bool ConnectLimiter::try_acquire(const TokenId& token_id, const Address& source, TimePoint now) {
  const std::uint64_t token_hash = XXH3_64bits(token_id.data(), token_id.size());
  if (!token_limiters_[token_hash % kBucketCount].try_acquire(now)) {
    record_invalid_request(source, now);
    return false;
  }
  return worker_limiter_.try_acquire(now);
}

}  // namespace tickwire
