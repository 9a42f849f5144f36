#include "snapshot/fragments.h"

#include <algorithm>
#include <array>
#include <bitset>

#include "common/prefetch.h"
#include "snapshot/erasure_code.h"
#include "tickwire/status.h"

namespace tickwire {
namespace {

// A buffer above this size is freed with its payload, so that a rare large one does not pin memory.
constexpr std::size_t kMaxRetainedBufferBytes = 32 * 1024;
constexpr std::size_t kMaxBlockCount = kMaxDataShardCount / kMaxShardsPerBlock;

// Data shard `i` is column `i / block_count` of block `i % block_count`, and parity shard `j` is
// row `j / block_count` of block `j % block_count`.
std::size_t count_blocks(const ShardLayout& layout) {
  return (layout.data_count + kMaxShardsPerBlock - 1) / kMaxShardsPerBlock;
}

// Returns the bytes of `payload` in data shard `index`, without the padding.
ByteSpan slice_payload(ByteSpan payload, std::size_t shard_size, std::size_t index) {
  const ByteSpan rest = payload.subspan(std::min(index * shard_size, payload.size()));
  return rest.first(std::min(shard_size, rest.size()));
}

bool is_valid_shard(const ShardLayout& layout, std::size_t index, std::size_t size) {
  return layout.is_valid() && index < layout.get_max_shard_count() &&
         size == layout.get_shard_size();
}

}  // namespace

ShardLayout ShardLayout::plan(std::size_t payload_size, std::size_t max_shard_size) {
  return {payload_size,
          std::max<std::size_t>(1, (payload_size + max_shard_size - 1) / max_shard_size)};
}

bool ShardLayout::is_valid() const {
  return data_count >= 1 && data_count <= kMaxDataShardCount &&
         payload_size <= std::min(data_count * kMaxDatagramBytes, kMaxPayloadBytes);
}

std::size_t ShardLayout::get_max_shard_count() const {
  return data_count + count_blocks(*this) * kMaxParityShardCount;
}

void write_shard(ByteSpan payload, const ShardLayout& layout, std::size_t index,
                 std::span<std::byte> output) {
  check(is_valid_shard(layout, index, output.size()) && payload.size() == layout.payload_size,
        "the payload, index or output does not match the shard layout");
  const ByteSpan data = slice_payload(payload, output.size(), index);
  // Unlike ranges::copy, this is a memmove.
  std::fill(std::copy(data.begin(), data.end(), output.begin()), output.end(), std::byte{0});
  if (index < layout.data_count) {
    return;
  }
  const std::size_t block_count = count_blocks(layout);
  const std::size_t parity_index = index - layout.data_count;
  for (std::size_t source = parity_index % block_count; source < layout.data_count;
       source += block_count) {
    accumulate_parity(parity_index / block_count, source / block_count,
                      slice_payload(payload, output.size(), source), output);
  }
}

// The shards of one payload.
class Reassembler::Assembly {
 public:
  void start(std::uint64_t payload_id, const ShardLayout& layout) {
    is_active_ = true;
    payload_id_ = payload_id;
    layout_ = layout;
    received_.reset();
    needed_count_ = layout.data_count;
    needed_counts_by_block_.fill(0);
    for (std::size_t index = 0; index < layout.data_count; ++index) {
      ++needed_counts_by_block_[index % count_blocks(layout)];
    }
    parity_indices_.clear();
    buffer_.assign(layout.data_count * layout.get_shard_size(), std::byte{0});
  }

  void release() {
    is_active_ = false;
    if (buffer_.capacity() > kMaxRetainedBufferBytes) {
      buffer_ = Bytes();
    }
  }

  ShardOutcome add_shard(std::size_t index, ByteSpan shard) {
    const bool is_parity = index >= layout_.data_count;
    const std::size_t block =
        (index - (is_parity ? layout_.data_count : 0)) % count_blocks(layout_);
    if (received_[index] || needed_counts_by_block_[block] == 0) {
      return ShardOutcome::kRedundant;
    }
    received_[index] = true;
    --needed_counts_by_block_[block];
    if (is_parity) {
      parity_indices_.push_back(index - layout_.data_count);
      buffer_.insert(buffer_.end(), shard.begin(), shard.end());
    } else {
      std::ranges::copy(shard, get_stored_shard(index).begin());
    }
    if (--needed_count_ > 0) {
      return ShardOutcome::kStored;
    }
    for (std::size_t next = 0; has_parity() && next < count_blocks(layout_); ++next) {
      restore_block(next);
    }
    return ShardOutcome::kCompleted;
  }

  [[nodiscard]] bool is_active() const { return is_active_; }
  [[nodiscard]] bool has_parity() const { return !parity_indices_.empty(); }
  [[nodiscard]] std::uint64_t get_payload_id() const { return payload_id_; }
  [[nodiscard]] const ShardLayout& get_layout() const { return layout_; }
  [[nodiscard]] ByteSpan get_payload() const {
    return ByteSpan(buffer_).first(layout_.payload_size);
  }

