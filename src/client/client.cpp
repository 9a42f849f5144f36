#include "tickwire/client.h"

#include <algorithm>

#include "client/client_workspace.h"
#include "client/datagram_queue.h"
#include "client/demo/demo_recorder.h"
#include "client/view/field_math.h"
#include "client/view/replicated_state.h"
#include "common/error.h"
#include "common/prefetch.h"

namespace tickwire {
namespace {

// After a pause of this length, other work has probably evicted the client from the cache.
constexpr Duration kPrefetchInterval = 1ms;

Status validate_duration(std::string_view name, Duration value, Duration min, Duration max) {
  if (value < min || value > max) {
    return make_error(StatusCode::kInvalidArgument, "{} ({} ms) must be from {} to {} ms", name,
                      to_milliseconds(value), to_milliseconds(min), to_milliseconds(max));
  }
  return {};
}

Status validate_options(const ClientOptions& options) {
  if (options.schema == nullptr) {
    return make_error(StatusCode::kInvalidArgument, "ClientOptions::schema is null");
  }
  if (options.max_predicted_input_count < 1 ||
      options.max_predicted_input_count > kMaxPendingInputCount) {
    return make_error(StatusCode::kInvalidArgument,
                      "max_predicted_input_count ({}) must be from 1 to {}",
                      options.max_predicted_input_count, kMaxPendingInputCount);
  }
  if (!(options.interpolation_coverage >= 0 && options.interpolation_coverage <= 1)) {
    return make_error(StatusCode::kInvalidArgument,
                      "interpolation_coverage ({}) must be from 0 to 1",
                      options.interpolation_coverage);
  }
  TICKWIRE_RETURN_IF_ERROR(validate_duration("connect_timeout", options.connect_timeout, 1ms, 1h));
  TICKWIRE_RETURN_IF_ERROR(
      validate_duration("correction_half_life", options.correction_half_life, 0s, 10s));
  TICKWIRE_RETURN_IF_ERROR(
      validate_duration("max_interpolation_delay", options.max_interpolation_delay, 0s, 1s));
  return options.schema->validate();
}

Input clamp_input(const Schema& schema, const Input& input) {
  Input clamped;
  for (std::size_t index = 0; const InputFieldInfo& field : schema.get_input_fields()) {
    clamped.values[index] = std::clamp(input.values[index], field.min, field.max);
    ++index;
  }
  return clamped;
}

}  // namespace

class Client::Implementation {
 public:
  Implementation(ClientOptions client_options, ConnectToken token, EntropySource& entropy,
                 TimePoint now)
      : options(std::move(client_options)),
        connection({options.schema, options.build, options.connect_timeout}, std::move(token),
                   entropy, now) {}

  // Loads the state that a frame uses in a few parallel steps, instead of miss by miss.
  void prefetch_state(TimePoint now) {
    prefetch_object(*this);
    if (now < prefetch_time_ + kPrefetchInterval) {
      return;
    }
    prefetch_time_ = now;
    outgoing.prefetch();
    if (state) {
      state->prefetch();
    }
    connection.prefetch();
  }

  void handle_snapshot(const ReceivedSnapshot& snapshot, TimePoint now) {
    if (!state && !create_state()) {
      has_protocol_error = true;
      connection.close();
      return;
    }
    const double arriving_tick =
        connection.estimate_arriving_tick(now).value_or(static_cast<double>(snapshot.tick));
    const StatusCode outcome = state->apply_snapshot(snapshot, arriving_tick, now);
    connection.acknowledge_baseline(state->get_decoder().get_acknowledged_tick(),
                                    state->get_decoder().get_requested_depth());
    if (outcome == StatusCode::kUnavailable) {
      connection.defer_snapshot(snapshot);
    } else if (outcome == StatusCode::kOk) {
      report_term(snapshot.term);
      if (recorder && recorder->is_active()) {
        const SnapshotDecoder& decoder = state->get_decoder();
        recorder->add_view(state->get_session(), *decoder.get_newest_view(), decoder.get_changes());
      }
      if (options.listener != nullptr) {
        state->report_view(*options.listener);
      }
    }
  }

