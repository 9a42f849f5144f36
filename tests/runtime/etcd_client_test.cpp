// The client against scripted members. tests/end_to_end/etcd_test.cpp uses real ones.
#include "runtime/etcd/etcd_client.h"

#include <future>

#include "local_cluster/fault_file.h"
#include "local_cluster/port_reservation.h"
#include "runtime/etcd/etcd_protocol.h"
#include "runtime/http/http_server.h"
#include "runtime/network/udp_socket.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

struct ScriptedMember {
  ScriptedMember() {
    const auto handle = [this](const HttpRequest& request, const HttpResponder& respond) {
      ++request_count;
      if (has_alarm && request.body.find("request_put") != std::string::npos) {
        respond({.status_code = 429,
                 .body = R"({"message":"etcdserver: mvcc: database space exceeded"})"});
      } else if (!is_silent) {
        respond({.status_code = 200,
                 .body = R"({"leader":"1","header":{"cluster_id":")" + std::to_string(cluster_id) +
                         (has_alarm ? R"("},"errors":["memberID:1 alarm:NOSPACE "]})" : R"("}})")});
      }
    };
    check(server->start(handle).is_ok(), "cannot start a scripted member");
  }

  std::atomic<bool> is_silent = false;
  std::atomic<bool> has_alarm = false;
  std::atomic<int> cluster_id = 1;
  std::atomic<int> request_count = 0;
  std::unique_ptr<HttpServer> server = *HttpServer::bind({make_loopback_address(0)});
  std::string url = "http://" + to_string(server->get_address());
};

class EtcdClientTest : public DirectoryTest {
 protected:
  void start_client(std::vector<std::string> endpoints) {
    client.emplace(EtcdOptions{.endpoints = std::move(endpoints)}, EtcdClient::Observer(),
                   faults.get());
  }

  bool send_attempt(std::size_t member_index, Duration timeout) {
    std::promise<bool> is_answered;
    std::future<bool> future = is_answered.get_future();
    client->submit(
        {{.key = "k"}, member_index, timeout},
        [promise = std::make_shared<std::promise<bool>>(std::move(is_answered))](
            const StoreResponse& response) { promise->set_value(response.is_answered); });
    return future.get();
  }

  ScriptedMember first;
  ScriptedMember second;
  ScriptedMember third;
  std::unique_ptr<FaultFile> faults = *FaultFile::open(get_path("faults"));
  std::optional<EtcdClient> client;
};

TEST_F(EtcdClientTest, AttemptGoesOnlyToItsMemberAndEndsWithItsTimeout) {
  first.is_silent = true;
  start_client({first.url, second.url});

  EXPECT_FALSE(send_attempt(0, 100ms));
  EXPECT_EQ(second.request_count, 0);
  EXPECT_TRUE(send_attempt(1, kTestTimeout));
}

TEST_F(EtcdClientTest, MemberThatMovesToAnotherClusterIsIgnored) {
  start_client({first.url, second.url});
  client->start_probes();
  ASSERT_TRUE(send_attempt(1, kTestTimeout));

  second.cluster_id = 2;
  EXPECT_FALSE(send_attempt(1, kTestTimeout));
  EXPECT_TRUE(send_attempt(0, kTestTimeout));
}

TEST_F(EtcdClientTest, ForeignMemberIsIgnoredEvenIfItAnswersFirst) {
  first.cluster_id = 2;
  start_client({first.url, second.url, third.url});
  client->start_probes();

  EXPECT_FALSE(send_attempt(0, kTestTimeout));
  EXPECT_TRUE(send_attempt(1, kTestTimeout));
}

TEST_F(EtcdClientTest, TwoClustersWithoutAMajorityAreBothRefused) {
  first.cluster_id = 2;
  start_client({first.url, second.url});
  client->start_probes();

  EXPECT_FALSE(send_attempt(0, kTestTimeout));
  EXPECT_FALSE(send_attempt(1, kTestTimeout));
  EXPECT_THAT(client->get_health().access,
              is_error(StatusCode::kUnavailable, "another etcd cluster"));
}

