#include "node/services/rpc.h"

#include <gtest/gtest.h>

#include <array>
#include <deque>

#include "common/overloaded.h"
#include "node/services/rpc_relay.h"
#include "tickwire/random.h"

namespace tickwire {
namespace {

struct AddRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kProbeLoad;
  using Response = int;
  int amount = 0;
  TICKWIRE_FIELDS(amount)
};

struct ReadRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kServeRequest;
  using Response = Bytes;
  std::size_t size = 0;
  TICKWIRE_FIELDS(size)
};

class Endpoint final : private DatagramSink, private PeerReceiver {
 public:
  Endpoint(WorkerId id, std::uint16_t port, const std::shared_ptr<const Keyring>& keyring,
           Scheduler& scheduler)
      : worker{.id = id, .peer_address = Address::from_ipv4(0x7f000001, port)},
        link(to_peer(worker), keyring),
        sender(link, scheduler),
        rpc(sender, scheduler) {}

  void deliver_to(Endpoint& receiver, bool is_lost, TimePoint now) {
    for (auto& [destination, datagram] : take_datagrams()) {
      if (!is_lost && !random_.draw_bool(loss_probability)) {
        receiver.link.handle_datagram(datagram, now, receiver);
      }
    }
  }

  // Returns the datagrams that this endpoint has sent since the last call, with their destinations.
  std::deque<std::pair<Address, Bytes>> take_datagrams() {
    link.flush(*this);
    return std::exchange(datagrams_, {});
  }

  void receive_datagram(Bytes datagram, TimePoint now) {
    link.handle_datagram(datagram, now, *this);
  }

  WorkerEndpoint worker;
  PeerLink link;
  PeerSender sender;
  Rpc rpc;
  double loss_probability = 0;       // Of each datagram that it sends.
  std::size_t max_message_size = 0;  // Of those that it has received.

 private:
  std::span<std::byte> add_datagram(const Address& destination, std::size_t size) override {
    return datagrams_.emplace_back(destination, Bytes(size)).second;
  }
  void handle_peer_message(const Peer& source, ByteSpan bytes) override {
    PeerMessage message;
    ASSERT_TRUE(deserialize(bytes, message));
    max_message_size = std::max(max_message_size, bytes.size());
    std::visit(
        Overloaded{
            [&](const RpcRequestMessage& request) { rpc.handle_request(source, request); },
            [&](const RpcResponseMessage& response) { rpc.handle_response(source, response); },
            [](const auto&) { FAIL() << "not an RPC message"; }},
        message);
  }
  void handle_peer_gone(const Peer& peer) override { rpc.handle_peer_gone(peer); }

  std::deque<std::pair<Address, Bytes>> datagrams_;
  Random random_{1};
};

class RpcTest : public testing::Test {
 protected:
  RpcTest() {
    server.rpc.serve<AddRequest>([this](const AddRequest& request, const Callback<int>& respond) {
      respond(total += request.amount);
    });
  }

  void add_amount(const WorkerEndpoint& worker) {
    client.rpc.call(worker, AddRequest{5}, {.timeout = 1s, .is_idempotent = false},
                    [this](const Result<int>& outcome) { outcomes.push_back(outcome); });
  }

  void run_for(Duration duration, bool loses_requests, bool loses_responses) {
    for (const TimePoint end = scheduler.get_now() + duration; scheduler.get_now() < end;) {
      scheduler.set_now(scheduler.get_now() + 1ms);
      while (scheduler.get_next_deadline() <= scheduler.get_now()) {
        scheduler.run_next_timer();
      }
      client.deliver_to(server, loses_requests, scheduler.get_now());
      server.deliver_to(client, loses_responses, scheduler.get_now());
    }
  }

  SeededEntropy entropy{1};
  std::shared_ptr<const Keyring> keyring = std::make_shared<Keyring>(Keyring::generate(entropy));
  Scheduler scheduler{TimePoint()};
  Endpoint client{1, 7001, keyring, scheduler};
  Endpoint server{2, 7002, keyring, scheduler};
  int total = 0;
  std::vector<Result<int>> outcomes;
};

TEST_F(RpcTest, ExecutesOnceDespiteLostRequestsAndResponses) {
  add_amount(server.worker);
  run_for(100ms, true, false);
  run_for(400ms, false, true);
  EXPECT_TRUE(outcomes.empty());
  run_for(2s, false, false);
  ASSERT_EQ(outcomes.size(), 1U);
  EXPECT_EQ(*outcomes[0], 5);
  EXPECT_EQ(total, 5);
}

