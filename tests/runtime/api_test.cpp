// The API's client, server, router and codec together, with a scripted worker.
#include <deque>
#include <future>
#include <regex>

#include "local_cluster/local_certificates.h"
#include "runtime/http/api_client.h"
#include "runtime/http/api_router.h"
#include "runtime/http/connection_table.h"
#include "runtime/network/udp_socket.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;

class ApiTest : public testing::Test {
 protected:
  ApiTest() {
    router.add_route("GET", "/healthz", std::nullopt, [] { return HttpResponse(); });
    check(server->start(std::bind_front(&ApiRouter::handle_request, &router)).is_ok(), "no server");
  }

  // Expects that the worker sees `request`, and the client `response`.
  void expect_round_trip(const ControlRequest& request, const ControlResponse& response) {
    std::promise<ControlResponse> received;
    client.submit(url, request,
                  [&](ControlResponse value) { received.set_value(std::move(value)); });
    const auto [seen_request, responder] = take_requests(1).front();
    responder(encode_control_response(response));
    EXPECT_EQ(serialize(seen_request), serialize(request));
    EXPECT_EQ(serialize(received.get_future().get()), serialize(response));
  }

  std::vector<std::pair<ControlRequest, HttpResponder>> take_requests(std::size_t count) {
    std::vector<std::pair<ControlRequest, HttpResponder>> requests;
    const bool has_all = wait_until([&] {
      std::ranges::move(pending.take_all(), std::back_inserter(requests));
      return requests.size() >= count;
    });
    check(has_all, "the requests did not reach the worker");
    return requests;
  }

  HttpReply send(const std::string& method, const std::string& path, const std::string& body = "",
                 std::vector<std::string> headers = {"Authorization: Bearer admin"}) {
    return http.call({method, url + path, body, std::move(headers), kTestTimeout});
  }

  void expect_refusal(const HttpReply& reply, int status_code, const std::string& message) {
    EXPECT_EQ(reply.status_code, status_code) << reply.body;
    EXPECT_THAT(decode_json_reply(reply).get_status().get_message(), HasSubstr(message));
    EXPECT_TRUE(pending.take_all().empty());
  }

  ApiCredentials credentials{.admin = {"old", "admin"}, .issuer = {"issuer"}};
  Mailbox<std::pair<ControlRequest, HttpResponder>> pending;
  ApiRouter router{credentials,
                   [this](ControlRequest request, HttpResponder responder) {
                     pending.push({std::move(request), std::move(responder)});
                   },
                   [](const std::string&, int, Duration) {}};
  std::unique_ptr<HttpServer> server = *HttpServer::bind(
      {.bind_address = make_loopback_address(0),
       .shutdown_response = make_error_response({StatusCode::kUnavailable, "stopping"})});
  std::string url = "http://" + to_string(server->get_address());
  HttpClient http;
  ApiClient client{{.credentials = credentials, .timeout = kTestTimeout}};
};

