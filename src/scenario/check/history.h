// What clients sent and received, recorded through the public client API for the checker.
#pragma once

#include <string>
#include <vector>

#include "common/serialization.h"
#include "tickwire/event.h"
#include "tickwire/input.h"

namespace tickwire {

inline constexpr std::uint8_t kHistoryFormatVersion = 2;

struct InputRecord {
  InputSequence sequence = 0;
  std::uint64_t content_hash = 0;
  TimePoint submit_time;
  TICKWIRE_FIELDS(sequence, content_hash, submit_time)
  bool operator==(const InputRecord&) const = default;
};

// One call of ClientListener::handle_input_acknowledgement.
struct AcknowledgementRecord {
  InputSequence sequence = 0;
  TimePoint delivery_time;
  TICKWIRE_FIELDS(sequence, delivery_time)
  bool operator==(const AcknowledgementRecord&) const = default;
};

struct EventRecord {
  EventSequence sequence = 0;
  std::uint64_t content_hash = 0;  // Of the tick, the type and the payload.
  TimePoint delivery_time;
  TICKWIRE_FIELDS(sequence, content_hash, delivery_time)
  bool operator==(const EventRecord&) const = default;
};

struct ViewRecord {
  Tick tick = 0;
  bool is_hashed = false;  // If false, only the order of ticks is checked.
  std::uint32_t object_count = 0;
  std::uint64_t content_hash = 0;
  TICKWIRE_FIELDS(tick, is_hashed, object_count, content_hash)
  bool operator==(const ViewRecord&) const = default;
};

// One session: one Client object with one token. A restarted client starts a new history.
struct ClientHistory {
  std::string player_id;
  std::vector<InputRecord> inputs;  // Inputs and commands that the client accepted, in order.
  std::vector<EventRecord> events;  // In the order of delivery.
  std::vector<ViewRecord> views;    // In the order of application.
  InputSequence replicated_sequence = 0;
  std::vector<AcknowledgementRecord> acknowledgements;  // In the order of delivery.
  // Set these at the end of the run, if the client stayed connected through the drain.
  // Every input of the client must then be replicated and applied.
  bool expects_all_inputs = false;
  // The client must have every event of its audience up to this tick, or to the end of the match if
  // that is earlier. Use the saved tick at the start of the drain, or kAllTicks for an ended match.
  Tick expects_events_through_tick = 0;
  bool was_told_match_aborted = false;  // Not stored. Only a simulation knows the final record.

  static constexpr Tick kAllTicks = ~Tick{0};

  // Returns 0 if no input is acknowledged.
  [[nodiscard]] InputSequence get_acknowledged_sequence() const {
    return acknowledgements.empty() ? 0 : acknowledgements.back().sequence;
  }
  void record_input(const Schema& schema, InputSequence sequence, const Input& input,
                    TimePoint now);
  void record_command(InputSequence sequence, ByteSpan command, TimePoint now);
  void record_event(const Event& event, TimePoint now);
  // Call for every applied view. Hashing takes a few microseconds; a run that checks the views of
  // only a sample of matches passes false for the others.
  void record_view(const World& view, PlayerIndex viewer, bool is_hashed = true);

  TICKWIRE_FIELDS(player_id, inputs, events, views, replicated_sequence, acknowledgements,
                  expects_all_inputs, expects_events_through_tick)
  bool operator==(const ClientHistory&) const = default;
};

struct MatchHistory {
  std::string match_id;
  // If true, views and inputs are compared only up to the end of the journals. Otherwise the
  // journals must hold every tick that a client saw: end the match or stop the nodes cleanly first.
  bool is_aborted = false;
  std::vector<ClientHistory> clients;
  Tick last_acknowledged_tick = 0;  // Not stored. `check_run` copies it from MatchCheckResult.

  TICKWIRE_FIELDS(match_id, is_aborted, clients)
  bool operator==(const MatchHistory&) const = default;
};

// The content of a history file: versioned, checksummed and compressed. Use one file per match.
[[nodiscard]] Bytes encode_history(const MatchHistory& history);
Result<MatchHistory> decode_history(ByteSpan bytes);

}  // namespace tickwire
