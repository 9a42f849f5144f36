// The client library. UdpClient (tickwire/udp_client.h) drives it over a socket of its own.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "tickwire/connection_status.h"
#include "tickwire/event.h"
#include "tickwire/input.h"
#include "tickwire/render_frame.h"
#include "tickwire/view_change.h"
#include "tickwire/world.h"

namespace tickwire {

// Notifications, delivered from within Client::handle_datagram and Client::poll_datagram. They may
// call the client's const functions only.
class ClientListener {
 public:
  virtual ~ClientListener() = default;

  virtual void handle_state_change(ConnectionState /*state*/) {}
  // A failover or a handover has happened. Play continues without any action from the game.
  // Called before the new primary's first view or input acknowledgement.
  virtual void handle_primary_change(Term /*term*/) {}
  // Called for every applied view, in tick order. `changes` is relative to the previous view.
  virtual void handle_view(const World& /*view*/, const ViewChanges& /*changes*/) {}
  // Every input and command up to `sequence` is applied, and survives a failover. Called when it
  // grows.
  virtual void handle_input_replication(InputSequence /*sequence*/) {}
  // The same, once two disks have those inputs, so that they also survive a power loss.
  virtual void handle_input_acknowledgement(InputSequence /*sequence*/) {}
  // The outcome of an InputContext::spawn in prediction. `spawn_key` is the value of the object's
  // TypeInfo::spawn_key_field, which identifies it in predicted worlds and views for 63,000
  // inputs. A spawn is rejected if the first view that includes its input lacks the object.
  virtual void handle_spawn_confirmed(std::int32_t /*spawn_key*/, ObjectId /*id*/) {}
  virtual void handle_spawn_rejected(std::int32_t /*spawn_key*/) {}
};

enum class EventTiming : std::uint8_t {
  kImmediate,
  kAfterView,    // Once the newest view has reached the event's tick.
  kAfterRender,  // Once `interpolate` has reached the event's tick.
};

// The memory in which clients decode snapshots and hold their views. Many clients on one thread,
// such as the bots of a load test, run much faster if they share one. Not thread-safe.
class ClientWorkspace {
 public:
  ClientWorkspace();
  ~ClientWorkspace();

 private:
  friend class Client;
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

struct ClientOptions {
  std::shared_ptr<const Schema> schema;
  // If not empty, a match whose GameDefinition::build differs refuses the client.
  std::string build{};
  // The movement code that the server's Game::apply_input also runs. Empty disables prediction.
  std::function<void(InputContext&)> predict_input{};
  ClientListener* listener = nullptr;  // Must outlive the client.
  EventTiming event_timing = EventTiming::kImmediate;
  Duration connect_timeout = std::chrono::seconds(10);

  // With more unreplicated inputs than this, prediction pauses until the server catches up.
  std::size_t max_predicted_input_count = 64;
  // How fast `get_smoothed` forgets a correction. Zero disables smoothing.
  Duration correction_half_life = std::chrono::milliseconds(50);

  // The interpolation delay adapts so that this share of views arrives before it is needed,
  // but is at most `max_interpolation_delay` behind the earliest arrival of a view.
  double interpolation_coverage = 0.99;
  Duration max_interpolation_delay = std::chrono::milliseconds(100);

  // For simulations only: makes the handshake's random values reproducible, and so predictable.
  std::optional<std::uint64_t> entropy_seed{};

  // Null gives the client a workspace of its own. With a shared one, the client's views, frames and
  // changes are valid only until the next call, const or not, of another client that shares it.
  std::shared_ptr<ClientWorkspace> workspace{};
};

// Fixed for the duration of a connection.
struct SessionInfo {
  PlayerIndex player = kNoPlayer;
  bool is_spectator = false;
  int tick_rate = 0;
};

struct ClientStats {
  ConnectionStats connection;
  Duration view_age{};             // Estimated: from the newest view's scheduled time to now.
  Duration interpolation_delay{};  // From the earliest arrival of a view to its drawing.
  // Counters.
  std::uint64_t view_count = 0;
  std::uint64_t undecodable_snapshot_count = 0;  // Loss and reordering cause none.
  std::uint64_t correction_count = 0;            // Views that contradicted a predicted field.
  std::uint64_t submitted_input_count = 0;
  std::uint64_t predicted_input_count = 0;  // Inputs that were predicted when submitted.
  std::uint64_t primary_change_count = 0;
  std::uint64_t frame_count = 0;          // Calls of `interpolate` that returned a frame.
  std::uint64_t starved_frame_count = 0;  // Frames that were held at the newest view.
  std::uint64_t model_byte_count = 0;     // Of the code tables in the applied snapshots.
};

struct OutgoingDatagram {
  Address destination;
  ByteSpan payload;            // Valid until the next call of a non-const function of the client.
  std::size_t path_index = 0;  // 1 for the second path. See Client::set_second_path_enabled.
};

// One player's or spectator's connection to one match. It performs no I/O and reads no clock. `now`
// must not decrease between calls. Not thread-safe. In each frame:
//
//   for each received datagram: client.handle_datagram(source, payload, now);
//   while (client.is_input_due(now)) { client.submit_input(read_controls(), now); }
//   while (auto datagram = client.poll_datagram(now)) { send it }
//   while (auto event = client.poll_event()) { show it }
//   if (auto frame = client.interpolate(now)) { draw it }
class Client {
 public:
  // Starts connecting. `token` is the text that the backend got from the cluster. Fails if it is
  // malformed or for another schema, or if `options` is invalid.
  static Result<Client> connect(ClientOptions options, std::string_view token, TimePoint now);