TEST_F(ApiTest, EveryRequestAndResponseSurvivesTheRoundTrip) {
  const std::string binary("\x00\xff\xfe", 3);
  const ReplicaEndpoint replica{
      ~0ULL, {7, make_loopback_address(1), *parse_address("[::1]:2"), "n", "m", "z"}};
  const MatchSummary summary{"m:1", MatchPhase::kAborted, "reason", 3, replica, {replica, replica}};
  const MatchProgress progress{9, 8, 2, 1, 30, TimePoint(123456789012345ns), TimePoint(2s)};
  const MatchSpec spec{"m:1", "b", ~0ULL, 8, 2, 30, 1, 2, {{"a", true}, {"b", 0.1}, {"c", "é\n"}},
                       true};
  const SavedEvent event{{5, 6, {65535}, Bytes(4, std::byte{0xfb})}, Audience::of_group(3)};
  const WorkerStatus worker{replica.worker, "b",
                            WorkerHealth{true,
                                         {.primary_count = 1,
                                          .standby_count = 2,
                                          .session_count = 3,
                                          .unprotected_match_count = 4,
                                          .witness_count = 5,
                                          .missing_voter_match_count = 6,
                                          .load = 0.5,
                                          .spare_capacity = 0.25,
                                          .snapshot_rate_limit = 20}}};

  expect_round_trip(CreateMatchRequest{spec}, {.body = MatchStatus{summary, progress}});
  expect_round_trip(GetMatchRequest{".."}, {.body = MatchStatus{summary}});
  expect_round_trip(ListMatchesRequest{"123", 7}, {.body = MatchPage{{summary}, true}});
  expect_round_trip(IssueTokenRequest{"m", "p", binary, true, 1500ms},
                    {.body = IssuedToken{"t", WallTime(1800000000s)}});
  expect_round_trip(SendCommandRequest{"m", binary}, {.body = AppliedTick{4}});
  expect_round_trip(KickPlayerRequest{"m", "p"}, {.body = AppliedTick{5}});
  expect_round_trip(EndMatchRequest{"m"}, {.body = AppliedTick{6}});
  expect_round_trip(ReadEventsRequest{"m", 5, 1000},
                    {.body = EventPage{std::vector(1000, event), true}});
  expect_round_trip(GetResultRequest{"m"},
                    {.body = MatchResult{MatchPhase::kEnded, "r", binary, 9}});
  expect_round_trip(AcknowledgeResultRequest{"m"}, {});
  expect_round_trip(ListWorkersRequest{"a/b&c", 3}, {.body = WorkerPage{{worker, {}}, "next"}});
  expect_round_trip(CreateMatchRequest{}, {.body = MatchStatus{{.match_id = "m",
                                                                .phase = MatchPhase::kUnresolved,
                                                                .incarnation = 1,
                                                                .witnesses = {replica},
                                                                .desired_voter_count = 5}}});
  expect_round_trip(SendCommandRequest{"m", "c", "id"}, {.body = AppliedTick{4, binary}});
  expect_round_trip(AbortMatchRequest{"m", "reason"}, {.body = AppliedTick{6}});
  expect_round_trip(ReadEventsRequest{"m", 5, 9, 0x1234, 0},
                    {.body = EventPage{{}, true, 2, true}});
  expect_round_trip(
      GetResultRequest{"m", ~0ULL},
      {.body = MatchResult{.incarnation = ~0ULL, .result_revision = 2, .lost_nodes = {"n"}}});
  expect_round_trip(AcknowledgeResultRequest{"m", 1, 2}, {});
  EXPECT_EQ(get_control_routes().size(), std::variant_size_v<ControlRequest>);
}

TEST_F(ApiTest, EveryErrorCodeSurvivesTheRoundTrip) {
  for (int code = 1; code <= static_cast<int>(StatusCode::kInternal); ++code) {
    expect_round_trip(GetMatchRequest{"m"}, {Status(static_cast<StatusCode>(code), "\"why\"")});
  }
}

TEST_F(ApiTest, OverloadIs503WithRetryAfter) {
  const HttpResponse response = encode_control_response({{StatusCode::kResourceExhausted, "full"}});

  EXPECT_EQ(response.status_code, 503);
  EXPECT_EQ(response.headers.at("Retry-After"), "1");
}

TEST_F(ApiTest, EachRoleIsRefusedTheOtherRolesOperations) {
  expect_refusal(send("GET", "/v1/matches", "", {}), 401, "admin.credentials");
  expect_refusal(send("GET", "/v1/matches", "", {"Authorization: Bearer admi"}), 401, "Bearer");
  expect_refusal(send("GET", "/v1/matches", "", {"Authorization: admin"}), 401, "Bearer");
  expect_refusal(send("POST", "/v1/matches/m/end", "", {"Authorization: Bearer issuer"}), 403,
                 "admin.credentials");
  expect_refusal(send("POST", "/v1/matches/m/tokens"), 403, "issuer.credentials");
}

