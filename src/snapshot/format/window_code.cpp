#include "snapshot/format/window_code.h"

#include <hwy/base.h>

#include <algorithm>
#include <bit>
#include <utility>

#include "tickwire/random.h"

namespace tickwire {
namespace {

// These bound the receiver's memory and time. The sender soon stops folding in any case.
constexpr std::size_t kMaxPendingCount = 32;
constexpr std::size_t kMaxSegmentCount = 4096;
constexpr std::size_t kMaxUnknownCount = 1 << 16;
constexpr std::size_t kMaxMatrixWordCount = 1 << 18;
constexpr std::size_t kMaxEliminationSteps = 1 << 23;  // XORs of one word.

// In a block of at least this size, only bytes whose offsets are equal modulo a power of 2 are
// added. That splits the receiver's equations into independent systems, which are far quicker to
// solve.
constexpr std::size_t kMinLanedBlockSize = 64;
constexpr std::size_t kMinLaneCount = 8;
constexpr std::size_t kMinRowCount = 24;  // Of each lane, if there are more than kMinLaneCount.

std::size_t count_lanes(std::size_t block_size) {
  return block_size >= kMinLanedBlockSize
             ? std::max(std::bit_floor(block_size / kMinRowCount), kMinLaneCount)
             : 1;
}

// Calls `visit(older_offset, block_offset, size)` for each run of older bytes, the newest segment
// first. Requires a block.
template <class Visitor>
void for_each_run(std::size_t older_size, std::size_t block_size, Tick tick, Visitor visit) {
  const std::size_t lane_count = count_lanes(block_size);
  const std::size_t row_count = block_size / lane_count;
  const std::size_t period = row_count * lane_count;
  for (std::size_t end = older_size; end > 0;) {
    const std::size_t size = std::min(end, period);
    const std::size_t rotation =
        Random(tick ^ std::uint64_t{end} << 40).draw_bits() % row_count * lane_count;
    const std::size_t offset = (rotation + period - size) % period;
    const std::size_t first_size = std::min(size, period - offset);
    end -= size;
    visit(end, offset, first_size);
    visit(end + first_size, 0, size - first_size);
  }
}

// The sum of some unknown bytes.
struct Equation {
  std::vector<std::uint32_t> unknowns;
  std::byte sum{};
};

// Gaussian elimination over GF(2). Each equation has the unknowns of one lane, so a row is a bit
// set of only that lane's unknowns.
class EquationSystem {
 public:
  static std::size_t count_row_words(std::size_t unknown_count, std::size_t lane_count) {
    return unknown_count / lane_count / 64 + 1;
  }

  EquationSystem(std::size_t unknown_count, std::size_t lane_count)
      : lane_count_(lane_count),
        row_(count_row_words(unknown_count, lane_count)),
        pivot_rows_(unknown_count * row_.size()),
        pivot_sums_(unknown_count) {}

  void add_equation(const Equation& equation) {
    if (equation.unknowns.empty() || is_solved() || step_count_ >= kMaxEliminationSteps) {
      return;
    }
    const std::size_t lane = equation.unknowns.front() % lane_count_;
    std::ranges::fill(row_, 0);
    for (const std::uint32_t unknown : equation.unknowns) {
      row_[unknown / lane_count_ / 64] ^= std::uint64_t{1} << (unknown / lane_count_ % 64);
    }
    std::byte sum = equation.sum;
    for (std::size_t word = row_.size(); word-- > 0;) {
      while (row_[word] != 0) {
        const auto bit = static_cast<std::size_t>(std::bit_width(row_[word])) - 1;
        const std::size_t unknown = (64 * word + bit) * lane_count_ + lane;
        std::uint64_t* const pivot = &pivot_rows_[unknown * row_.size()];
        if (pivot[word] == 0) {
          std::ranges::copy(row_, pivot);
          pivot_sums_[unknown] = sum;
          ++rank_;
          return;
        }
        for (std::size_t index = 0; index <= word; ++index) {
          row_[index] ^= pivot[index];
        }
        sum ^= pivot_sums_[unknown];
        step_count_ += word + 1;
      }
    }
  }

  // Returns false, and appends nothing, unless the solution is unique.
  bool append_solution(Bytes& output) const {
    if (!is_solved()) {
      return false;
    }
    const std::size_t first = output.size();
    output.resize(first + pivot_sums_.size());
    // The byte of a row's last unknown is still 0 when that row is summed.
    for (std::size_t unknown = 0; unknown < pivot_sums_.size(); ++unknown) {
      const std::byte* const lane_bytes = &output[first + unknown % lane_count_];
      std::byte value = pivot_sums_[unknown];
      for (std::size_t word = 0; word < row_.size(); ++word) {
        for (auto bits = pivot_rows_[unknown * row_.size() + word]; bits != 0; bits &= bits - 1) {
          value ^= lane_bytes[(64 * word + static_cast<std::size_t>(std::countr_zero(bits))) *
                              lane_count_];
        }
      }
      output[first + unknown] = value;
    }
    return true;
  }

