// The client's unacknowledged inputs and commands, and the pace at which it produces them.
#pragma once

#include <vector>

#include "common/prefetch.h"
#include "common/rate_limiter.h"
#include "transport/admission.h"
#include "transport/input_block.h"

namespace tickwire {

class InputLane {
 public:
  // `fields` must outlive the lane.
  InputLane(std::span<const InputFieldInfo> fields, const Admission& admission, TimePoint now);

  // See ClientConnection.
  Result<InputSequence> submit_input(InputEntry entry, TimePoint now);
  Result<InputSequence> submit_command(ByteSpan command, TimePoint now);
  [[nodiscard]] TimePoint get_next_input_time() const;

  // Returns the sequence with these low bits, or nullopt if it has not been submitted.
  [[nodiscard]] std::optional<InputSequence> expand_sequence(std::uint16_t truncated) const;
  // Requires a result of `expand_sequence`.
  void acknowledge(InputSequence sequence, TimePoint now);
  // Sets the result of `get_wait_start_time` to `now`, if it has one.
  void restart_wait(TimePoint now);
  // Takes the server's measure of how much earlier than necessary the inputs arrive.
  void record_lead(Duration lead, TimePoint now);
  void set_clock_rate(double rate) { clock_rate_ = rate; }  // See ServerClock::get_rate.

  // Replaces `output` with a block of at most `max_size` bytes that starts at the `offset`-th
  // pending entry, and returns the offset after it. Requires `offset < get_pending_count()`.
  std::size_t write_block(std::size_t offset, std::size_t max_size, Bytes& output) const;

  void prefetch() const {
    prefetch_elements(pending_);
    prefetch_end(pending_);
  }

  [[nodiscard]] InputSequence get_acknowledged() const { return acknowledged_; }
  [[nodiscard]] InputSequence get_submitted() const { return acknowledged_ + pending_.size(); }
  [[nodiscard]] std::size_t get_pending_count() const { return pending_.size(); }
  // Returns since when pending entries have waited without any acknowledgement. Nullopt if none is
  // pending, and before the first acknowledgement, when the round trip is not known yet.
  [[nodiscard]] std::optional<TimePoint> get_wait_start_time() const {
    return pending_.empty() ? std::nullopt : wait_start_time_;
  }

 private:
  InputSequence append_entry(InputEntry entry, TimePoint now);
  Status check_capacity() const;
  // Returns the game time that the pending entries cover.
  [[nodiscard]] Duration get_backlog() const;

  std::span<const InputFieldInfo> fields_;
  Duration tick_period_;
  InputSequence acknowledged_;
  std::vector<InputEntry> pending_;
  std::optional<TimePoint> wait_start_time_;
  TimePoint next_input_time_;
  TimePoint hitch_time_ = TimePoint::min();  // When the last hitch ended.
  RateLimiter<kMaxCommandsPerSecond, kMaxPendingCommandCount> command_limiter_;
  double clock_rate_ = 1;
  double dilation_ = 0;  // The share by which the next input period is lengthened.
  TimePoint lead_time_;
};

}  // namespace tickwire
