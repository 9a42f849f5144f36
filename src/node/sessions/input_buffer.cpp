#include "node/sessions/input_buffer.h"

#include <algorithm>

namespace tickwire {
namespace {

constexpr int kMaxCredit = kMaxPendingInputCount;
constexpr int kMaxInputsPerTick = 3;
// Longer than a loss burst's backlog takes to drain.
constexpr int kSurplusTickLimit = 12;
constexpr Duration kCommandCost = Duration(1s) / kMaxCommandsPerSecond;
// Twice the client's burst, because the network can merge two of its bursts.
constexpr Duration kMaxCommandCredit = 2 * kMaxPendingCommandCount * kCommandCost;
constexpr Duration kMinLead = 2ms;
constexpr Duration kMaxLead = 25ms;
// Lateness beyond this is an outage or a hitch, which no small buffer hides.
constexpr Duration kMaxMeasuredLateness = 50ms;

}  // namespace

InputBuffer::InputBuffer(InputSequence next_sequence, std::size_t credit, int tick_rate)
    : front_sequence_(next_sequence),
      tick_period_(get_tick_offset(1, tick_rate)),
      credit_(static_cast<int>(std::min(credit, kMaxPendingInputCount))),
      command_credit_(kMaxCommandCredit) {}

void InputBuffer::add_entries(std::span<InputEntry> entries, Duration time_to_next_tick) {
  std::optional<Duration> lead;
  for (InputEntry& entry :
       entries.first(std::min(entries.size(), kMaxPendingInputCount - queue_.size()))) {
    if (!entry.command) {
      lead = std::max(time_to_next_tick + (queued_input_count_ - credit_) * tick_period_,
                      -kMaxMeasuredLateness);
      const Duration error = std::min(std::chrono::abs(*lead - mean_lead_), kMaxMeasuredLateness);
      lead_deviation_ += (error - lead_deviation_) / 128;
      ++queued_input_count_;
    }
    queue_.push_back(std::move(entry));
  }
  // Only the newest input tells the client's timing; the others have waited for a repeat.
  if (lead) {
    mean_lead_ += (*lead - mean_lead_) / 8;
  }
}

void InputBuffer::take_inputs(PlayerIndex player, std::vector<FrameInput>& output) {
  credit_ = std::min(credit_ + 1, kMaxCredit);
  command_credit_ = std::min(command_credit_ + tick_period_, kMaxCommandCredit);
  const int input_limit = std::min(credit_, kMaxInputsPerTick);
  int input_count = 0;
  auto entry = queue_.begin();
  for (; entry != queue_.end(); ++entry) {
    if (entry->command ? command_credit_ < kCommandCost : input_count == input_limit) {
      break;
    }
    if (entry->command) {
      command_credit_ -= kCommandCost;
    } else {
      ++input_count;
    }
    output.push_back({player, front_sequence_++, entry->input, entry->view_time,
                      std::move(entry->command), std::move(entry->entered_indices)});
  }
  queue_.erase(queue_.begin(), entry);
  credit_ -= input_count;
  queued_input_count_ -= input_count;
  if (input_count > 0) {
    discard_unused_credit();
  }
}

// Credit that a client does not use although its inputs arrive belongs to inputs that it never
// produced. Left in place, it would disable the buffer and allow a later burst.
void InputBuffer::discard_unused_credit() {
  if (credit_ == 0 || !queue_.empty()) {
    surplus_tick_count_ = 0;
    return;
  }
  min_surplus_ = surplus_tick_count_ == 0 ? credit_ : std::min(min_surplus_, credit_);
  if (++surplus_tick_count_ == kSurplusTickLimit) {
    credit_ -= min_surplus_;
    surplus_tick_count_ = 0;
  }
}

Duration InputBuffer::get_excess_lead() const {
  return mean_lead_ - std::min(kMinLead + lead_deviation_ * 5 / 2, kMaxLead);
}

}  // namespace tickwire
