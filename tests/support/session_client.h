// A ClientConnection behind a link model, which plays the test game and records what it gets.
#pragma once

#include <functional>

#include "client/connection.h"
#include "snapshot/decoder/decoder.h"
#include "support/recording_sink.h"
#include "support/test_game.h"
#include "tickwire/link_model.h"

namespace tickwire::test {

inline LinkOptions make_clean_link(double rtt_ms = 40) {
  return {.rtt_ms = rtt_ms,
          .jitter_ms = 0,
          .reorder_percent = 0,
          .duplicate_percent = 0,
          .loss_percent = 0};
}

struct ViewRecord {
  TimePoint time;
  Tick tick = 0;
  Term term = 0;
  bool has_baseline = false;
  std::size_t payload_size = 0;
};

struct SessionClient {
  // Returns true to drop the datagram.
  using Filter = std::function<bool(const Address& server, ByteSpan datagram)>;

  SessionClient(const ConnectionConfig& config, ConnectToken token, const LinkOptions& options,
                std::uint64_t seed, TimePoint now)
      : address(Address::from_ipv4(0xc0a80001, static_cast<std::uint16_t>(seed))),
        entropy(seed),
        random(seed),
        link(options, seed, now),
        connection(config, std::move(token), entropy, now),
        start_time(now) {}

  // Runs one frame. Leaves the datagrams that it sends in `link`.
  void run_frame(TimePoint now) {
    const TimePoint local_time = get_local_time(now);
    while (const auto datagram = link.poll_downlink(now)) {
      if (!drops_downlink || !drops_downlink(datagram->address, datagram->bytes)) {
        receive_datagram(datagram->address, datagram->bytes, now);
      }
    }
    while (const auto datagram = second_link ? second_link->poll_downlink(now) : std::nullopt) {
      receive_datagram(datagram->address, datagram->bytes, now);
    }
    while (reads_events && connection.peek_event() != nullptr) {
      events.push_back(*connection.poll_event());
      event_times.push_back(now);
    }
    while (submits_inputs && !views.empty() && connection.get_next_input_time() <= local_time) {
      submit_input(draw_test_input(random), now);
    }
    RecordingSink sink;
    RecordingSink second_sink;
    connection.send_datagrams(sink, local_time, second_link ? &second_sink : nullptr);
    for (const RecordedDatagram& datagram : second_sink.take_datagrams()) {
      second_link->push_uplink(datagram.destination, datagram.bytes, now);
    }
    for (const RecordedDatagram& datagram : sink.take_datagrams()) {
      if (!drops_uplink || !drops_uplink(datagram.destination, datagram.bytes)) {
        link.push_uplink(datagram.destination, datagram.bytes, now);
      }
    }
  }

  void receive_datagram(const Address& source, ByteSpan datagram, TimePoint now) {
    for (auto snapshot = connection.handle_datagram(source, datagram, get_local_time(now));
         snapshot; snapshot = connection.poll_held_snapshot()) {
      apply_snapshot(*snapshot, now);
    }
  }

  void apply_snapshot(const ReceivedSnapshot& snapshot, TimePoint now) {
    if (!decoder) {
      const Admission& admission = *connection.get_admission();
      decoder.emplace(*WorldLayout::create(get_test_schema().schema, admission.object_capacities,
                                           admission.viewer_capacity),
                      admission.player);
    }
    const Status status = decoder->decode(snapshot.tick, snapshot.baseline_tick, snapshot.payload,
                                          snapshot.is_chained);
    if (status.is_ok()) {
      views.push_back({now, snapshot.tick, snapshot.term, snapshot.baseline_tick.has_value(),
                       snapshot.payload.size()});
    } else if (status.get_code() == StatusCode::kUnavailable) {
      ++deferred_count;
      connection.defer_snapshot(snapshot);
    } else {
      ++undecodable_count;
    }
    connection.acknowledge_baseline(decoder->get_acknowledged_tick(),
                                    decoder->get_requested_depth());
  }

  void submit_input(const Input& input, TimePoint now) {
    const Tick tick = views.back().tick;
    inputs[*connection.submit_input(input, {tick, tick, 0}, get_local_time(now))] = {input, now};
  }

  [[nodiscard]] TimePoint get_local_time(TimePoint now) const {
    return now + from_seconds(to_seconds(now - start_time) * clock_drift);
  }
  [[nodiscard]] PlayerIndex get_player() const { return connection.get_admission()->player; }
  [[nodiscard]] bool is_connected() const {
    return connection.get_state() == ConnectionState::kConnected && !views.empty();
  }

  struct SubmittedInput {
    Input input;
    TimePoint time;
  };

  Address address;
  SeededEntropy entropy;
  Random random;
  LinkModel link;
  Address second_address = Address::from_ipv4(0xc0a80101, address.port);
  std::optional<LinkModel> second_link;  // If set, the client uses two paths.
  ClientConnection connection;
  std::optional<SnapshotDecoder> decoder;
  TimePoint start_time;

  double clock_drift = 0;
  bool is_running = true;
  bool is_frozen = false;  // Runs no frames, while its socket keeps receiving.
  bool submits_inputs = true;
  bool reads_events = true;
  Filter drops_uplink;
  Filter drops_downlink;

  std::vector<ViewRecord> views;
  std::vector<Event> events;
  std::vector<TimePoint> event_times;
  std::map<InputSequence, SubmittedInput> inputs;
  std::size_t deferred_count = 0;  // Snapshots that needed one that was lost or late.
  std::size_t undecodable_count = 0;
};

}  // namespace tickwire::test
