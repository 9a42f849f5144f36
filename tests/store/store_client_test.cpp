#include "runtime/sql/store_client.h"

#include <future>

#include "local_cluster/port_reservation.h"
#include "runtime/sql/store_connector.h"
#include "runtime/system/fault_injector.h"
#include "store/memory_store.h"
#include "store/store_fixture.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;
using testing::Not;

TEST(StoreUrlTest, InvalidUrlIsRefusedWithoutQuotingItsPassword) {
  for (const char* const url :
       {"", "sqlite:", "sqlite::memory:", "mysql://user:s3cret@host", "host=db password=s3cret",
        "postgresql://user:s3cret/1@host/db", "postgresql://user:1@s3cret@host/db",
        "postgresql://user:s3cret%zz@host/db", "postgresql://user:s3cret@host:0/db",
        "postgresql://user:s3cret@/db", "postgresql://user:s3cret@host/db?unknown=1"}) {
    const Status status = validate_store_url(url);
    EXPECT_EQ(status.get_code(), StatusCode::kInvalidArgument) << url;
    EXPECT_THAT(status.get_message() + describe_store_url(url), Not(HasSubstr("s3cret")));
  }
}

TEST(StoreUrlTest, DescriptionHasOnlyTheServersAndTheDatabase) {
  EXPECT_EQ(describe_store_url("postgres://user:s3cret@a,[::1]:6000/db?sslpassword=s3cret"),
            "postgresql://a:5432,[::1]:6000/db");
}

using StoreClientTest = DirectoryTest;

TEST_F(StoreClientTest, ErrorNamesEachServerThatRefusedTheConnection) {
  PortReservation ports;
  const std::uint16_t port = *ports.reserve_ports(2);
  Status observed_status;
  StoreClient client({fmt::format("postgresql://127.0.0.1:{},127.0.0.1:{}/db", port, port + 1)},
                     [&](const Status& status, Duration) { observed_status = status; });
  EXPECT_EQ(client.execute(StoreGetState()).get_status().get_code(), StatusCode::kUnavailable);
  EXPECT_THAT(observed_status.get_message(),
              testing::ContainsRegex(fmt::format("{}.*refused.*{}.*refused", port, port + 1)));
}

TEST_F(StoreClientTest, ConcurrentClientsInitializeAndShareOneSqliteFile) {
  for (int round = 0; round < 10; ++round) {
    const StoreOptions options{"sqlite:" + (get_path() / std::to_string(round)).string()};
    std::vector<std::future<Result<StoreResponse>>> responses;
    for (const char* const node : {"a", "b", "c", "d"}) {
      responses.push_back(std::async(std::launch::async, execute_store_request, options,
                                     StoreHeartbeat{node, 1, {}}));
    }
    for (auto& response : responses) {
      EXPECT_EQ(response.get().get_status().get_message(), "");
    }
    EXPECT_EQ(std::get<StoredNodes>(*execute_store_request(options, StoreListNodes())).nodes.size(),
              4);
  }
}

class FixedFaults final : public FaultInjector {
 public:
  explicit FixedFaults(const NodeConditions& conditions) : conditions_(conditions) {}

  [[nodiscard]] NodeConditions load() const override { return conditions_; }
  FileResult create_faulty_file(const std::string& /*path*/,
                                const std::function<FileResult()>& create_file) const override {
    return create_file();
  }
  [[nodiscard]] std::unique_ptr<PeerInputFilter> create_peer_input_filter(
      std::uint64_t /*seed*/) const override {
    return nullptr;
  }

 private:
  NodeConditions conditions_;
};

TEST_F(StoreClientTest, InjectedFaultsDropTheRequestOrOnlyItsResponse) {
  const StoreOptions options{"sqlite:" + (get_path() / "store").string()};
  const auto is_stored_despite = [&](const NodeConditions& conditions) {
    const FixedFaults faults(conditions);
    EXPECT_FALSE(StoreClient(options, {}, &faults).execute(StoreHeartbeat{"node", 1, {}}).is_ok());
    return !std::get<StoredNodes>(*execute_store_request(options, StoreListNodes())).nodes.empty();
  };
  EXPECT_FALSE(is_stored_despite({.blocks_store = true}));
  EXPECT_FALSE(is_stored_despite({.blocks_cluster_output = true}));
  EXPECT_TRUE(is_stored_despite({.blocks_cluster_input = true}));
}