TEST_F(ApiTest, ReaderMayOnlyGet) {
  router.set_credentials({.admin = {"admin"}, .reader = {"reader"}});
  for (const ControlRoute& route : get_control_routes()) {
    const std::string path = std::regex_replace(route.path, std::regex(R"(\{match_id\})"), "m");
    const std::vector<std::string> headers{"Authorization: Bearer reader"};
    if (route.method != "GET") {
      expect_refusal(send(route.method, path, "", headers), 403, "the other role");
      continue;
    }
    auto reply = std::async([&] { return send("GET", path, "", headers); });
    const auto [request, responder] = take_requests(1).front();
    responder({});
    EXPECT_EQ(reply.get().status_code, 200) << path;
    if (const auto* const read = std::get_if<GetResultRequest>(&request)) {
      EXPECT_TRUE(read->is_read_only);
    }
  }
}

TEST_F(ApiTest, CreationWithPlayersNeedsBothCredentials) {
  const std::string body = R"({"players": [{"player_id": "p"}]})";
  const std::string admin = "Authorization: Bearer admin";
  expect_refusal(send("POST", "/v1/matches", body, {admin}), 403, "Tickwire-Issuer");
  expect_refusal(send("POST", "/v1/matches", body, {admin, "Tickwire-Issuer: admin"}), 403,
                 "issuer.credentials");
  expect_refusal(send("POST", "/v1/matches", body,
                      {"Authorization: Bearer issuer", "Tickwire-Issuer: issuer"}),
                 403, "admin.credentials");
  expect_round_trip(CreateMatchRequest{.spec = {}, .players = {{"p"}}}, {.body = MatchStatus()});
}

TEST_F(ApiTest, RefusalDistinguishesMissingUnknownAndOtherRolesCredentials) {
  expect_refusal(send("GET", "/v1/matches", "", {}), 401, "has no credential");
  expect_refusal(send("GET", "/v1/matches", "", {"Authorization: Bearer x"}), 401, "does not know");
  expect_refusal(send("POST", "/v1/matches/m/tokens"), 403, "the other role");
}

TEST_F(ApiTest, OldCredentialWorksUntilItIsRetired) {
  router.add_route("GET", "/test", ApiRole::kAdmin, [] { return HttpResponse(); });
  EXPECT_EQ(send("GET", "/test", "", {"authorization: bearer old"}).status_code, 200);

  router.set_credentials({.admin = {"admin"}});
  EXPECT_EQ(send("GET", "/test", "", {"authorization: bearer old"}).status_code, 401);
}

TEST_F(ApiTest, BadBodyGetsASpecificError) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {R"({"match_id":""})", "match_id must be absent or have at least one character"},
      {"{", "syntax error at byte 2"},
      {"[]", "the body must be an object, but is an array"},
      {R"({"matchid":"m"})", "unknown field \"matchid\"; the known fields are"},
      {R"({"match_id":1})", "match_id must be a string, but is 1"},
      {R"({"match_id":"m","match_id":"n"})", "the key \"match_id\" repeats"},
      {R"({"match_id":"m","tick_rate":-1})", "tick_rate must be an integer"},
      {R"({"match_id":"m","tick_rate":4294967356})", "tick_rate must be an integer"},
      {R"({"match_id":"m","seed":1e999})", "a number is out of range"},
      {R"({"match_id":"m","parameters":{"a":[]}})", "parameters[\"a\"] must be a boolean, number"},
      {"{\"match_id\":\"\xff\"}", "syntax error"},
      {std::string(60000, '['), "nesting is deeper than 16"},
  };
  for (const auto& [body, message] : cases) {
    expect_refusal(send("POST", "/v1/matches", body), 400, message);
  }
  expect_refusal(send("POST", "/v1/matches/m/commands", R"({"command_base64":"a"})"), 400,
                 "command_base64 must be standard base64");
  expect_refusal(send("POST", "/v1/matches/m/commands", R"({"command":"","command_base64":""})"),
                 400, "exclude each other");
}