class RpcRelayTest : public RpcTest {
 protected:
  void add_amount_with_relay() {
    const std::array relays{to_peer(relay.worker)};
    client.rpc.call(server.worker, AddRequest{5},
                    {.timeout = 1s, .is_idempotent = false, .relays = relays},
                    [this](const Result<int>& outcome) { outcomes.push_back(outcome); });
  }

  // Delivers every datagram, except those from the server to the client.
  void run_without_direct_responses(Duration duration) {
    for (const TimePoint end = scheduler.get_now() + duration; scheduler.get_now() < end;) {
      scheduler.set_now(scheduler.get_now() + 1ms);
      while (scheduler.get_next_deadline() <= scheduler.get_now()) {
        scheduler.run_next_timer();
      }
      for (Endpoint* const source : {&client, &relay, &server}) {
        deliver_datagrams(*source);
      }
    }
  }

  void deliver_datagrams(Endpoint& source) {
    for (const auto& [address, datagram] : source.take_datagrams()) {
      if (address == relay.worker.peer_address) {
        relay.receive_datagram(datagram, scheduler.get_now());
      } else if (address == server.worker.peer_address) {
        server.receive_datagram(datagram, scheduler.get_now());
      } else if (&source == &relay) {
        client.receive_datagram(datagram, scheduler.get_now());
      }
    }
  }

  Endpoint relay{3, 7003, keyring, scheduler};
};

TEST_F(RpcRelayTest, RequestThatArrivesOnBothRoutesIsExecutedOnce) {
  add_amount_with_relay();
  run_without_direct_responses(2s);
  ASSERT_EQ(outcomes.size(), 1U);
  ASSERT_TRUE(outcomes[0].is_ok());
  EXPECT_EQ(*outcomes[0], 5);
  EXPECT_EQ(total, 5);
}

TEST_F(RpcRelayTest, RequestThatARelayDelaysBeyondTheRetentionIsNotExecutedAgain) {
  const Bytes body = serialize(AddRequest{5});
  const RelayedRequest relayed{{1, AddRequest::kMethod, false, body}, scheduler.get_now()};
  for (const Duration duration : {70s, 1s}) {
    send_through_relay(client.sender, to_peer(relay.worker), to_peer(server.worker), relayed);
    run_without_direct_responses(duration);
    EXPECT_EQ(total, 5);
  }
}

// The first three executions give other bytes than the later ones.
TEST_F(RpcTest, LargeResponseArrivesUnmixedDespiteLoss) {
  constexpr std::size_t kSize = 200'000;
  server.loss_probability = 0.3;
  server.rpc.serve<ReadRequest>([&](const ReadRequest& request, const Callback<Bytes>& respond) {
    respond(Bytes(request.size, static_cast<std::byte>(std::min(++total, 4))));
  });
  Result<Bytes> response = Bytes();
  client.rpc.call(server.worker, ReadRequest{kSize}, {.timeout = 2s},
                  [&](const Result<Bytes>& outcome) { response = outcome; });
  run_for(3s, false, false);
  ASSERT_TRUE(response.is_ok()) << response.get_status().get_message();
  EXPECT_TRUE(*response == Bytes(kSize, std::byte{4}));
  EXPECT_LE(client.max_message_size, kMaxUnfragmentedPeerMessageBytes);
}

TEST_F(RpcTest, SilentServerGivesUnavailableAtTheTimeout) {
  add_amount(server.worker);
  run_for(999ms, true, false);
  EXPECT_TRUE(outcomes.empty());
  run_for(1ms, true, false);
  ASSERT_EQ(outcomes.size(), 1U);
  EXPECT_EQ(outcomes[0].get_status().get_code(), StatusCode::kUnavailable);
}

TEST_F(RpcTest, RestartedServerGivesNotFoundAndExecutesNothing) {
  add_amount({.id = 3, .peer_address = server.worker.peer_address});
  run_for(5ms, false, false);
  ASSERT_EQ(outcomes.size(), 1U);
  EXPECT_EQ(outcomes[0].get_status().get_code(), StatusCode::kNotFound);
  EXPECT_EQ(total, 0);
}

}  // namespace
}  // namespace tickwire