class SqliteStoreTest : public StoreTest {
 protected:
  Result<StoreResponse> execute(const StoreRequest& request) override {
    return execute_store_request(options, request);
  }

  const StoreOptions options{"sqlite:" + (get_path() / "store").string()};
};

class RequestOrderTest : public SqliteStoreTest {
 protected:
  // Queues a lookup for each 'b' in `kinds`, a report for each 'n' and a read of events for each
  // 'e'. Returns the kinds in the order of their execution.
  std::string execute_queue(const std::string& kinds) {
    const std::map<char, StoreRequest> requests{{'b', StoreGetMatch{"m"}},
                                                {'n', StoreReportMatches{{{"m", 1, running}}}},
                                                {'e', StoreReadEvents{"m"}}};
    std::promise<void> submission;
    std::promise<void> completion;
    std::string order;  // SQLite has one connection, and so one thread.
    StoreClient client(options);
    client.submit(
        StoreListNodes(), [&](const auto& /*response*/) { submission.get_future().wait(); }, 1h);
    for (const char kind : kinds) {
      client.submit(
          requests.at(kind),
          [&, kind](const auto& /*response*/) {
            if (order += kind; order.size() == kinds.size()) {
              completion.set_value();
            }
          },
          1h);
    }
    submission.set_value();
    completion.get_future().wait();
    return order;
  }
};

TEST_F(RequestOrderTest, RequestsOfTheNodeAndOfTheBackendTakeTurns) {
  EXPECT_EQ(execute_queue("bbbbnn"), "bnbnbb");
}

TEST_F(RequestOrderTest, SecondRequestOfAnOperationPrecedesTheLookups) {
  EXPECT_EQ(execute_queue("bbeenn"), "enenbb");
}

TEST_F(SqliteStoreTest, MatchesThatWereDeletedWithoutForeignKeysCanBeReportedAgain) {
  call(StoreRegisterMatch{"running", 1, running});
  upload_copy(ended, make_final_copy(1, 4));
  StoreConnector connector(options);
  SqlConnection& deleter = **connector.connect();
  ASSERT_TRUE(deleter.execute("PRAGMA foreign_keys = OFF", {}).is_ok());
  ASSERT_TRUE(deleter.execute("DELETE FROM tickwire_matches", {}).is_ok());
  EXPECT_TRUE(call(StoreGetState()).is_recovering);
  EXPECT_TRUE(deleter.execute("PRAGMA foreign_key_check", {})->rows.empty());

  EXPECT_TRUE(report_match({"running", 1, running}).has_row);
  EXPECT_EQ(upload_copy(ended, make_final_copy(1, 4)), 4U);
  EXPECT_EQ(read_payloads().size(), 4U);
}

TEST_F(SqliteStoreTest, PruneOfAnOlderProgramStartsNoRecoveryMode) {
  call(StoreHeartbeat{"a", 1, {}});
  upload_copy(ended, make_final_copy(1, 4));
  StoreConnector connector(options);
  SqlConnection& pruner = **connector.connect();
  ASSERT_TRUE(
      pruner.execute("UPDATE tickwire_matches SET acknowledgement_time = 1000", {}).is_ok());
  ASSERT_TRUE(pruner.execute("DELETE FROM tickwire_matches", {}).is_ok());
  EXPECT_FALSE(call(StoreGetState()).is_recovering);
}

TEST_F(SqliteStoreTest, PassOfAnOlderNodeCountsIfItStartedInRecoveryMode) {
  call(StoreHeartbeat{"a", 1, {}});
  call(StoreSetRecoveryMode{true});
  StoreConnector connector(options);
  for (const int offset_us : {-1000, 1000}) {
    const std::string statement = fmt::format(
        "UPDATE tickwire_nodes SET reconciliation_time = "
        "(SELECT recovery_time FROM tickwire_cluster) + {}",
        offset_us);
    ASSERT_TRUE((*connector.connect())->execute(statement, {}).is_ok());
    EXPECT_EQ(call(StoreGetState()).unreconciled_nodes.empty(), offset_us > 0);
  }
}

