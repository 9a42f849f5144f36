#include "node/services/rpc_shards.h"

#include <xxhash.h>

#include <algorithm>

#include "common/serialization.h"
#include "transport/peer/peer_link.h"

namespace tickwire {
namespace {

struct ResponseShard {
  std::uint64_t response_hash = 0;
  std::size_t response_size = 0;
  std::size_t index = 0;
  ByteSpan bytes;
  TICKWIRE_FIELDS(response_hash, response_size, index, bytes)
};

}  // namespace

std::vector<Bytes> split_response(ByteSpan response) {
  check(response.size() <= kMaxPeerMessageBytes, "response exceeds kMaxPeerMessageBytes");
  const ShardLayout layout = ShardLayout::plan(response.size(), kMaxResponseShardBytes);
  Bytes bytes(layout.get_shard_size());
  ResponseShard shard{XXH3_64bits(response.data(), response.size()), response.size(), 0, bytes};
  std::vector<Bytes> shards;
  for (; shard.index < layout.data_count; ++shard.index) {
    write_shard(response, layout, shard.index, bytes);
    shards.push_back(serialize(shard));
  }
  return shards;
}

std::optional<ByteSpan> ResponseAssembler::add_shard(ByteSpan encoded_shard) {
  ResponseShard shard;
  if (!deserialize(encoded_shard, shard) || shard.response_size > kMaxPeerMessageBytes) {
    return std::nullopt;
  }
  const auto payload_id = static_cast<std::size_t>(
      std::ranges::find(response_hashes_, shard.response_hash) - response_hashes_.begin());
  if (payload_id == response_hashes_.size()) {
    response_hashes_.push_back(shard.response_hash);
  }
  const ShardLayout layout = ShardLayout::plan(shard.response_size, kMaxResponseShardBytes);
  if (reassembler_.add_shard(payload_id, layout, shard.index, shard.bytes) !=
      ShardOutcome::kCompleted) {
    return std::nullopt;
  }
  return reassembler_.get_payload();
}

}  // namespace tickwire