  ~Client();
  Client(Client&&) noexcept;
  Client& operator=(Client&&) noexcept;

  // Gives up the seat. Send the remaining datagrams afterwards.
  void disconnect();

  // An invalid datagram is counted and ignored.
  void handle_datagram(const Address& source, ByteSpan payload, TimePoint now);
  // Runs the timers, and returns the next datagram to send. Call it until it returns nullopt.
  [[nodiscard]] std::optional<OutgoingDatagram> poll_datagram(TimePoint now);
  // Returns the time at which `poll_datagram` next has work. A game that calls it in every
  // frame can ignore it.
  [[nodiscard]] TimePoint get_next_deadline() const;
  // While enabled, send each datagram whose `path_index` is 1 from a socket on a second network
  // interface, and pass what both sockets receive to `handle_datagram`. The server then alternates
  // its snapshots between the paths, which lowers the view lag's tail and survives the failure of
  // either (journal/two-paths.md). Off by default, because the second link may be metered.
  void set_second_path_enabled(bool is_enabled);

  // True once per tick, at the pace that keeps the server supplied. False without a view, for a
  // spectator, and while the input queue is full.
  [[nodiscard]] bool is_input_due(TimePoint now) const;
  // Returns the time from which `is_input_due` holds, or TimePoint::max() if none is scheduled.
  [[nodiscard]] TimePoint get_next_input_time() const;
  // Queues `input`, clamped to the schema's ranges, and predicts it. It carries the time of the
  // last `interpolate` frame for the server's rewind. Returns kResourceExhausted if the queue is
  // full, and kFailedPrecondition without a view, for a spectator, or after a disconnect.
  Result<InputSequence> submit_input(const Input& input, TimePoint now);
  // Queues a reliable message for Game::handle_player_command, in order with the inputs. Also
  // returns kInvalidArgument above kMaxPlayerCommandBytes, and kResourceExhausted above its rate.
  Result<InputSequence> submit_command(ByteSpan command, TimePoint now);

  // Returns the next event, exactly once and in order. Events remain readable after a disconnect.
  [[nodiscard]] std::optional<Event> poll_event();

  // The next four require `has_view()`. References are valid until the next non-const call.
  [[nodiscard]] bool has_view() const;
  [[nodiscard]] const SessionInfo& get_session() const;
  // The newest state from the server: every relevant object, exactly as it was at one tick.
  [[nodiscard]] const World& get_view() const;
  // The newest view with the later inputs applied, and its tick advanced by one for each. This
  // player's objects of `predicted_spawn` types also move by the schema's motion model. Draw them
  // and the avatar from it. See also TypeOptions::omitted_from_prediction.
  [[nodiscard]] const World& get_predicted_world() const;
  // The object that the game has assigned to this player, or null.
  [[nodiscard]] ObjectId get_avatar() const;

  // These return a field of an object in the predicted world, for drawing: blended between the last
  // two inputs, and with corrections fading out instead of jumping. That applies to the `predicted`
  // fields of the avatar and of this player's objects, except those of `predicted_spawn` types.
  [[nodiscard]] float get_smoothed(ObjectId id, FloatField field, TimePoint now) const;
  [[nodiscard]] double get_smoothed(ObjectId id, IntField field, TimePoint now) const;

  // Returns what to draw for all other objects, or nullopt without a view. The drawn time never
  // goes back.
  [[nodiscard]] std::optional<RenderFrame> interpolate(TimePoint now);
  // `interpolate` for a client that draws nothing: returns only RenderFrame::get_render_tick, which
  // saves unpacking the frame's views.
  std::optional<double> advance_render_tick(TimePoint now);
  // For load tests. Later snapshots are acknowledged as usual, but not decoded: each view repeats
  // the objects of the current one, and the prediction is never corrected. Requires `has_view()`.
  void freeze_view();

  // Starts a demo of this client's views, and of the events that `poll_event` returns. Fails if one
  // is being recorded. DemoPlayer (tickwire/demo.h) plays it.
  Status start_recording();
  // These two return the demo's next bytes, to be appended to its file. There are new ones about
  // once a second, and the file is playable after each append.
  [[nodiscard]] Bytes take_recorded_bytes();
  [[nodiscard]] Bytes stop_recording();
  // For a kill cam: from now on, keeps at least the last `duration` of views and events, up to ten
  // minutes. Zero discards them. `copy_recent_demo` returns them as a whole demo.
  Status keep_recent_views(Duration duration);
  Result<Bytes> copy_recent_demo();

  [[nodiscard]] ConnectionState get_state() const;
  [[nodiscard]] DisconnectReason get_disconnect_reason() const;
  // Returns the sequence number of the last acknowledged input or command, or 0.
  [[nodiscard]] InputSequence get_acknowledged_sequence() const;
  [[nodiscard]] ClientStats get_stats(TimePoint now) const;

 private:
  class Implementation;
  explicit Client(std::unique_ptr<Implementation> implementation);

  std::unique_ptr<Implementation> implementation_;
};

}  // namespace tickwire
