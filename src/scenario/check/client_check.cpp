#include "scenario/check/client_check.h"

#include <fmt/core.h>

#include <algorithm>
#include <map>

#include "scenario/check/content_hash.h"

namespace tickwire {
namespace {

// Names what happened to a sequence whose submitted and applied contents differ.
class InputClassifier {
 public:
  void add_mismatch(InputSequence sequence, std::uint64_t submitted, std::uint64_t applied) {
    mismatches_.push_back({sequence, submitted, applied});
    --surpluses_[submitted];
    ++surpluses_[applied];
  }

  void report_mismatches(const ClientHistory& client, CheckResult& result) {
    for (const auto& [sequence, submitted, applied] : mismatches_) {
      const std::string text =
          fmt::format("player \"{}\": input {} was applied with other content than was submitted",
                      client.player_id, sequence);
      const bool is_lost = surpluses_[submitted] < 0;
      const bool is_duplicated = surpluses_[applied] > 0;
      if (is_lost) {
        result.add_violation(ViolationKind::kInputLost, text);
      }
      if (is_duplicated) {
        result.add_violation(ViolationKind::kInputDuplicated, text);
      }
      if (!is_lost && !is_duplicated) {
        result.add_violation(ViolationKind::kInputReordered, text);
      }
    }
  }

 private:
  struct Mismatch {
    InputSequence sequence;
    std::uint64_t submitted;
    std::uint64_t applied;
  };
  std::vector<Mismatch> mismatches_;
  std::map<std::uint64_t, int> surpluses_;  // By content: times applied minus times submitted.
};

bool is_addressed_to(const ReplayedSession& session, const EventLog& events,
                     EventSequence sequence) {
  // After a session has ended, its index may belong to another player.
  const bool is_seat_reused = session.end_event && sequence >= *session.end_event &&
                              events.get_event(sequence).audience.kind != Audience::Kind::kAll;
  return sequence >= session.seat.first_event && !is_seat_reused &&
         events.is_in_audience(sequence, session.player);
}

std::uint64_t hash_content(const EventView& event) {
  return hash_event(event.tick, event.type, event.payload);
}

}  // namespace

std::vector<Tick> check_client_inputs(const ClientHistory& client, const ReplayedSession& session,
                                      SessionEnd session_end, CheckResult& result) {
  const auto report = [&](ViolationKind kind, InputSequence sequence, std::string_view text) {
    result.add_violation(
        kind, fmt::format("player \"{}\": input {} {}", client.player_id, sequence, text));
  };
  const InputSequence first_sequence = session.seat.first_input_sequence;
  const bool was_told_match_ended = client.expects_events_through_tick == ClientHistory::kAllTicks;
  std::vector<Tick> ticks(client.inputs.size());
  InputClassifier classifier;
  for (std::size_t index = 0; index < client.inputs.size(); ++index) {
    const InputRecord& input = client.inputs[index];
    const bool is_replicated = input.sequence <= client.replicated_sequence;
    const bool is_acknowledged = input.sequence <= client.get_acknowledged_sequence();
    if (input.sequence != first_sequence + index) {
      report(ViolationKind::kInputReordered, input.sequence,
             fmt::format("was submitted where the session expects {}", first_sequence + index));
    } else if (!is_replicated && client.expects_all_inputs) {
      report(ViolationKind::kInputLost, input.sequence, "was never replicated");
    } else if (is_replicated && !is_acknowledged && was_told_match_ended) {
      report(ViolationKind::kInputLost, input.sequence,
             "was not acknowledged before the end of the match");
    } else if (index < session.inputs.size() && session.inputs[index].tick != 0) {
      ++result.checked.inputs;
      ticks[index] = session.inputs[index].tick;
      if (session.inputs[index].content_hash != input.content_hash) {
        classifier.add_mismatch(input.sequence, input.content_hash,
                                session.inputs[index].content_hash);
      }
    } else if (index < session.inputs.size() || session_end == SessionEnd::kInGap ||
               (session_end == SessionEnd::kAborted && !is_acknowledged)) {
      ++result.unchecked.inputs;
    } else if (is_acknowledged) {
      report(ViolationKind::kInputLost, input.sequence, "was acknowledged, but never applied");
    } else if (is_replicated) {
      report(ViolationKind::kInputLost, input.sequence, "was replicated, but never applied");
    }
  }
  classifier.report_mismatches(client, result);
  for (std::size_t index = client.inputs.size(); index < session.inputs.size(); ++index) {
    report(ViolationKind::kInputDuplicated, first_sequence + index,
           "was applied, but never submitted");
  }
  if (const InputSequence sequence =
          std::max(client.replicated_sequence, client.get_acknowledged_sequence());
      sequence >= first_sequence + client.inputs.size()) {
    report(ViolationKind::kInputDuplicated, sequence,
           "was replicated or acknowledged, but never submitted");
  }
  return ticks;
}

void check_client_events(const ClientHistory& client, const ReplayedSession* session,
                         const EventLog& events, EventSequence required_sequence,
                         CheckResult& result) {
  const auto report = [&](ViolationKind kind, EventSequence sequence, std::string_view text) {
    result.add_violation(
        kind, fmt::format("player \"{}\": event {} {}", client.player_id, sequence, text));
  };
  std::vector<bool> is_delivered(events.get_next_sequence());
  EventSequence highest_sequence = 0;
  for (const EventRecord& record : client.events) {
    const EventSequence sequence = record.sequence;
    const bool is_missing = sequence != 0 && sequence < events.get_first_sequence();
    ++(is_missing ? result.unchecked : result.checked).events;
    if (sequence == 0 || sequence >= events.get_next_sequence()) {
      report(ViolationKind::kEventUndone, sequence, "was delivered, but is in no journal");
      continue;
    }
    if (!is_missing && record.content_hash != hash_content(events.get_event(sequence))) {
      report(ViolationKind::kEventUndone, sequence, "differs from the journal's");
    } else if (!is_missing && session != nullptr && !is_addressed_to(*session, events, sequence)) {
      report(ViolationKind::kEventUndone, sequence, "was delivered outside its audience");
    } else if (is_delivered[sequence]) {
      report(ViolationKind::kEventDuplicated, sequence, "was delivered again");
    } else if (sequence < highest_sequence) {
      report(ViolationKind::kEventReordered, sequence,
             fmt::format("was delivered after event {}", highest_sequence));
    }
    is_delivered[sequence] = true;
    highest_sequence = std::max(highest_sequence, sequence);
  }
  if (session == nullptr) {
    return;
  }
  for (EventSequence sequence = std::max(session->seat.first_event, events.get_first_sequence());
       sequence <= std::max(highest_sequence, required_sequence); ++sequence) {
    if (!is_delivered[sequence] && is_addressed_to(*session, events, sequence)) {
      report(ViolationKind::kEventLost, sequence,
             fmt::format("of tick {} was never delivered", events.get_event(sequence).tick));
    }
  }
}

}  // namespace tickwire