TEST_F(EtcdClientTest, ClientFollowsAMajorityToANewCluster) {
  start_client({first.url, second.url});
  client->start_probes();
  ASSERT_TRUE(send_attempt(0, kTestTimeout));

  first.cluster_id = second.cluster_id = 2;
  EXPECT_FALSE(send_attempt(0, kTestTimeout));
  EXPECT_TRUE(send_attempt(1, kTestTimeout));
  EXPECT_TRUE(send_attempt(0, kTestTimeout));
}

TEST_F(EtcdClientTest, ClientStartsWhileAMemberIsDown) {
  PortReservation ports;
  start_client({first.url, "http://" + to_string(make_loopback_address(*ports.reserve_ports(1)))});
  client->start_probes();

  EXPECT_TRUE(send_attempt(0, kTestTimeout));
}

TEST_F(EtcdClientTest, ForeignMemberIsNotUsedWhileTheOtherMembersAreDown) {
  PortReservation ports;
  start_client({first.url, "http://" + to_string(make_loopback_address(*ports.reserve_ports(1))),
                "http://" + to_string(make_loopback_address(*ports.reserve_ports(1)))});
  client->start_probes();

  EXPECT_FALSE(send_attempt(0, kTestTimeout));
}

TEST_F(EtcdClientTest, ClientStartsWithAForeignMemberWhileAMemberIsDown) {
  PortReservation ports;
  first.cluster_id = 2;
  start_client({first.url, second.url, third.url,
                "http://" + to_string(make_loopback_address(*ports.reserve_ports(1)))});
  client->start_probes();

  EXPECT_FALSE(send_attempt(0, kTestTimeout));
  EXPECT_TRUE(send_attempt(1, kTestTimeout));
}

TEST_F(EtcdClientTest, RefusedConnectionFailsBeforeTheTimeout) {
  PortReservation ports;
  start_client({"http://" + to_string(make_loopback_address(*ports.reserve_ports(1)))});

  EXPECT_FALSE(send_attempt(0, 1h));
}

TEST_F(EtcdClientTest, InjectedFaultsDropTheRequestOrOnlyItsReply) {
  start_client({first.url});
  faults->store({.blocks_cluster_output = true});
  EXPECT_FALSE(send_attempt(0, 1s));
  EXPECT_EQ(first.request_count, 0);

  faults->store({.blocks_cluster_input = true});
  EXPECT_FALSE(send_attempt(0, 1s));
  EXPECT_EQ(first.request_count, 1);
}

TEST_F(EtcdClientTest, DestructorAnswersPendingRequests) {
  first.is_silent = true;
  start_client({first.url});
  std::atomic<int> response_count = 0;
  for (int index = 0; index < 100; ++index) {
    client->submit({{.key = "k"}, 0, 1h}, [&](const StoreResponse&) { ++response_count; });
  }
  client.reset();

  EXPECT_EQ(response_count, 100);
}

// Without `start_probes`, so that only the attempts can reveal a change of the alarm.
class EtcdAlarmTest : public EtcdClientTest {
 protected:
  EtcdAlarmTest() {
    first.has_alarm = second.has_alarm = true;
    start_client({first.url, second.url});
  }

  StoreResponse execute_request(std::size_t member_index, const StoreRequest& request) {
    const auto promise = std::make_shared<std::promise<StoreResponse>>();
    std::future<StoreResponse> future = promise->get_future();
    client->submit({request, member_index, kTestTimeout},
                   [promise](const StoreResponse& response) { promise->set_value(response); });
    return future.get();
  }

  void send_refused_writes() {
    for (const std::size_t member_index : {0U, 1U}) {
      EXPECT_FALSE(
          execute_request(member_index, {StoreRequest::Kind::kCompareAndSwap, "k"}).is_answered);
    }
    EXPECT_TRUE(execute_request(0, {.key = "k"}).has_alarm);
  }

  bool wait_for_alarm_state(bool has_alarm, StorePriority priority, const char* key = "k") {
    return wait_until([&] {
      const StoreResponse response = execute_request(0, {.key = key, .priority = priority});
      return response.is_answered && response.has_alarm == has_alarm;
    });
  }
};

TEST_F(EtcdAlarmTest, FailoverReadsRevealTheStartOfAnAlarm) {
  EXPECT_TRUE(wait_for_alarm_state(true, StorePriority::kFailover));
}

