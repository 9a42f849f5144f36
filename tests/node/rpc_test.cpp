#include "node/services/rpc.h"

#include <gtest/gtest.h>

#include <deque>

#include "common/overloaded.h"

namespace tickwire {
namespace {

struct AddRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kProbeLoad;
  using Response = int;
  int amount = 0;
  TICKWIRE_FIELDS(amount)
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
    link.flush(*this);
    for (Bytes& datagram : std::exchange(datagrams_, {})) {
      if (!is_lost) {
        receiver.link.handle_datagram(datagram, now, receiver);
      }
    }
  }

  WorkerEndpoint worker;
  PeerLink link;
  PeerSender sender;
  Rpc rpc;

 private:
  std::span<std::byte> add_datagram(const Address& /*destination*/, std::size_t size) override {
    return datagrams_.emplace_back(size);
  }
  void handle_peer_message(const Peer& source, ByteSpan bytes) override {
    PeerMessage message;
    ASSERT_TRUE(deserialize(bytes, message));
    std::visit(
        Overloaded{
            [&](const RpcRequestMessage& request) { rpc.handle_request(source, request); },
            [&](const RpcResponseMessage& response) { rpc.handle_response(source, response); },
            [](const auto&) { FAIL() << "not an RPC message"; }},
        message);
  }
  void handle_peer_gone(const Peer& peer) override { rpc.handle_peer_gone(peer); }

  std::deque<Bytes> datagrams_;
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
