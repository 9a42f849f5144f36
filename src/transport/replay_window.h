#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

namespace tickwire {

// Accepts each packet sequence number at most once. Call `is_fresh` before decrypting a packet, and
// `record` only after its tag has been verified, so that a forged packet cannot move the window.
template <std::uint64_t kWordCount>
class BasicReplayWindow {
 public:
  // A packet is refused once a number this much greater has been recorded. `words_` is a ring,
  // whose extra word lets the window advance by clearing whole words.
  static constexpr std::uint64_t kWidth = 64 * (kWordCount - 1);

  // Numbers below `first_sequence` are refused.
  explicit BasicReplayWindow(std::uint64_t first_sequence = 0)
      : first_sequence_(first_sequence), highest_sequence_(first_sequence) {}

  [[nodiscard]] bool is_fresh(std::uint64_t sequence) const {
    if (sequence > highest_sequence_) {
      return true;
    }
    return sequence >= first_sequence_ && highest_sequence_ - sequence < kWidth &&
           ((words_[sequence / 64 % kWordCount] >> (sequence % 64)) & 1) == 0;
  }

  // Requires `is_fresh(sequence)`.
  void record(std::uint64_t sequence) {
    if (sequence > highest_sequence_) {
      const std::uint64_t highest_word = highest_sequence_ / 64;
      for (std::uint64_t step = std::min(sequence / 64 - highest_word, kWordCount); step > 0;
           --step) {
        words_[(highest_word + step) % kWordCount] = 0;
      }
      highest_sequence_ = sequence;
    }
    words_[sequence / 64 % kWordCount] |= std::uint64_t{1} << (sequence % 64);
  }

  // Returns the greatest recorded number, or `first_sequence` if there is none.
  [[nodiscard]] std::uint64_t get_highest_sequence() const { return highest_sequence_; }

 private:
  std::uint64_t first_sequence_;
  std::uint64_t highest_sequence_;
  std::array<std::uint64_t, kWordCount> words_{};
};

using ReplayWindow = BasicReplayWindow<16>;
// A primary that catches up on large state frames sends thousands of datagrams at once, and the
// path may reorder all of them.
using PeerReplayWindow = BasicReplayWindow<128>;

}  // namespace tickwire