  // Tells the listener what has changed in the connection since the last call.
  void report_progress() {
    report_term(connection.get_stats().term);
    if (options.listener == nullptr) {
      return;
    }
    if (const InputSequence sequence = connection.get_replicated_input();
        sequence > replicated_sequence_) {
      replicated_sequence_ = sequence;
      options.listener->handle_input_replication(sequence);
    }
    if (const InputSequence sequence = connection.get_acknowledged_input();
        sequence > reported_sequence_) {
      reported_sequence_ = sequence;
      options.listener->handle_input_acknowledgement(sequence);
    }
    if (connection.get_state() != reported_state_) {
      reported_state_ = connection.get_state();
      options.listener->handle_state_change(reported_state_);
    }
  }

  void collect_datagrams(TimePoint now) {
    if (outgoing.is_empty() && second_outgoing.is_empty()) {
      outgoing.clear();
      second_outgoing.clear();
      connection.send_datagrams(outgoing, now, uses_second_path ? &second_outgoing : nullptr);
      report_progress();
    }
  }

  [[nodiscard]] bool has_view() const { return state && !state->get_decoder().get_ticks().empty(); }

  // Requires a view.
  [[nodiscard]] Tick get_newest_tick() const { return state->get_decoder().get_ticks().back(); }

  [[nodiscard]] const ReplicatedState& get_state_with_view() const {
    check(has_view(), "this function requires Client::has_view()");
    return *state;
  }

  // Requires a view.
  [[nodiscard]] double estimate_arriving_tick(TimePoint now) const {
    return connection.estimate_arriving_tick(now).value_or(static_cast<double>(get_newest_tick()));
  }

  // Requires a view.
  RenderTime advance_render_time(TimePoint now) {
    return state->advance_render_time(estimate_arriving_tick(now), connection.correct_time(now));
  }

  [[nodiscard]] Status check_view() const {
    if (!has_view()) {
      return make_error(StatusCode::kFailedPrecondition,
                        "the client has no view to act on; its state is {}",
                        to_string(connection.get_state()));
    }
    return {};
  }

  [[nodiscard]] bool is_event_due(const Event& event) const {
    // If no later view comes, waiting would lose the last events.
    if (options.event_timing == EventTiming::kImmediate || connection.is_event_lane_blocked() ||
        connection.get_state() == ConnectionState::kDisconnected) {
      return true;
    }
    if (!has_view()) {
      return false;
    }
    return options.event_timing == EventTiming::kAfterView
               ? event.tick <= get_newest_tick()
               : static_cast<double>(event.tick) <= state->get_render_tick();
  }

  DemoRecorder& get_recorder() {
    if (!recorder) {
      recorder = std::make_unique<DemoRecorder>();
    }
    return *recorder;
  }

  const ClientOptions options;
  ClientConnection connection;
  DatagramQueue outgoing{0};
  DatagramQueue second_outgoing{1};
  bool uses_second_path = false;
  std::optional<ReplicatedState> state;
  std::unique_ptr<DemoRecorder> recorder;  // Null until its first use.
  std::uint64_t primary_change_count = 0;
  bool has_protocol_error = false;

 private:
  bool create_state() {
    const Admission* const admission = connection.get_admission();
    if (admission == nullptr || admission->player >= admission->viewer_capacity) {
      return false;
    }
    const std::shared_ptr<ClientWorkspace> workspace =
        options.workspace ? options.workspace : std::make_shared<ClientWorkspace>();
    auto decoder_workspace = workspace->implementation_->find_or_create(
        options.schema, admission->object_capacities, admission->viewer_capacity);
    if (decoder_workspace.is_ok()) {
      state.emplace(options,
                    SessionInfo{admission->player, admission->is_spectator, admission->tick_rate},
                    std::move(*decoder_workspace));
    }
    return decoder_workspace.is_ok();
  }

