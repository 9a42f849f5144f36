// The client's end of the wire protocol. docs/protocol.md specifies the datagrams.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "common/datagram_sink.h"
#include "tickwire/connection_status.h"
#include "tickwire/event.h"
#include "tickwire/input.h"
#include "transport/admission.h"
#include "transport/connect_token.h"

namespace tickwire {

struct ConnectionConfig {
  std::shared_ptr<const Schema> schema;
  std::string build;  // If not empty, a match of another build refuses the client.
  Duration connect_timeout = 10s;
};

struct ReceivedSnapshot {
  Tick tick = 0;
  std::optional<Tick> baseline_tick;
  bool is_chained = false;  // The client had not acknowledged the baseline when this was sent.
  // The state at `tick` includes every input and command of this player up to this one.
  InputSequence last_applied_input = 0;
  Term term = 0;
  ByteSpan payload;  // For the decoder. Valid until the next snapshot or datagram.
};

// Performs no I/O and reads no clock. `now` must not decrease between calls. Not thread-safe.
//
// In each frame: pass every datagram to `handle_datagram`, and decode and acknowledge the snapshots
// that it returns; drain `poll_event`; submit inputs while `get_next_input_time() <= now`; and then
// call `send_datagrams`.
class ClientConnection {
 public:
  // Requires a valid `config.schema`. Does not retain `entropy`.
  ClientConnection(ConnectionConfig config, ConnectToken token, EntropySource& entropy,
                   TimePoint now);
  ~ClientConnection();

  // Returns the snapshot that `datagram` completes, if it is newer than every earlier one. An
  // invalid datagram is counted and changes no other state. `now` is best the time of arrival.
  std::optional<ReceivedSnapshot> handle_datagram(const Address& source, ByteSpan datagram,
                                                  TimePoint now);
  // Returns a buffered snapshot that has waited for the snapshot that was returned last. Call it
  // after each snapshot until it returns nullopt.
  std::optional<ReceivedSnapshot> poll_held_snapshot();
  // Takes back the snapshot that was returned last, because the decoder lacks an earlier one. If
  // that still arrives, both are returned in order.
  void defer_snapshot(const ReceivedSnapshot& snapshot);
  // Names the newest tick that the decoder retains as a baseline. Nullopt asks for a full snapshot.
  void acknowledge_baseline(std::optional<Tick> tick, std::uint8_t snapshot_depth = 0);

  // Returns the next event, exactly once and in order, also after a disconnect. While too many are
  // waiting, the connection acknowledges no further events.
  std::optional<Event> poll_event();
  // Returns the event that `poll_event` would return, or null.
  [[nodiscard]] const Event* peek_event() const;
  // True from when the event queue is full while the session is ending, until the next snapshot.
  // Such a session gets no further snapshot, and no reason until its events are polled.
  [[nodiscard]] bool is_event_lane_blocked() const;

  // Both return the sequence number. They fail with kFailedPrecondition unless connected, and with
  // kResourceExhausted at kMaxPendingInputCount. An input also requires a player, and each of its
  // values must be within the range of its field (kInvalidArgument).
  Result<InputSequence> submit_input(const Input& input, const ViewTime& view_time, TimePoint now,
                                     std::vector<std::uint16_t> entered_indices = {});
  // Also fails with kInvalidArgument above kMaxPlayerCommandBytes, and with kResourceExhausted
  // above the command rate limit.
  Result<InputSequence> submit_command(ByteSpan command, TimePoint now);
  // Returns when the next input is due: about one tick after the previous one, adjusted so that
  // inputs reach the server just in time. kNever while `submit_input` would fail.
  [[nodiscard]] TimePoint get_next_input_time() const;
  // Every input and command up to this one is applied and replicated, and is no longer resent.
  [[nodiscard]] InputSequence get_replicated_input() const;
  // Every input and command up to this one is applied in a saved tick.
  [[nodiscard]] InputSequence get_acknowledged_input() const;

  // Runs the timers and sends what is due. Cheap if nothing is. While the calls have a
  // `second_path_sink`, the connection uses two paths.
  void send_datagrams(DatagramSink& sink, TimePoint now, DatagramSink* second_path_sink = nullptr);
  // Returns the latest time for the next `send_datagrams`, or kNever once there is nothing to do.
  [[nodiscard]] TimePoint get_next_deadline() const;
  // Gives up the seat, or cancels the join. `send_datagrams` then tells the servers a few times,
  // without waiting for a reply.
  void close();
  // Prefetches the state that receiving and sending use.
  void prefetch() const;

  [[nodiscard]] ConnectionState get_state() const;
  [[nodiscard]] DisconnectReason get_disconnect_reason() const;
  // Null until the client is admitted. The values are within the limits of tickwire/types.h.
  [[nodiscard]] const Admission* get_admission() const;
  // Returns the fractional tick whose snapshot would arrive at `now` if it met no jitter, queueing
  // or loss. Changes smoothly, except after a step of over 250 ms. Nullopt before any snapshot.
  [[nodiscard]] std::optional<double> estimate_arriving_tick(TimePoint now) const;
  // See ClockRateEstimator::correct_time.
  [[nodiscard]] TimePoint correct_time(TimePoint now) const;
  [[nodiscard]] ConnectionStats get_stats() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