TEST_F(ApiTest, NullCountsAsAbsentAndAWholeFloatAsAnInteger) {
  const ControlRoute& route = get_control_route(CreateMatchRequest());
  const Result<ControlRequest> request = decode_control_request(
      route, {.body = R"({"match_id":"m","build":null,"tick_rate":null,"player_capacity":8.0})"});

  ASSERT_TRUE(request.is_ok()) << request.get_status().get_message();
  EXPECT_EQ(std::get<CreateMatchRequest>(*request).spec,
            (MatchSpec{.match_id = "m", .player_capacity = 8}));
  expect_refusal(send("POST", "/v1/matches/m/kick", R"({"player_id":null})"), 400,
                 "player_id is required");
}

TEST_F(ApiTest, HeadIsAnsweredLikeGet) {
  std::optional<int> status_code;
  router.add_route("GET", "/healthz", std::nullopt, [] { return make_json_response({}); });

  router.handle_request({.method = "HEAD", .path = "/healthz"},
                        [&](const HttpResponse& response) { status_code = response.status_code; });

  EXPECT_EQ(status_code, 200);
}

TEST_F(ApiTest, BadPathOrQueryGetsASpecificError) {
  expect_refusal(send("GET", "/v2/matches"), 404, "no operation has the path \"/v2/matches\"");
  expect_refusal(send("PUT", "/v1/matches"), 405, "takes the methods POST, GET");
  expect_refusal(send("POST", "/v1/matches/m%00x/end"), 400, "match_id");
  expect_refusal(send("POST", "/v1/matches/m/end?force=1"), 400, "query parameter \"force\"");
  expect_refusal(send("GET", "/v1/matches?limit=ten"), 400, "limit must be an integer");
  expect_refusal(send("GET", "/v1/matches?limit=1%00x"), 400, "limit must be an integer");
  expect_refusal(send("GET", "/v1/matches?limit=1&limit=2"), 400, "\"limit\" repeats");
  expect_refusal(send("GET", "/v1/matches?limt=1"), 400, "unknown field \"limt\"");
}

TEST_F(ApiTest, PostWithoutFieldsRefusesAny) {
  router.add_route("POST", "/drain", ApiRole::kAdmin, [] { return HttpResponse(); });

  expect_refusal(send("POST", "/drain", R"({"node":"other"})"), 400, "takes no field");
  expect_refusal(send("POST", "/drain?node=other"), 400, "takes no field");
  EXPECT_EQ(send("POST", "/drain").status_code, 200);
  EXPECT_EQ(send("POST", "/drain", "{}").status_code, 200);
}

TEST_F(ApiTest, EncodedSlashIsPartOfTheMatchId) {
  for (const std::string slash : {"%2F", "%2f"}) {
    expect_refusal(send("POST", "/v1/matches/m" + slash + "end"), 405, "takes the methods GET");
    expect_refusal(send("GET", "/v1/matches/m" + slash + "result"), 400, "match_id");
    expect_refusal(send("GET", "/v1" + slash + "matches"), 404, "no operation");
  }
}

TEST_F(ApiTest, BodyOverTheLimitIsRefusedWithOrWithoutALength) {
  const std::string body(kMaxRequestBodyBytes + 1, ' ');

  expect_refusal(send("POST", "/v1/matches", body), 413, "exceeds 65536 bytes");
  expect_refusal(send("POST", "/v1/matches", body,
                      {"Authorization: Bearer admin", "Transfer-Encoding: chunked"}),
                 413, "exceeds 65536 bytes");
  expect_refusal(send("POST", "/v1/matches", body.substr(1)), 400, "syntax error");
}

