// A response that exceeds one datagram travels as shards that name its hash. The shards of all its
// transmissions then add up, whereas a fragmented message must arrive whole in one of them.
#pragma once

#include <optional>
#include <vector>

#include "snapshot/fragments.h"

namespace tickwire {

// With the RpcResponseMessage around it, this much fits in one datagram.
inline constexpr std::size_t kMaxResponseShardBytes = 1088;

// Returns the encoded shards of `response`.
[[nodiscard]] std::vector<Bytes> split_response(ByteSpan response);

// Collects the shards of one call. A server that executes a call again may give another response,
// so only shards with the same hash are combined.
class ResponseAssembler {
 public:
  // Returns the response that `encoded_shard` completes, which is valid until the next call.
  // Ignores a malformed shard.
  [[nodiscard]] std::optional<ByteSpan> add_shard(ByteSpan encoded_shard);

 private:
  std::vector<std::uint64_t> response_hashes_;  // Each index is a payload id of `reassembler_`.
  Reassembler reassembler_{4};
};

}  // namespace tickwire