TEST_F(EtcdAlarmTest, ReadBeforeTheRemovalOfAStandbyRevealsTheStartOfAnAlarm) {
  EXPECT_TRUE(wait_for_alarm_state(true, StorePriority::kMembership, kAvailabilityKey));
}

TEST_F(EtcdAlarmTest, ReadsRevealTheEndOfAnAlarm) {
  send_refused_writes();
  first.has_alarm = second.has_alarm = false;

  EXPECT_TRUE(wait_for_alarm_state(false, StorePriority::kMembership));
}

TEST_F(EtcdAlarmTest, SilentMemberDoesNotProlongAnAlarm) {
  send_refused_writes();
  second.is_silent = true;
  first.has_alarm = false;

  EXPECT_TRUE(wait_for_alarm_state(false, StorePriority::kFailover));
}

TEST(EtcdGatewayTest, UnexpectedReplyIsAnErrorAndNeverAMissingKey) {
  const auto decode_reply = [](const HttpReply& reply) {
    return get_gateway_protocol().decode_reply(reply, {StoreRequest::Kind::kGet}, "/");
  };
  for (const char* body :
       {"", "OK", "{}", "[]", R"({"error":"e","code":14})", R"({"header":{},"kvs":[{"key":"?"}]})",
        R"({"header":{},"kvs":[{"key":"L2E=","mod_revision":"x"}]})"}) {
    EXPECT_FALSE(decode_reply({.status_code = 200, .body = body}).is_ok()) << body;
  }
  for (const char* body : {R"({"header":{}})", R"({"header":{},"responses":[]})",
                           R"({"header":{},"responses":[{"response_range":{}}]})"}) {
    EXPECT_FALSE(get_gateway_protocol()
                     .decode_reply({.status_code = 200, .body = body}, {.guards = {{"b"}}}, "/")
                     .is_ok())
        << body;
  }
  EXPECT_THAT(decode_reply({.status_code = 429, .body = R"({"message":"database space exceeded"})"})
                  .get_status(),
              is_error(StatusCode::kUnavailable, "database space exceeded"));
}

TEST(EtcdGrpcTest, UnexpectedReplyIsAnErrorAndNeverAMissingKey) {
  using namespace std::string_literals;
  using enum StoreRequest::Kind;
  const auto decode_reply = [](std::map<std::string, std::string> headers, std::string body,
                               StoreRequest::Kind kind = kGet) {
    return get_grpc_protocol()
        .decode_reply({.status_code = 200, .headers = std::move(headers), .body = std::move(body)},
                      {kind}, "/")
        .get_status();
  };
  const std::string missing_key = "\0\0\0\0\2\x0a\0"s;  // A response with only a header.
  ASSERT_TRUE(decode_reply({{"grpc-status", "0"}}, missing_key).is_ok());

  for (const std::string& body : {""s, "\0\0\0\0\0"s, "\0\0\0\0\4\x0a\0"s, "\1\0\0\0\2\x0a\0"s,
                                  "\0\0\0\0\4\x0a\0\x12\7"s, "\0\0\0\0\4\x0a\0\x12\0"s}) {
    EXPECT_THAT(decode_reply({{"grpc-status", "0"}}, body),
                is_error(StatusCode::kDataLoss, "malformed"))
        << testing::PrintToString(body);
  }
  EXPECT_FALSE(decode_reply({{"grpc-status", "0"}}, missing_key, kCompareAndSwap).is_ok());
  EXPECT_TRUE(decode_reply({}, missing_key).is_ok()) << "libcurl can lose the trailers";
  for (const std::string& body : {""s, "OK"s, "\0\0\0\0\4\x0a\0"s, missing_key + missing_key}) {
    EXPECT_THAT(decode_reply({}, body), is_error(StatusCode::kUnavailable, "no gRPC status"));
  }
  EXPECT_FALSE(decode_reply({}, "\0\0\0\0\0"s).is_ok());
  EXPECT_THAT(decode_reply({{"grpc-status", "14"}, {"grpc-message", "no leader"}}, missing_key),
              is_error(StatusCode::kUnavailable, "no leader"));
}

}  // namespace
}  // namespace tickwire::test
