// The client against scripted members. tests/end_to_end/etcd_test.cpp uses real ones.
#include "runtime/etcd_client.h"

#include <future>

#include "runtime/etcd_gateway.h"
#include "runtime/http_server.h"
#include "runtime/port_reservation.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

struct ScriptedMember {
  ScriptedMember() {
    const auto handle = [this](const HttpRequest& request, const HttpResponder& respond) {
      const bool is_probe = request.path == "/version";
      request_count += is_probe ? 0 : 1;
      if (!is_silent) {
        std::this_thread::sleep_for(is_probe ? Duration() : latency.load());
        respond({.status_code = status_code, .body = R"({"header":{}})"});
      }
    };
    check(server->start(handle).is_ok(), "cannot start a scripted member");
  }

  std::atomic<bool> is_silent = false;
  std::atomic<int> status_code = 200;
  std::atomic<Duration> latency{};
  std::atomic<int> request_count = 0;
  std::unique_ptr<HttpServer> server = *HttpServer::bind({make_loopback_address(0)});
  std::string url = "http://" + to_string(server->get_address());
};

class EtcdClientTest : public DirectoryTest {
 protected:
  void start_client(std::vector<std::string> endpoints, Duration timeout) {
    client.emplace(EtcdOptions{.endpoints = std::move(endpoints), .request_timeout = timeout},
                   EtcdClient::Observer(), faults.get());
  }

  bool send_request(const StoreRequest& request = {StoreRequest::Kind::kPut, "k"}) {
    std::promise<bool> is_answered;
    std::future<bool> future = is_answered.get_future();
    client->submit(
        request, [promise = std::make_shared<std::promise<bool>>(std::move(is_answered))](
                     const StoreResponse& response) { promise->set_value(response.is_answered); });
    return future.get();
  }

  ScriptedMember first;
  ScriptedMember second;
  std::unique_ptr<FaultFile> faults = *FaultFile::open(get_path("faults"));
  std::optional<EtcdClient> client;
};

TEST_F(EtcdClientTest, RefusedConnectionMovesToTheNextMemberWithinOneRequest) {
  PortReservation ports;
  start_client({"http://" + to_string(make_loopback_address(*ports.reserve_ports(1))), second.url},
               kTestTimeout);

  EXPECT_TRUE(send_request());
}

TEST_F(EtcdClientTest, SilentMemberIsAvoidedUntilItAnswersAProbe) {
  first.is_silent = true;
  second.status_code = 503;
  start_client({first.url, second.url}, 2s);
  for (int attempt = 0; attempt < 6; ++attempt) {
    EXPECT_FALSE(send_request());
  }
  EXPECT_EQ(first.request_count, 1);
  EXPECT_EQ(second.request_count, 5);

  first.is_silent = false;
  EXPECT_TRUE(wait_until([&] { return send_request(); }));
}

TEST_F(EtcdClientTest, SlowReadOrComparisonAlsoGoesToTheNextMember) {
  first.is_silent = true;
  for (const auto kind : {StoreRequest::Kind::kGet, StoreRequest::Kind::kCompareAndSwap}) {
    start_client({first.url, second.url}, 1h);
    EXPECT_TRUE(send_request({.kind = kind, .key = "k", .expected_revision = 7}));
    EXPECT_TRUE(send_request()) << "a later request must go to the member that answered";
  }
}

TEST_F(EtcdClientTest, CreationIsNeverDuplicated) {
  first.is_silent = true;
  start_client({first.url, second.url}, 300ms);

  EXPECT_FALSE(send_request({.kind = StoreRequest::Kind::kCompareAndSwap, .key = "k"}));
  EXPECT_EQ(second.request_count, 0);
}

TEST_F(EtcdClientTest, TimeoutGrowsUntilASlowMemberCanAnswer) {
  first.latency = 40ms;
  start_client({first.url}, 10ms);

  EXPECT_FALSE(send_request());
  EXPECT_TRUE(wait_until([&] { return send_request(); }));
}

TEST_F(EtcdClientTest, InjectedFaultsDropTheRequestOrOnlyItsReply) {
  start_client({first.url}, 1s);
  faults->store({.drops_cluster_output = true});
  EXPECT_FALSE(send_request());
  EXPECT_EQ(first.request_count, 0);

  faults->store({.drops_cluster_input = true});
  EXPECT_FALSE(send_request());
  EXPECT_EQ(first.request_count, 1);
}

TEST_F(EtcdClientTest, DestructorAnswersPendingRequests) {
  first.is_silent = true;
  start_client({first.url, second.url}, 1h);
  std::atomic<int> response_count = 0;
  for (int index = 0; index < 100; ++index) {
    client->submit({.key = "k"}, [&](const StoreResponse&) { ++response_count; });
  }
  client.reset();

  EXPECT_EQ(response_count, 100);
}

TEST(EtcdGatewayTest, UnexpectedReplyIsAnErrorAndNeverAMissingKey) {
  for (const char* body :
       {"", "OK", "{}", "[]", R"({"error":"e","code":14})", R"({"header":{},"responses":[]})",
        R"({"header":{},"kvs":[{"key":"?"}]})",
        R"({"header":{},"kvs":[{"key":"L2E=","mod_revision":"x"}]})"}) {
    EXPECT_FALSE(decode_etcd_reply({.status_code = 200, .body = body}, "/").is_ok()) << body;
  }
  EXPECT_THAT(decode_etcd_reply(
                  {.status_code = 429, .body = R"({"message":"database space exceeded"})"}, "/")
                  .get_status(),
              is_error(StatusCode::kUnavailable, "database space exceeded"));
}

}  // namespace
}  // namespace tickwire::test
