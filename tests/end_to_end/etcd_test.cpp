#include <future>

#include "local_cluster/local_certificates.h"
#include "local_cluster/local_etcd.h"
#include "replication/store/memory_store.h"
#include "runtime/etcd/etcd_client.h"
#include "support/cluster_fixture.h"

namespace tickwire::test {
namespace {

using Kind = StoreRequest::Kind;

std::vector<StoreEntry> list_all_entries(StoreResponse response) {
  std::ranges::move(response.other_entries, std::back_inserter(response.entries));
  return response.entries;
}

void add_random_guards(StoreRequest& request, std::span<const std::string> keys, MemoryStore& model,
                       Random& random) {
  for (const std::string& key : keys) {
    if (key != request.key && random.draw_bool(0.3)) {
      const Revision revision = model.execute({.key = key}).get_revision();
      request.guards.push_back({key, random.draw_bool(0.7) ? revision : 0});
    }
    if (key != request.key && random.draw_bool(0.2)) {
      request.companion = {key, random.draw_bool(0.5) ? std::optional(key) : std::nullopt};
    }
  }
}

// The parameter enables TLS, and so selects gRPC instead of the JSON gateway.
class EtcdTest : public DirectoryTest, public testing::WithParamInterface<bool> {
 protected:
  void start_etcd(std::size_t member_count, Duration timeout) {
    if (GetParam()) {
      ASSERT_TRUE(create_local_certificate(get_path(), "ca", "").is_ok());
      ASSERT_TRUE(create_local_certificate(get_path(), "etcd", "ca").is_ok());
      tls = get_local_tls_files(get_path(), "ca", "etcd");
    }
    etcd = *LocalEtcd::start({.directory = get_path(), .member_count = member_count, .tls = tls});
    client.emplace(EtcdOptions{.endpoints = etcd->get_endpoints(), .tls = tls});
    attempt_timeout = timeout;
  }

  std::future<StoreResponse> submit(const StoreRequest& request) {
    const auto promise = std::make_shared<std::promise<StoreResponse>>();
    std::future<StoreResponse> future = promise->get_future();
    client->submit({request, attempt_count++ % etcd->get_endpoints().size(), attempt_timeout},
                   [promise](const StoreResponse& value) { promise->set_value(value); });
    return future;
  }

  // Repeats the request at each member in turn until it is answered.
  std::vector<StoreEntry> execute(const StoreRequest& request) {
    StoreResponse response;
    EXPECT_TRUE(wait_until([&] { return (response = submit(request).get()).is_answered; }));
    return list_all_entries(response);
  }

