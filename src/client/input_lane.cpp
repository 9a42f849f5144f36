#include "client/input_lane.h"

#include <algorithm>

#include "common/error.h"
#include "transport/packet_cipher.h"

namespace tickwire {
namespace {

// After a longer hitch the missed inputs are skipped, because they would move the player in a
// burst.
constexpr Duration kMaxHitch = 100ms;
// Hitches within this time of each other count as a low frame rate. Each such frame catches up on
// at most kMaxCatchUpTime of inputs, so a client keeps its input rate down to 4 frames/s, and slows
// down in proportion below that.
constexpr Duration kHitchMemory = 1s;
constexpr Duration kMaxCatchUpTime = 250ms;
constexpr Duration kLeadLifetime = 250ms;
// No input is due beyond this backlog. After a stall of the match, it would only delay later ones.
constexpr Duration kMaxDueBacklog = 2200ms;
// The reported lead saturates. If the backlog also exceeds any round trip, it is waiting on the
// server, and the client produces inputs at a quarter of the pace.
constexpr Duration kLargeLead = 120ms;
constexpr Duration kLargeBacklog = 600ms;
constexpr double kLargeBacklogDilation = 3;

// A small lead decays with a time constant of 1 s, which is stable at any supported round trip. A
// large one means that the server has lost ticks, and is worked off at up to two thirds of the
// pace.
double compute_dilation(Duration lead) {
  constexpr double kSmallLeadSeconds = 0.05;
  const double seconds = to_seconds(lead);
  return std::clamp(seconds, -kSmallLeadSeconds, kSmallLeadSeconds) +
         std::max(seconds - kSmallLeadSeconds, 0.0) * 6;
}

}  // namespace

InputLane::InputLane(std::span<const InputFieldInfo> fields, const Admission& admission,
                     TimePoint now)
    : fields_(fields),
      tick_period_(get_tick_offset(1, admission.tick_rate)),
      acknowledged_(admission.first_input - 1),
      next_input_time_(now),
      lead_time_(now) {}

Status InputLane::check_capacity() const {
  if (pending_.size() >= kMaxPendingInputCount) {
    return make_error(StatusCode::kResourceExhausted,
                      "the input queue is full: {} inputs and commands are unacknowledged",
                      pending_.size());
  }
  return {};
}

InputSequence InputLane::append_entry(InputEntry entry, TimePoint now) {
  if (pending_.empty()) {
    restart_wait(now);
  }
  pending_.push_back(std::move(entry));
  if (get_next_input_time() == kNever) {
    hitch_time_ = TimePoint::min();  // The server causes the next pause, so it is no hitch.
  }
  return get_submitted();
}

Result<InputSequence> InputLane::submit_input(InputEntry entry, TimePoint now) {
  TICKWIRE_RETURN_IF_ERROR(check_capacity());
  const Input& input = entry.input;
  const ViewTime& view_time = entry.view_time;
  for (std::size_t index = 0; index < fields_.size(); ++index) {
    const InputFieldInfo& field = fields_[index];
    if (input.values[index] < field.min || input.values[index] > field.max) {
      return make_error(StatusCode::kInvalidArgument, "input field {} ({}) must be in [{}, {}]",
                        field.name, input.values[index], field.min, field.max);
    }
  }
  if (std::max(view_time.from_tick, view_time.to_tick) >= kMaxWireCounter) {
    return make_error(StatusCode::kInvalidArgument, "view_time ({} to {}) must be below tick {}",
                      view_time.from_tick, view_time.to_tick, kMaxWireCounter);
  }
  if (now - next_input_time_ > kMaxHitch) {
    const bool is_frame_rate_low = next_input_time_ - kHitchMemory < hitch_time_;
    hitch_time_ = now;
    next_input_time_ = is_frame_rate_low ? std::max(next_input_time_, now - kMaxCatchUpTime) : now;
  }
  const double dilation = now - lead_time_ <= kLeadLifetime ? dilation_ : 0;
  next_input_time_ += from_seconds(to_seconds(tick_period_) * (1 + dilation) / clock_rate_);
  return append_entry(std::move(entry), now);
}

Result<InputSequence> InputLane::submit_command(ByteSpan command, TimePoint now) {
  if (command.size() > kMaxPlayerCommandBytes) {
    return make_error(StatusCode::kInvalidArgument, "command ({} bytes) must be at most {} bytes",
                      command.size(), kMaxPlayerCommandBytes);
  }
  TICKWIRE_RETURN_IF_ERROR(check_capacity());
  const auto pending_count = static_cast<std::size_t>(std::ranges::count_if(
      pending_, [](const InputEntry& entry) { return entry.command.has_value(); }));
  if (pending_count >= kMaxPendingCommandCount || !command_limiter_.try_acquire(now)) {
    return make_error(StatusCode::kResourceExhausted,
                      "commands are limited to {} per second, and to {} unacknowledged",
                      kMaxCommandsPerSecond, kMaxPendingCommandCount);
  }
  return append_entry({.command = Bytes(command.begin(), command.end())}, now);
}

TimePoint InputLane::get_next_input_time() const {
  const bool has_room = pending_.size() < kMaxPendingInputCount && get_backlog() < kMaxDueBacklog;
  return has_room ? next_input_time_ : kNever;
}

Duration InputLane::get_backlog() const { return tick_period_ * std::ssize(pending_); }

std::optional<InputSequence> InputLane::expand_sequence(std::uint16_t truncated) const {
  const InputSequence sequence = expand_truncated(truncated, 16, acknowledged_);
  return sequence <= get_submitted() ? std::optional(sequence) : std::nullopt;
}

void InputLane::acknowledge(InputSequence sequence, TimePoint now) {
  if (sequence > acknowledged_) {
    pending_.erase(pending_.begin(),
                   pending_.begin() + static_cast<std::ptrdiff_t>(sequence - acknowledged_));
    acknowledged_ = sequence;
    wait_start_time_ = now;
  }
}

void InputLane::restart_wait(TimePoint now) {
  if (wait_start_time_) {
    wait_start_time_ = now;
  }
}

void InputLane::record_lead(Duration lead, TimePoint now) {
  dilation_ = lead >= kLargeLead && get_backlog() > kLargeBacklog ? kLargeBacklogDilation
                                                                  : compute_dilation(lead);
  lead_time_ = now;
}

std::size_t InputLane::write_block(std::size_t offset, std::size_t max_size, Bytes& output) const {
  for (std::size_t count = pending_.size() - offset;;) {
    output.clear();
    write_input_block(fields_, acknowledged_ + 1 + offset,
                      std::span(pending_).subspan(offset, count), output);
    if (output.size() <= max_size) {
      return offset + count;
    }
    check(count > 1, "one input or command must fit in a datagram");
    count = std::max<std::size_t>(count * max_size / output.size(), 1);
  }
}

}  // namespace tickwire
