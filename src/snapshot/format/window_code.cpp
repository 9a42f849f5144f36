#include "snapshot/format/window_code.h"

#include <hwy/base.h>

#include <algorithm>
#include <bit>

#include "tickwire/random.h"

namespace tickwire {
namespace {

// These bound the receiver's memory and time. The sender soon stops folding in any case.
constexpr std::size_t kMaxPendingCount = 32;
constexpr std::size_t kMaxSegmentCount = 4096;
constexpr std::size_t kMaxUnknownCount = 1 << 16;
constexpr std::size_t kMaxEliminationSteps = 1 << 21;

// In a block of at least this size, only bytes whose offsets are equal modulo a power of 2 are
// added. That splits the receiver's equations into independent systems, which are far quicker to
// solve.
constexpr std::size_t kMinLanedBlockSize = 64;
constexpr std::size_t kMinLaneCount = 8;
constexpr std::size_t kMinRowCount = 24;  // Of each lane, if there are more than kMinLaneCount.

// Calls `visit(older_offset, block_offset, size)` for each run of older bytes, the newest segment
// first. Requires a block.
template <class Visitor>
void for_each_run(std::size_t older_size, std::size_t block_size, Tick tick, Visitor visit) {
  const std::size_t lane_count =
      block_size >= kMinLanedBlockSize
          ? std::max(std::bit_floor(block_size / kMinRowCount), kMinLaneCount)
          : 1;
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
  std::vector<std::uint32_t> unknowns;  // Ascending.
  std::byte sum{};
};

// Gaussian elimination over GF(2). The equations are sparse, and mostly stay so.
class EquationSystem {
 public:
  explicit EquationSystem(std::size_t unknown_count) : pivots_(unknown_count) {}

  void add_equation(Equation equation) {
    while (!equation.unknowns.empty() && step_count_ < kMaxEliminationSteps) {
      Equation& pivot = pivots_[equation.unknowns.back()];
      if (pivot.unknowns.empty()) {
        pivot = std::move(equation);
        ++rank_;
        return;
      }
      step_count_ += equation.unknowns.size() + pivot.unknowns.size();
      difference_.clear();
      std::ranges::set_symmetric_difference(equation.unknowns, pivot.unknowns,
                                            std::back_inserter(difference_));
      equation.unknowns.swap(difference_);
      equation.sum ^= pivot.sum;
    }
  }

  // Returns false, and appends nothing, unless the solution is unique.
  bool append_solution(Bytes& output) const {
    if (rank_ < pivots_.size()) {
      return false;
    }
    const std::size_t first = output.size();
    for (const Equation& pivot : pivots_) {
      std::byte value = pivot.sum;
      for (const std::uint32_t unknown :
           std::span(pivot.unknowns).first(pivot.unknowns.size() - 1)) {
        value ^= output[first + unknown];
      }
      output.push_back(value);
    }
    return true;
  }

 private:
  std::vector<Equation> pivots_;  // By their last unknown.
  std::vector<std::uint32_t> difference_;
  std::size_t rank_ = 0;
  std::size_t step_count_ = 0;
};

}  // namespace

void fold_older_bytes(ByteSpan older, Tick tick, std::span<std::byte> block) {
  for_each_run(older.size(), block.size(), tick,
               [&](std::size_t older_offset, std::size_t block_offset, std::size_t size) {
                 const std::byte* HWY_RESTRICT source = older.data() + older_offset;
                 std::byte* HWY_RESTRICT target = block.data() + block_offset;
                 for (std::size_t index = 0; index < size; ++index) {
                   target[index] ^= source[index];
                 }
               });
}

bool WindowDecoder::decode_block(ByteSpan block, Tick tick, std::size_t start,
                                 std::size_t older_size, Bytes& stream) {
  const std::size_t known_size = stream.size();
  if (older_size > kMaxSegmentCount * block.size() ||
      start + older_size + block.size() <= known_size) {
    return false;
  }
  if (const std::size_t split = start + older_size; split <= known_size) {
    stream.insert(stream.end(), block.begin(), block.end());
    fold_older_bytes(std::span(stream).subspan(start, older_size), tick,
                     std::span(stream).subspan(known_size));
    const auto repeated = stream.begin() + static_cast<std::ptrdiff_t>(known_size);
    stream.erase(repeated, repeated + static_cast<std::ptrdiff_t>(known_size - split));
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
  for (const Block& block : blocks_) {
    equation_count += block.get_end() <= end ? block.bytes.size() : 0;
  }
  if (equation_count < end - known_size || end - known_size > kMaxUnknownCount) {
    return false;
  }
  EquationSystem system(end - known_size);
  for (const Block& block : blocks_) {
    if (block.get_end() > end) {
      continue;
    }
    std::vector<Equation> equations(block.bytes.size());
    const auto add_run = [&](std::size_t window_offset, std::size_t row, std::size_t size) {
      for (std::size_t offset = block.start + window_offset; size > 0; --size, ++offset, ++row) {
        if (offset < known_size) {
          equations[row].sum ^= stream[offset];
        } else {
          equations[row].unknowns.push_back(static_cast<std::uint32_t>(offset - known_size));
        }
      }
    };
    add_run(block.older_size, 0, block.bytes.size());
    for_each_run(block.older_size, block.bytes.size(), block.tick, add_run);
    for (std::size_t row = 0; row < equations.size(); ++row) {
      equations[row].sum ^= block.bytes[row];
      std::ranges::reverse(equations[row].unknowns);
      system.add_equation(std::move(equations[row]));
    }
  }
  return system.append_solution(stream);
}

}  // namespace tickwire