  TlsClientOptions tls;
  std::unique_ptr<LocalEtcd> etcd;
  std::optional<EtcdClient> client;
  Duration attempt_timeout{};
  std::size_t attempt_count = 0;
};

// The simulator's results hold for production only if the two stores agree.
TEST_P(EtcdTest, AgreesWithTheMemoryStoreOnRandomRequests) {
  start_etcd(1, kTestTimeout);
  MemoryStore model;
  std::vector<Revision> etcd_revisions{0};  // By the model's revision.
  const std::array<std::string, 4> keys{"a", "a/b", std::string("b\0\xfb\xff", 4), "c"};
  Random random(1);
  for (int step = 0; step < 600; ++step) {
    StoreRequest request{.kind = static_cast<Kind>(random.draw_int(0, 3)),
                         .key = keys.at(random.draw_int(0, 3)),
                         .value = std::string(random.draw_int(0, 5), static_cast<char>(step)),
                         .range_end = random.draw_bool(0.5) ? "c" : "z",
                         .limit = static_cast<std::size_t>(random.draw_int(0, 3))};
    const auto current = model.execute({.key = keys.at(random.draw_int(0, 3))}).entries;
    const auto own = model.execute({.key = request.key}).entries;
    const auto& compared = random.draw_bool(0.5) ? own : current;
    request.expected_revision = compared.empty() ? 0 : compared[0].revision;
    if (request.kind != Kind::kList) {
      add_random_guards(request, keys, model, random);
    }
    const std::vector<StoreEntry> expected = list_all_entries(model.execute(request));
    request.expected_revision = etcd_revisions.at(request.expected_revision);
    for (KeyRevision& guard : request.guards) {
      guard.revision = etcd_revisions.at(guard.revision);
    }
    const std::vector<StoreEntry> actual = execute(request);

    ASSERT_EQ(actual.size(), expected.size()) << "step " << step;
    for (std::size_t index = 0; index < actual.size(); ++index) {
      etcd_revisions.resize(std::max(etcd_revisions.size(), expected[index].revision + 1),
                            actual[index].revision);
      ASSERT_THAT(actual[index], testing::FieldsAre(expected[index].key, expected[index].value,
                                                    etcd_revisions[expected[index].revision]));
    }
  }
}

TEST_P(EtcdTest, WriteRequiresTheExpectedValueAndRevision) {
  start_etcd(1, kTestTimeout);
  const std::string value("a\0\xfb\xff", 4);
  for (const Kind kind : {Kind::kCompareAndDelete, Kind::kCompareAndSwap}) {
    const Revision revision = execute({.kind = Kind::kCompareAndSwap,
                                       .key = "key",
                                       .value = value,
                                       .expected_value = "ignored"})
                                  .at(0)
                                  .revision;
    const auto try_write = [&](Revision expected_revision, const std::string& expected_value) {
      const std::vector<StoreEntry> entries = execute({.kind = kind,
                                                       .key = "key",
                                                       .value = "next",
                                                       .expected_revision = expected_revision,
                                                       .expected_value = expected_value});
      return entries.empty() || entries[0].value != value;
    };
    EXPECT_FALSE(try_write(revision, "a"));
    EXPECT_FALSE(try_write(revision, value + "a"));
    EXPECT_FALSE(try_write(revision + 1, value));
    EXPECT_TRUE(try_write(revision, value));
  }
}

TEST_P(EtcdTest, AcceptsTheLargestNumberOfGuards) {
  start_etcd(1, kTestTimeout);
  StoreRequest request{Kind::kCompareAndSwap, "key", "value", 0};
  while (request.guards.size() < kMaxGuardCount) {
    request.guards.push_back({std::to_string(request.guards.size())});
  }

  EXPECT_EQ(execute(request).at(0).value, "value");
}

TEST_P(EtcdTest, ExactlyOneOfManyConcurrentWritersWins) {
  start_etcd(1, kTestTimeout);
  std::vector<std::future<StoreResponse>> responses;
  responses.reserve(300);
  for (int index = 0; index < 300; ++index) {
    responses.push_back(submit({Kind::kCompareAndSwap, "key", std::to_string(index), 0}));
  }
  std::set<std::string> seen_values;
  for (auto& response : responses) {
    seen_values.insert(response.get().entries.at(0).value);
  }
  EXPECT_EQ(seen_values.size(), 1);
}

TEST_P(EtcdTest, WritesGoOnAfterTheLeaderIsPausedOrKilled) {
  start_etcd(3, 200ms);
  Revision revision = 0;
  for (const int signal_number : {SIGSTOP, SIGKILL}) {
    Result<std::size_t> leader = Status(StatusCode::kUnavailable, "not asked yet");
    ASSERT_TRUE(wait_until([&] { return (leader = etcd->find_leader()).is_ok(); }));
    etcd->get_members()[*leader].send_signal(signal_number);

    const std::string value = std::to_string(signal_number);
    const StoreEntry entry = execute({Kind::kCompareAndSwap, "key", value, revision}).at(0);
    EXPECT_EQ(entry.value, value);
    revision = entry.revision;
    etcd->get_members()[*leader].send_signal(SIGCONT);
  }
}

TEST_P(EtcdTest, AlarmAppearsInTheStatusAndAfterARefusedWrite) {
  start_etcd(1, kTestTimeout);
  HttpClient http(tls, ConnectionPolicy::kLowLatency);
  const std::string& endpoint = etcd->get_endpoints()[0];
  ASSERT_EQ(http.call({"POST",
                       endpoint + "/v3/maintenance/alarm",
                       R"({"action":"ACTIVATE","alarm":"NOSPACE","memberID":"1"})",
                       {},
                       kTestTimeout})
                .status_code,
            200);

  const EtcdMemberStatus status = *fetch_etcd_status(http, endpoint, kTestTimeout);
  EXPECT_THAT(status, testing::FieldsAre(testing::StartsWith("3."), testing::Ne(0), testing::Ne(0),
                                         true, true, 1, testing::ElementsAre("NOSPACE")));
  EXPECT_FALSE(submit({Kind::kCompareAndSwap, "key", "value", 0}).get().is_answered);
  EXPECT_THAT(client->get_health().alarm, is_error(StatusCode::kUnavailable, "NOSPACE"));
}

// Larger than the flow-control window of a new HTTP/2 stream.
TEST_P(EtcdTest, LargeValueIsReadBack) {
  start_etcd(1, kTestTimeout);
  const std::string value(500'000, 'v');

  EXPECT_TRUE(execute({Kind::kCompareAndSwap, "key", value, 0}).at(0).value == value);
}

INSTANTIATE_TEST_SUITE_P(Protocols, EtcdTest, testing::Bool(),
                         [](const auto& test) { return test.param ? "Grpc" : "Gateway"; });

}  // namespace
}  // namespace tickwire::test