 private:
  [[nodiscard]] bool is_solved() const { return rank_ == pivot_sums_.size(); }

  std::size_t lane_count_;
  std::vector<std::uint64_t> row_;
  // Both are indexed by a row's last unknown. A row of zeros is unused.
  std::vector<std::uint64_t> pivot_rows_;
  Bytes pivot_sums_;
  std::size_t rank_ = 0;
  std::size_t step_count_ = 0;
};

// As `fold_older_bytes`, for only the last bytes of a block of `block_size`.
void fold_into_suffix(ByteSpan older, Tick tick, std::size_t block_size,
                      std::span<std::byte> suffix) {
  const std::size_t suffix_start = block_size - suffix.size();
  for_each_run(older.size(), block_size, tick,
               [&](std::size_t older_offset, std::size_t block_offset, std::size_t size) {
                 const std::size_t first = std::max(block_offset, suffix_start);
                 if (first >= block_offset + size) {
                   return;
                 }
                 const std::byte* HWY_RESTRICT source = &older[older_offset + first - block_offset];
                 std::byte* HWY_RESTRICT target = &suffix[first - suffix_start];
                 for (std::size_t index = 0; index < block_offset + size - first; ++index) {
                   target[index] ^= source[index];
                 }
               });
}

}  // namespace

void fold_older_bytes(ByteSpan older, Tick tick, std::span<std::byte> block) {
  fold_into_suffix(older, tick, block.size(), block);
}

bool WindowDecoder::decode_block(ByteSpan block, Tick tick, std::size_t start,
                                 std::size_t older_size, Bytes& stream) {
  const std::size_t known_size = stream.size();
  if (older_size > kMaxSegmentCount * block.size() ||
      start + older_size + block.size() <= known_size) {
    return false;
  }
  if (const std::size_t split = start + older_size; split <= known_size) {
    const ByteSpan suffix = block.subspan(known_size - split);
    stream.insert(stream.end(), suffix.begin(), suffix.end());
    fold_into_suffix(std::span(stream).subspan(start, older_size), tick, block.size(),
                     std::span(stream).subspan(known_size));
    return true;
  }
  if (blocks_.size() == kMaxPendingCount) {
    blocks_.erase(blocks_.begin());
  }
  blocks_.push_back({tick, start, older_size, Bytes(block.begin(), block.end())});
  return solve_blocks(blocks_.back().get_end(), stream);
}

bool WindowDecoder::solve_blocks(std::size_t end, Bytes& stream) const {
  const std::size_t known_size = stream.size();
  std::size_t equation_count = 0;
  std::size_t lane_count = kMaxUnknownCount;
  for (const Block& block : blocks_) {
    if (block.get_end() <= end) {
      equation_count += block.bytes.size();
      lane_count = std::min(lane_count, count_lanes(block.bytes.size()));
    }
  }
  const std::size_t unknown_count = end - known_size;
  if (equation_count < unknown_count || unknown_count > kMaxUnknownCount ||
      unknown_count * EquationSystem::count_row_words(unknown_count, lane_count) >
          kMaxMatrixWordCount) {
    return false;
  }
  EquationSystem system(unknown_count, lane_count);
  // A block has each unknown in at most one row. The unknowns of a row are a linked list.
  constexpr std::uint32_t kNoUnknown = UINT32_MAX;
  std::vector<std::uint32_t> first_unknowns;
  std::vector<std::uint32_t> next_unknowns(unknown_count);
  Bytes sums;
  Equation equation;
  for (const Block& block : blocks_) {
    if (block.get_end() > end) {
      continue;
    }
    first_unknowns.assign(block.bytes.size(), kNoUnknown);
    sums = block.bytes;
    const auto add_run = [&](std::size_t window_offset, std::size_t row, std::size_t size) {
      for (std::size_t offset = block.start + window_offset; size > 0; --size, ++offset, ++row) {
        if (offset < known_size) {
          sums[row] ^= stream[offset];
        } else {
          const auto unknown = static_cast<std::uint32_t>(offset - known_size);
          next_unknowns[unknown] = std::exchange(first_unknowns[row], unknown);
        }
      }
    };
    add_run(block.older_size, 0, block.bytes.size());
    for_each_run(block.older_size, block.bytes.size(), block.tick, add_run);
    for (std::size_t row = 0; row < sums.size(); ++row) {
      equation.sum = sums[row];
      equation.unknowns.clear();
      for (auto unknown = first_unknowns[row]; unknown != kNoUnknown;
           unknown = next_unknowns[unknown]) {
        equation.unknowns.push_back(unknown);
      }
      system.add_equation(equation);
    }
  }
  return system.append_solution(stream);
}

}  // namespace tickwire
