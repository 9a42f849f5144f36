// Bounds a worker's time for Connect datagrams, about 10 us each. Only a request with an authentic
// token counts against the worker's limit, so a sender without one delays no other address.
#pragma once

#include <array>

#include "common/rate_limiter.h"
#include "transport/connect_token.h"

namespace tickwire {

class ConnectLimiter {
 public:
  // Returns false if too many recent requests from `source`, or from its IPv4 address or IPv6 /64
  // prefix, were invalid or exceeded the limit of their token.
  [[nodiscard]] bool is_source_allowed(const Address& source, TimePoint now) const;
  void record_invalid_request(const Address& source, TimePoint now);
  // Returns false if an authentic request exceeds the limit of its token or of the worker.
  bool try_acquire(const TokenId& token_id, const Address& source, TimePoint now);
  // Returns false if a cancellation without a valid cookie exceeds the worker's limit for those.
  // Its source may be spoofed, so it counts against no other limit.
  bool try_acquire_cancellation(TimePoint now) { return cancellation_limiter_.try_acquire(now); }

 private:
  static constexpr std::size_t kBucketCount = 1024;

  // The first keeps one socket from using up the limit of the other clients behind its NAT.
  std::array<RateLimiter<50, 16>, kBucketCount> address_limiters_;
  std::array<RateLimiter<500, 256>, kBucketCount> prefix_limiters_;
  std::array<RateLimiter<50, 16>, kBucketCount> token_limiters_;
  RateLimiter<5000, 256> worker_limiter_;
  RateLimiter<1000, 256> cancellation_limiter_;
};

}  // namespace tickwire