TEST_F(ApiTest, PendingRequestsHoldUpNoOtherAndAreAnsweredAtShutdown) {
  Mailbox<Status> statuses;
  for (int index = 0; index < 16; ++index) {
    client.submit(url, GetMatchRequest{"m"},
                  [&](const ControlResponse& response) { statuses.push(response.status); });
  }
  const auto requests = take_requests(16);
  EXPECT_EQ(send("GET", "/").status_code, 404);

  server.reset();
  requests.front().second({});
  std::vector<Status> all;
  ASSERT_TRUE(wait_until([&] {
    std::ranges::move(statuses.take_all(), std::back_inserter(all));
    return all.size() == 16;
  }));
  EXPECT_THAT(all, testing::Each(testing::Property(&Status::get_code, StatusCode::kUnavailable)));
  EXPECT_THAT(client.call(url, GetMatchRequest{"m"}).status,
              is_error(StatusCode::kUnavailable, url));
}

// Returns a connection that has sent `text`, and whose reads wait for at most kTestTimeout.
FileDescriptor open_connection(const Address& address, std::string_view text,
                               std::string_view source_address = "127.0.0.1:0") {
  FileDescriptor connection(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0));
  const SocketAddress source = SocketAddress::from_address(*parse_address(source_address), AF_INET);
  EXPECT_EQ(bind(connection.get(), &source.generic, source.get_size()), 0);
  const timeval timeout{.tv_sec = kTestTimeout / 1s};
  setsockopt(connection.get(), SOL_SOCKET, SO_RCVTIMEO, &timeout, sizeof timeout);
  const SocketAddress destination = SocketAddress::from_address(address, AF_INET);
  EXPECT_EQ(connect(connection.get(), &destination.generic, destination.get_size()), 0);
  ::send(connection.get(), text.data(), text.size(), MSG_NOSIGNAL);
  return connection;
}

std::string receive_text(const FileDescriptor& connection) {
  std::string text(4096, '\0');
  text.resize(std::max<ssize_t>(recv(connection.get(), text.data(), text.size(), 0), 0));
  return text;
}

TEST_F(ApiTest, AnswersExactly128RequestsThatArriveTogether) {
  const std::string request = "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";
  std::vector<FileDescriptor> connections;
  std::mutex mutex;
  // While the server's thread runs this route, all connections become readable.
  router.add_route("GET", "/burst", std::nullopt, [&] {
    const std::scoped_lock lock(mutex);
    for (const FileDescriptor& connection : connections) {
      ::send(connection.get(), request.data(), request.size(), MSG_NOSIGNAL);
    }
    return HttpResponse();
  });
  // The connection of "/burst" may be among the events too.
  for (const std::size_t count : {127, 128}) {
    while (connections.size() < count) {
      const std::scoped_lock lock(mutex);
      connections.push_back(open_connection(server->get_address(), request));
      ASSERT_THAT(receive_text(connections.back()), HasSubstr("200 OK"));
    }
    ASSERT_EQ(http.call({.url = url + "/burst", .timeout = 20s}).status_code, 200);
    const TimePoint start_time = read_monotonic_clock();
    const std::scoped_lock lock(mutex);
    for (const FileDescriptor& connection : connections) {
      ASSERT_THAT(receive_text(connection), HasSubstr("200 OK"));
    }
    ASSERT_LT(read_monotonic_clock() - start_time, 25s) << "only the idle timeout woke the server";
  }
}

TEST_F(ApiTest, RefusedCertificateLeavesPendingRequestsAlone) {
  const FileDescriptor waiting = open_connection(
      server->get_address(),
      "GET /v1/matches/m HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer admin\r\n\r\n");
  const HttpResponder responder = take_requests(1).front().second;

  EXPECT_THAT(server->replace_certificate({"no certificate", "no key"}),
              is_error(StatusCode::kInvalidArgument, "not a matching pair"));
  responder({});
  EXPECT_THAT(receive_text(waiting), HasSubstr("200 OK"));
}

