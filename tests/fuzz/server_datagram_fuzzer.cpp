// Sends a client what a hostile network or a hostile server could. Whatever arrives, its events and
// snapshots must stay in order, and it must never see an acknowledgement of an unsubmitted input.
#include "client/connection.h"
#include "support/fuzz_bytes.h"
#include "support/recording_sink.h"
#include "support/test_game.h"
#include "transport/estimation/path_mtu.h"
#include "transport/event_block.h"
#include "transport/server_message.h"

namespace tickwire::test {
namespace {

const ReplicaList kReplicas{{1, Address::from_ipv4(1, 1)}, {2, Address::from_ipv4(2, 1)}};

class MalformedDataServer {
 public:
  explicit MalformedDataServer(FuzzedDataProvider& input) : input_(input) {
    client_.send_datagrams(sink_, now_);
    const SessionKeys keys{.nonce = parse_hello(sink_.take_datagrams().front().bytes)->nonce};
    handshake_cipher_.emplace(derive_handshake_key(keys.session_secret, keys.nonce));
    nonce_ = keys.nonce;
    for (const ReplicaAddress& replica : kReplicas) {
      ciphers_.emplace_back(keys, replica.id, PacketCipher::Side::kServer);
    }
  }

  void run_step() {
    const auto replica = input_.ConsumeIntegralInRange<std::size_t>(0, 1);
    const int action = input_.ConsumeIntegralInRange(0, 6);
    if (action == 0) {
      send_challenge({.nonce = nonce_}, {}, sink_);
    } else if (action == 1 || client_.get_admission() == nullptr) {
      send_reply();
    } else if (action == 2) {
      ciphers_[replica].send(PacketType::kServerData, make_message(), {}, sink_);
    } else if (action == 3) {
      const auto size =
          input_.ConsumeIntegralInRange<std::size_t>(0, kMaxDatagramBytes - kServerOverheadBytes);
      ciphers_[replica].send(PacketType::kPathProbe, Bytes(size), {}, sink_);
    } else {
      send_shards(ciphers_[replica]);
    }
    for (RecordedDatagram& datagram : sink_.take_datagrams()) {
      if (input_.ConsumeIntegralInRange(0, 7) == 7) {
        mutate_bytes(input_, datagram.bytes, kMaxDatagramBytes + 100);
      }
      deliver(kReplicas[replica].address, datagram.bytes);
    }
    now_ += std::chrono::milliseconds(input_.ConsumeIntegral<std::uint8_t>());
    run_client();
  }

 private:
  void send_reply() {
    ConnectReply reply{
        .replicas = kReplicas, .sender = 1, .term = 1, .is_search = input_.ConsumeBool()};
    reply.admission = {.tick_rate = 60, .player_capacity = 1, .viewer_capacity = 1};
    Bytes bytes = serialize(reply);
    mutate_bytes(input_, bytes, 500);
    if (deserialize(bytes, reply)) {
      send_connect_reply(reply, *handshake_cipher_, entropy_, {}, sink_);
    }
  }

  Bytes make_message() {
    Bytes events;
    const auto first_sequence = input_.ConsumeIntegralInRange<EventSequence>(0, 40);
    EventBlockWriter writer(first_sequence, events);
    for (int index = 0, count = input_.ConsumeIntegralInRange(0, 5); index < count; ++index) {
      writer.add_event(first_sequence + 2 * index, 1, {}, Bytes(3));
    }
    ServerMessage message{.term = input_.ConsumeIntegralInRange<Term>(0, 3),
                          .tick = input_.ConsumeIntegral<std::uint8_t>(),
                          .applied_input = input_.ConsumeIntegralInRange<std::uint16_t>(0, 20),
                          .input_lead_ms = input_.ConsumeIntegral<std::int8_t>(),
                          .event_block = events};
    if (input_.ConsumeBool()) {
      message.replicas = {kReplicas[0],
                          {input_.ConsumeIntegral<std::uint8_t>(), kReplicas[1].address}};
    }
    Bytes body;
    write_server_message(message, body);
    mutate_bytes(input_, body, 500);
    return body;
  }

  void send_shards(PacketCipher& cipher) {
    Bytes payload = make_message();
    payload.resize(payload.size() + input_.ConsumeIntegralInRange<std::size_t>(0, 4000));
    const ShardLayout layout = ShardLayout::plan(
        payload.size(), get_max_shard_size(input_.PickValueInArray(kDatagramSizes)));
    const auto shard_count = static_cast<std::uint16_t>(layout.data_count + 1);
    for (std::uint16_t index = 0; index < shard_count; ++index) {
      Bytes body;
      write_shard_header(
          {index, index, input_.ConsumeBool(), static_cast<std::uint32_t>(payload.size())}, body);
      mutate_bytes(input_, body, kMaxShardHeaderBytes);
      body.resize(body.size() + layout.get_shard_size());
      write_shard(payload, layout, index, std::span(body).last(layout.get_shard_size()));
      cipher.send(index == 0 ? PacketType::kFirstShard : PacketType::kLaterShard, body, {}, sink_);
    }
  }

  void deliver(const Address& source, ByteSpan datagram) {
    if (const auto snapshot = client_.handle_datagram(source, datagram, now_)) {
      check(snapshot->tick > newest_tick_, "a snapshot is not newer than an earlier one");
      check(snapshot->baseline_tick < snapshot->tick, "a baseline is not older than its snapshot");
      newest_tick_ = snapshot->tick;
      client_.acknowledge_baseline(snapshot->tick);
    }
  }

  void run_client() {
    while (const std::optional<Event> event = client_.poll_event()) {
      check(event->sequence > newest_event_, "an event is out of order");
      newest_event_ = event->sequence;
    }
    if (const auto sequence = client_.submit_input({}, {}, now_); sequence.is_ok()) {
      check(client_.get_acknowledged_input() < *sequence, "an unsubmitted input is acknowledged");
    }
    client_.send_datagrams(sink_, now_);
    sink_.take_datagrams();
    check(client_.get_next_deadline() > now_, "the client has work left after sending");
  }

  FuzzedDataProvider& input_;
  TimePoint now_{1s};
  SeededEntropy entropy_{1};
  RecordingSink sink_;
  ClientConnection client_{{.schema = get_test_schema().schema},
                           {.addresses = {kReplicas[0].address, kReplicas[1].address}},
                           entropy_,
                           now_};
  SessionNonce nonce_ = 0;
  std::optional<Aead> handshake_cipher_;
  std::vector<PacketCipher> ciphers_;
  std::optional<Tick> newest_tick_;
  EventSequence newest_event_ = 0;
};

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::test::MalformedDataServer server(input);
  for (int step = 0; step < 64 && input.remaining_bytes() > 0; ++step) {
    server.run_step();
  }
  return 0;
}