  void report_term(Term term) {
    const bool has_changed = term_ != 0 && term > term_;
    term_ = std::max(term_, term);
    primary_change_count += has_changed ? 1 : 0;
    if (has_changed && options.listener != nullptr) {
      options.listener->handle_primary_change(term);
    }
  }

  TimePoint prefetch_time_ = TimePoint::min();
  Term term_ = 0;
  InputSequence replicated_sequence_ = 0;
  InputSequence reported_sequence_ = 0;
  ConnectionState reported_state_ = ConnectionState::kConnecting;
};

Result<Client> Client::connect(ClientOptions options, std::string_view token, TimePoint now) {
  TICKWIRE_RETURN_IF_ERROR(check_cipher_support());
  TICKWIRE_RETURN_IF_ERROR(validate_options(options));
  Result<ConnectToken> parsed = parse_connect_token(token);
  TICKWIRE_RETURN_IF_ERROR(parsed);
  if (const std::uint64_t hash = options.schema->compute_client_hash();
      hash != parsed->schema_hash) {
    return make_error(StatusCode::kFailedPrecondition,
                      "schema mismatch: the client's schema has hash {:016x}, and the match's has "
                      "{:016x}; both must declare the same types, fields, inputs and events",
                      hash, parsed->schema_hash);
  }
  SystemEntropy system_entropy;
  SeededEntropy seeded_entropy(options.entropy_seed.value_or(0));
  EntropySource& entropy =
      options.entropy_seed ? static_cast<EntropySource&>(seeded_entropy) : system_entropy;
  return Client(
      std::make_unique<Implementation>(std::move(options), std::move(*parsed), entropy, now));
}

Client::Client(std::unique_ptr<Implementation> implementation)
    : implementation_(std::move(implementation)) {}
Client::~Client() = default;
Client::Client(Client&&) noexcept = default;
Client& Client::operator=(Client&&) noexcept = default;

void Client::disconnect() { implementation_->connection.close(); }

void Client::handle_datagram(const Address& source, ByteSpan payload, TimePoint now) {
  implementation_->prefetch_state(now);
  ClientConnection& connection = implementation_->connection;
  for (auto snapshot = connection.handle_datagram(source, payload, now); snapshot;
       snapshot = connection.poll_held_snapshot()) {
    implementation_->handle_snapshot(*snapshot, now);
  }
  implementation_->report_progress();
}

std::optional<OutgoingDatagram> Client::poll_datagram(TimePoint now) {
  implementation_->collect_datagrams(now);
  DatagramQueue& outgoing = implementation_->outgoing;
  return (outgoing.is_empty() ? implementation_->second_outgoing : outgoing).pop();
}

void Client::set_second_path_enabled(bool is_enabled) {
  implementation_->uses_second_path = is_enabled;
}

TimePoint Client::get_next_deadline() const {
  return implementation_->connection.get_next_deadline();
}

bool Client::is_input_due(TimePoint now) const { return get_next_input_time() <= now; }

TimePoint Client::get_next_input_time() const {
  return has_view() ? implementation_->connection.get_next_input_time() : kNever;
}

Result<InputSequence> Client::submit_input(const Input& input, TimePoint now) {
  TICKWIRE_RETURN_IF_ERROR(implementation_->check_view());
  ReplicatedState& state = *implementation_->state;
  const Input clamped = clamp_input(*implementation_->options.schema, input);
  const TimePoint input_time = std::min(now, get_next_input_time());
  Result<InputSequence> sequence = implementation_->connection.submit_input(
      clamped, state.get_view_time(), now, state.get_entered_indices());
  if (sequence.is_ok()) {
    state.predict_input(*sequence, clamped, input_time);
  }
  return sequence;
}

Result<InputSequence> Client::submit_command(ByteSpan command, TimePoint now) {
  TICKWIRE_RETURN_IF_ERROR(implementation_->check_view());
  return implementation_->connection.submit_command(command, now);
}

std::optional<Event> Client::poll_event() {
  const Event* const event = implementation_->connection.peek_event();
  if (event == nullptr || !implementation_->is_event_due(*event)) {
    return std::nullopt;
  }
  if (const auto& recorder = implementation_->recorder; recorder && recorder->is_active()) {
    recorder->add_event(*event);
  }
  return implementation_->connection.poll_event();
}

bool Client::has_view() const { return implementation_->has_view(); }

const SessionInfo& Client::get_session() const {
  return implementation_->get_state_with_view().get_session();
}

const World& Client::get_view() const {
  return *implementation_->get_state_with_view().get_decoder().get_newest_view();
}

const World& Client::get_predicted_world() const {
  return implementation_->get_state_with_view().get_predicted_world();
}

ObjectId Client::get_avatar() const {
  if (!has_view()) {
    return {};
  }
  const ObjectId avatar = get_view().get_viewer(get_session().player).avatar;
  return get_view().contains(avatar) ? avatar : ObjectId{};
}

float Client::get_smoothed(ObjectId id, FloatField field, TimePoint now) const {
  const float value = get_predicted_world().get(id, field);
  return value + static_cast<float>(implementation_->state->get_smoothing_offset(id, field, now));
}

double Client::get_smoothed(ObjectId id, IntField field, TimePoint now) const {
  const World& world = get_predicted_world();
  const double offset = implementation_->state->get_smoothing_offset(id, field, now);
  const double value = world.get(id, field) + offset;
  return offset == 0 ? value : wrap_value(get_field_info(world, field), value);
}

std::optional<RenderFrame> Client::interpolate(TimePoint now) {
  implementation_->prefetch_state(now);
  if (!has_view()) {
    return std::nullopt;
  }
  return implementation_->state->make_render_frame(implementation_->advance_render_time(now));
}

std::optional<double> Client::advance_render_tick(TimePoint now) {
  implementation_->prefetch_state(now);
  if (!has_view()) {
    return std::nullopt;
  }
  return implementation_->advance_render_time(now).get_render_tick();
}

Status Client::start_recording() { return implementation_->get_recorder().start_recording(); }

Bytes Client::take_recorded_bytes() {
  return implementation_->get_recorder().take_recorded_bytes();
}

Bytes Client::stop_recording() { return implementation_->get_recorder().stop_recording(); }

Status Client::keep_recent_views(Duration duration) {
  return implementation_->get_recorder().keep_recent_views(duration);
}

Result<Bytes> Client::copy_recent_demo() {
  return implementation_->get_recorder().copy_recent_demo();
}

void Client::freeze_view() {
  check(has_view(), "Client::freeze_view requires a view");
  implementation_->state->freeze_view();
}

ConnectionState Client::get_state() const { return implementation_->connection.get_state(); }

DisconnectReason Client::get_disconnect_reason() const {
  return implementation_->has_protocol_error ? DisconnectReason::kProtocolError
                                             : implementation_->connection.get_disconnect_reason();
}

InputSequence Client::get_acknowledged_sequence() const {
  return implementation_->connection.get_acknowledged_input();
}

ClientStats Client::get_stats(TimePoint now) const {
  ClientStats stats = implementation_->state ? implementation_->state->get_stats() : ClientStats{};
  stats.connection = implementation_->connection.get_stats();
  stats.primary_change_count = implementation_->primary_change_count;
  if (has_view()) {
    const double lag_ticks = implementation_->estimate_arriving_tick(now) -
                             static_cast<double>(implementation_->get_newest_tick());
    stats.view_age = from_seconds(std::max(0.0, lag_ticks) / get_session().tick_rate) +
                     stats.connection.round_trip_time / 2;
  }
  return stats;
}

}  // namespace tickwire