TEST_F(ApiTest, RenewedCertificateServesNewConnectionsAndClosesNone) {
  const auto directory = *TemporaryDirectory::create();
  const std::filesystem::path path = directory->get_path();
  const auto create_identity = [&](const std::string& name) {
    EXPECT_TRUE(create_local_certificate(path, name + "-ca", "").is_ok());
    EXPECT_TRUE(create_local_certificate(path, name, name + "-ca").is_ok());
    return TlsIdentity{*read_file(path / (name + ".pem")), *read_file(path / (name + ".key"))};
  };
  const TlsIdentity renewed = create_identity("new");
  server = *HttpServer::bind({make_loopback_address(0), create_identity("old")});
  ASSERT_TRUE(server->start(std::bind_front(&ApiRouter::handle_request, &router)).is_ok());
  url = "https://" + to_string(server->get_address());
  std::promise<Status> status;
  ApiClient old_client({credentials, path / "old-ca.pem", kTestTimeout});
  old_client.submit(url, EndMatchRequest{"m"},
                    [&](const ControlResponse& response) { status.set_value(response.status); });
  const HttpResponder responder = take_requests(1).front().second;

  ASSERT_TRUE(server->replace_certificate(renewed).is_ok());
  HttpClient new_client({.ca_file = path / "new-ca.pem"});
  EXPECT_EQ(new_client.call({.url = url + "/healthz", .timeout = kTestTimeout}).status_code, 200);
  responder(encode_control_response({.body = AppliedTick{1}}));
  EXPECT_TRUE(status.get_future().get().is_ok());
}

TEST_F(ApiTest, SlowConnectionsDisplaceNeitherNewNorAuthenticatedOnes) {
  raise_descriptor_limit();
  const std::string request =
      "GET /v1/matches/m HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer admin\r\n\r\n";
  const FileDescriptor idle = open_connection(server->get_address(), request);
  take_requests(1).front().second({});
  ASSERT_THAT(receive_text(idle), HasSubstr("200 OK"));
  const FileDescriptor waiting = open_connection(server->get_address(), request);
  const HttpResponder responder = take_requests(1).front().second;

  const std::array<std::string_view, 4> slow_requests{
      "", "GET /healthz HTTP/1.1\r\nHost",
      "POST /v1/matches HTTP/1.1\r\nHost: a\r\nContent-Length: 9\r\n\r\n{",
      "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n"};
  std::deque<FileDescriptor> slow_connections;
  for (std::size_t index = 0; index < 3200; ++index) {
    slow_connections.push_back(
        open_connection(server->get_address(), slow_requests.at(index % slow_requests.size())));
  }

  // Before the idle timeout of 30 s can free a connection.
  EXPECT_EQ(http.call({.url = url + "/healthz", .timeout = 20s}).status_code, 200);
  responder({});
  EXPECT_THAT(receive_text(waiting), HasSubstr("200 OK"));
  ::send(idle.get(), request.data(), request.size(), MSG_NOSIGNAL);
  take_requests(1).front().second({});
  EXPECT_THAT(receive_text(idle), HasSubstr("200 OK"));
}

// Returns the response to a request on a connection from `backend_address` that was idle while
// 127.0.0.1 filled the table of waiting connections.
std::string request_after_flood(const Address& server_address, std::string_view backend_address) {
  raise_descriptor_limit();
  const FileDescriptor backend = open_connection(server_address, "", backend_address);
  const std::string request = "GET /healthz HTTP/1.1\r\nHost: a\r\n\r\n";
  std::deque<FileDescriptor> flood;
  while (flood.size() <= ConnectionTable::kMaxWaitingCount && !testing::Test::HasFailure()) {
    flood.push_back(open_connection(server_address, request));
    EXPECT_THAT(receive_text(flood.back()), HasSubstr("200 OK"));
  }

  ::send(backend.get(), request.data(), request.size(), MSG_NOSIGNAL);
  return receive_text(backend);
}

TEST_F(ApiTest, ConnectionSurvivesAFloodBeforeItsFirstRequest) {
  EXPECT_THAT(request_after_flood(server->get_address(), "127.0.0.2:0"), HasSubstr("200 OK"));
}

TEST_F(ApiTest, ConnectionSurvivesAFloodFromItsOwnAddress) {
  EXPECT_THAT(request_after_flood(server->get_address(), "127.0.0.1:0"), HasSubstr("200 OK"));
}

}  // namespace
}  // namespace tickwire::test