 private:
  std::span<std::byte> get_stored_shard(std::size_t position) {
    const std::size_t shard_size = layout_.get_shard_size();
    return std::span(buffer_).subspan(position * shard_size, shard_size);
  }

  void restore_block(std::size_t block) {
    const std::size_t block_count = count_blocks(layout_);
    syndromes_.clear();
    for (std::size_t position = 0; position < parity_indices_.size(); ++position) {
      if (parity_indices_[position] % block_count == block) {
        syndromes_.push_back({parity_indices_[position] / block_count,
                              get_stored_shard(layout_.data_count + position)});
      }
    }
    missing_.clear();
    for (std::size_t index = block; index < layout_.data_count; index += block_count) {
      if (!received_[index]) {
        missing_.push_back({index / block_count, get_stored_shard(index)});
        continue;
      }
      for (const IndexedShard& syndrome : syndromes_) {
        accumulate_parity(syndrome.index, index / block_count, get_stored_shard(index),
                          syndrome.bytes);
      }
    }
    solve_erasures(syndromes_, missing_);
  }

  bool is_active_ = false;
  std::uint64_t payload_id_ = 0;
  ShardLayout layout_;
  std::bitset<kMaxBlockCount*(kMaxShardsPerBlock + kMaxParityShardCount)> received_;
  std::size_t needed_count_ = 0;
  std::array<std::uint8_t, kMaxBlockCount> needed_counts_by_block_{};
  Bytes buffer_;  // All data shards in order, then the parity shards of `parity_indices_`.
  std::vector<std::size_t> parity_indices_;
  std::vector<IndexedShard> syndromes_;
  std::vector<IndexedShard> missing_;
};

Reassembler::Reassembler(std::size_t max_payload_count, std::size_t max_buffered_bytes)
    : max_payload_count_(max_payload_count), max_buffered_bytes_(max_buffered_bytes) {
  check(max_payload_count > 0, "max_payload_count must be positive");
}

Reassembler::~Reassembler() = default;
Reassembler::Reassembler(Reassembler&&) noexcept = default;
Reassembler& Reassembler::operator=(Reassembler&&) noexcept = default;

ShardOutcome Reassembler::add_shard(std::uint64_t payload_id, const ShardLayout& layout,
                                    std::size_t index, ByteSpan shard) {
  if (!is_valid_shard(layout, index, shard.size())) {
    return ShardOutcome::kInvalid;
  }
  Assembly* const assembly = find_or_start_assembly(payload_id, layout);
  if (assembly == nullptr) {
    return ShardOutcome::kRedundant;
  }
  if (assembly->get_layout() != layout) {
    return ShardOutcome::kInvalid;
  }
  const ShardOutcome outcome = assembly->add_shard(index, shard);
  if (outcome == ShardOutcome::kCompleted) {
    payload_ = assembly->get_payload();
  }
  return outcome;
}

Reassembler::Assembly* Reassembler::find_or_start_assembly(std::uint64_t payload_id,
                                                           const ShardLayout& layout) {
  while (payload_id >= first_payload_id_) {
    Assembly* unused = nullptr;
    std::uint64_t lowest_id = UINT64_MAX;
    std::size_t buffered_bytes = 0;
    for (Assembly& assembly : assemblies_) {
      if (!assembly.is_active()) {
        unused = &assembly;
      } else if (assembly.get_payload_id() == payload_id) {
        return &assembly;
      } else {
        lowest_id = std::min(lowest_id, assembly.get_payload_id());
        buffered_bytes += assembly.get_layout().payload_size;
      }
    }
    if (unused == nullptr && assemblies_.size() < max_payload_count_) {
      unused = &assemblies_.emplace_back();
    }
    if (unused != nullptr &&
        (buffered_bytes == 0 || buffered_bytes + layout.payload_size <= max_buffered_bytes_)) {
      unused->start(payload_id, layout);
      return unused;
    }
    // Raising the first id keeps a dropped payload from being started, and completed, again.
    discard_before(std::min(lowest_id, payload_id) + 1);
  }
  return nullptr;
}

void Reassembler::discard_before(std::uint64_t payload_id) {
  first_payload_id_ = std::max(first_payload_id_, payload_id);
  for (Assembly& assembly : assemblies_) {
    if (assembly.get_payload_id() < first_payload_id_) {
      assembly.release();
    }
  }
}

void Reassembler::prefetch() const { prefetch_elements(assemblies_); }

void Reassembler::reset() {
  first_payload_id_ = 0;
  std::ranges::for_each(assemblies_, &Assembly::release);
}

}  // namespace tickwire