TEST(MemoryStoreTest, PassAfterTheEndOfRecoveryModeHidesNoLostHeartbeat) {
  WallTime now(48h);
  MemoryStore store([&] { return now += 1ms; });
  ASSERT_TRUE(store.execute(StoreHeartbeat{"a", 1, {}}).is_ok());
  const Bytes backup = store.create_backup();
  const ConfirmedHeartbeat heartbeat{"a", 1,
                                     store.execute(StoreHeartbeat{"a", 1, {}})->heartbeat_time};
  store.restore_backup(backup);
  ASSERT_TRUE(store.execute(StoreSetRecoveryMode{true}).is_ok());
  ASSERT_TRUE(store.execute(StoreSetRecoveryMode{false}).is_ok());

  // The previous database has confirmed the reports of this pass.
  ASSERT_TRUE(store.execute(StoreFinishReconciliation{"a"}).is_ok());
  EXPECT_TRUE(store.execute(StoreGetMatch{"m", {}, heartbeat})->is_recovering);
  EXPECT_TRUE(store.execute(StoreHeartbeat{"a", 1, {}, 10s, heartbeat})->is_recovering);
}

TEST(MemoryStoreTest, RestoresBackupsAndRefusesWritesWhileFull) {
  MemoryStore store([] { return WallTime(1h); });
  const auto register_match = [&](const char* match_id) {
    return store.execute(StoreRegisterMatch{match_id, 1, make_record()}).get_status().get_code();
  };
  const auto count_matches = [&] { return store.execute(StoreListMatches())->matches.size(); };
  register_match("a");
  const Bytes backup = store.create_backup();
  register_match("b");
  store.set_full(true);
  EXPECT_EQ(register_match("c"), StatusCode::kUnavailable);
  EXPECT_EQ(count_matches(), 2);
  store.set_full(false);
  store.restore_backup(backup);
  EXPECT_EQ(count_matches(), 1);
  EXPECT_EQ(register_match("c"), StatusCode::kOk);
  store.delete_match("a");
  EXPECT_EQ(count_matches(), 1);
  store.clear();
  EXPECT_EQ(count_matches(), 0);
}

// A change of these bytes requires a new kStoreSchemaVersion.
TEST(StoreFormatTest, SerializedValuesAreThoseOfSchemaVersion2) {
  const auto format_bytes = [](const Bytes& bytes) {
    return fmt::format("{:02x}", fmt::join(bytes, ""));
  };
  MatchConfig record = make_record(MatchPhase::kEnded);
  record.standbys.clear();
  EXPECT_EQ(format_bytes(serialize(record)),
            "07047465737400000001010000000000000000000000000000000000000000000000000000000000000000"
            "000000066e6f64652d3100000000000000010100000000000000");
  EXPECT_EQ(format_bytes(serialize(ResultCopy{1, false, {2, 3}, 4, true, "r", 5, 6, 7, {8, 9}})),
            "01000203040101720506070809");
  EXPECT_EQ(format_bytes(make_page({1, 3}).events), "0201000000033140310100000003324031");
}

// The transaction of a heartbeat that has timed out reads the clock before the node's next
// heartbeat, and writes after it.
TEST(DelayedHeartbeatTest, IsNotTakenForALossOfCommits) {
  WallTime now(1000h);
  std::optional<WallTime> delayed_start_time;
  MemoryStore store([&] { return std::exchange(delayed_start_time, {}).value_or(now); });
  const Bytes record{std::byte{1}};
  const WallTime confirmed_time = store.execute(StoreHeartbeat{"a", 1, record})->heartbeat_time;
  now += 1s;
  delayed_start_time = confirmed_time - 2s;
  ASSERT_TRUE(store.execute(StoreHeartbeat{"a", 1, {}}).is_ok());
  EXPECT_EQ(store.execute(StoreListNodes())->nodes.at(0).record, record);
  EXPECT_FALSE(
      store.execute(StoreHeartbeat{"a", 1, record, 1h, {"a", 1, confirmed_time}})->is_recovering);
}

TEST(DelayedHeartbeatTest, HeartbeatAfterTheClockWasSetBackIsStored) {
  WallTime now(1000h);
  MemoryStore store([&] { return now; });
  const WallTime confirmed_time = store.execute(StoreHeartbeat{"a", 1, {}})->heartbeat_time;
  now -= 1h;
  ASSERT_TRUE(store.execute(StoreHeartbeat{"a", 1, {}, 1h, {"a", 1, confirmed_time}}).is_ok());
  now += 1s;
  EXPECT_EQ(store.execute(StoreListNodes())->nodes.at(0).age, 1s);
}

}  // namespace
}  // namespace tickwire::test
