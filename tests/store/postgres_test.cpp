// StoreClient against real PostgreSQL servers that fail.
#include <csignal>
#include <future>
#include <regex>

#include "local_cluster/local_certificates.h"
#include "local_cluster/local_postgres.h"
#include "runtime/process/diagnostics.h"
#include "runtime/sql/postgres_connection.h"
#include "runtime/sql/store_connector.h"
#include "store/silencing_proxy.h"
#include "store/sql_store.h"
#include "store/sql_transaction.h"
#include "store/store_fixture.h"
#include "store/tls_terminator.h"

namespace tickwire::test {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr const char* kWaitingCommits = " FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

class PostgresTest : public StoreTest {
 protected:
  void start_store(LocalPostgresOptions server_options = {}) {
    server_options.directory = get_path();
    postgres = *LocalPostgres::start(server_options);
    options = {.url = postgres->get_url(),
               .requires_synchronous_standby = server_options.member_count > 2};
    ASSERT_EQ(initialize_store(options).get_message(), "");
    client = std::make_unique<StoreClient>(options);
  }

  void start_store_with_tls() {
    ASSERT_TRUE(create_local_certificate(get_path(), "ca", "").is_ok());
    ASSERT_TRUE(create_local_certificate(get_path(), "store", "ca").is_ok());
    start_store({.tls = get_local_tls_files(get_path(), "ca", "store")});
  }

  // Repeats the request while the store is unavailable, as a node does.
  Result<StoreResponse> execute(const StoreRequest& request) override {
    Result<StoreResponse> response = StoreResponse();
    std::ignore = wait_until([&] {
      response = client->execute(request);
      return response.get_status().get_code() != StatusCode::kUnavailable;
    });
    return response;
  }

  // Makes one attempt on a new connection. Returns "" for success.
  static std::string get_error(const StoreOptions& store,
                               const StoreRequest& request = StoreGetState()) {
    return execute_store_request(store, request).get_status().get_message();
  }

  [[nodiscard]] StoreOptions replace_in_url(const std::string& pattern,
                                            const std::string& text) const {
    StoreOptions changed = options;
    changed.url = std::regex_replace(options.url, std::regex(pattern), text);
    return changed;
  }

  std::string query_first_member(const std::string& sql) { return *postgres->query_member(0, sql); }

  void signal_standbys(int signal_number) {
    postgres->signal_member(1, signal_number);
    postgres->signal_member(2, signal_number);
  }

  Severity get_severity(const std::string& check) {
    const std::vector<Finding> findings = diagnose_store(options);
    return findings.at(std::ranges::find(findings, check, &Finding::check) - findings.begin())
        .severity;
  }

  std::unique_ptr<LocalPostgres> postgres;
  StoreOptions options;
  std::unique_ptr<StoreClient> client;
};

TEST_F(PostgresTest, BatchWaitsOnlyForTheLockOfItsWaitingReport) {
  start_store();
  StoreReportMatches batch{{{"a", 1, running}, {"b", 1, running}, {"c", 1, running}}};
  call(batch);
  StoreConnector connector(options);
  SqlConnection& holder = **connector.connect();
  ASSERT_TRUE(holder.execute("SELECT pg_advisory_lock(hashtextextended('b', 0))", {}).is_ok());
  for (MatchReport& report : batch.reports) {
    report.revision = 2;
  }
  batch.waiting_index = 2;
  const auto receipts = get_typed_response<StoreReportMatches>(client->execute(batch));
  ASSERT_TRUE(receipts.is_ok());
  EXPECT_EQ(query_first_member("SELECT string_agg(revision::TEXT, '' ORDER BY match_id) "
                               "FROM tickwire_matches"),
            "212");
  for (std::size_t index = 0; index < receipts->size(); ++index) {
    EXPECT_EQ((*receipts)[index].is_skipped, index == 1);
  }

  batch.waiting_index = 1;
  EXPECT_THAT(get_error(options, batch), HasSubstr("lock timeout"));
  ASSERT_TRUE(holder.execute("SELECT pg_advisory_unlock_all()", {}).is_ok());
  EXPECT_FALSE(call(batch).at(1).is_skipped);
  EXPECT_EQ(get_match("b").revision, 2U);
}

TEST_F(PostgresTest, DeletionOfAMatchStartsRecoveryModeAgain) {
  start_store();
  // As in a store that was initialized without the triggers.
  query_first_member("DROP FUNCTION tickwire_handle_deletion CASCADE");
  ASSERT_EQ(initialize_store(options).get_message(), "");
  for (const std::string trigger : {"tickwire_deletion", "tickwire_truncation"}) {
    query_first_member("DROP TRIGGER " + trigger + " ON tickwire_matches");
    ASSERT_EQ(initialize_store(options).get_message(), "");
  }
  for (const std::string statement :
       {"DELETE FROM tickwire_matches WHERE match_id = 'm'", "TRUNCATE tickwire_matches CASCADE"}) {
    call(StoreRegisterMatch{"m", 1, running});
    query_first_member("DELETE FROM tickwire_matches WHERE match_id = 'other'");
    EXPECT_FALSE(call(StoreGetState()).is_recovering);
    query_first_member(statement);
    EXPECT_THAT(get_error(options, StoreRegisterMatch{"m", 1, running}), HasSubstr("recovery"));
    const StoreState state = call(StoreGetState());
    EXPECT_TRUE(state.is_recovery_automatic);

    report_match({"m", 1, running});
    query_first_member(statement);
    EXPECT_TRUE(call(StoreSetRecoveryMode{false, state.recovery_time}).is_recovering);
    call(StoreSetRecoveryMode{false});
  }
}

class ServerChangeTest : public PostgresTest {
 protected:
  // Promotes a standby that lacks only the registration of "m", and connects to it.
  void lose_registration_in_promotion() {
    start_store({.member_count = 2,
                 .promotes_automatically = false,
                 .settings = {"synchronous_standby_names = ''"}});
    call(StoreHeartbeat{"a", 1, {}});
    ASSERT_TRUE(wait_until([&] {
      const auto count = postgres->query_member(1, "SELECT count(*) FROM tickwire_nodes");
      return count.is_ok() && *count == "1";
    }));
    postgres->signal_member(1, SIGKILL);
    call(StoreRegisterMatch{"m", 1, running});
    postgres->signal_member(0, SIGKILL);
    ASSERT_TRUE(postgres->restart_member(1).is_ok());
    ASSERT_EQ(postgres->promote_standby().get_message(), "");
    ASSERT_EQ(*postgres->query_member(1, "SELECT count(*) FROM tickwire_matches"), "0");
  }

  const StoreRegisterMatch second_registration{"m", 1, make_record(MatchPhase::kRunning, 8)};
};

TEST_F(ServerChangeTest, PromotionOfAnAsynchronousStandbyFreesNoId) {
  lose_registration_in_promotion();
  EXPECT_THAT(get_error(options, second_registration), HasSubstr("recovery mode"));
  const StoreState state = call(StoreGetState());
  EXPECT_TRUE(state.is_recovery_automatic);
  EXPECT_THAT(state.unreconciled_nodes, testing::ElementsAre("a"));

  report_match({"m", 1, running});
  EXPECT_FALSE(call(StoreSetRecoveryMode{false, state.recovery_time}).is_recovering);
  EXPECT_EQ(call(second_registration).record, running);
  EXPECT_EQ(get_error(options, StoreRegisterMatch{"other", 1, running}), "");
}

TEST_F(ServerChangeTest, ServerThatHidesItsTimelineCountsAsPromoted) {
  start_store();
  query_first_member("ALTER FUNCTION pg_walfile_name RENAME TO hidden_walfile_name");
  EXPECT_FALSE(call(StoreGetState()).is_recovering);
  ASSERT_TRUE(postgres->restart_member(0).is_ok());
  EXPECT_TRUE(call(StoreGetState()).is_recovery_automatic);
}

TEST_F(ServerChangeTest, CopyOfTheDatabaseFreesNoId) {
  start_store();
  query_first_member("CREATE DATABASE original");
  const StoreOptions original = replace_in_url("/postgres\\?", "/original?");
  ASSERT_EQ(initialize_store(original).get_message(), "");
  ASSERT_EQ(get_error(original), "");
  ASSERT_EQ(query_first_member("CREATE DATABASE restored TEMPLATE original"), "");
  ASSERT_EQ(get_error(original, StoreRegisterMatch{"m", 1, running}), "");
  EXPECT_THAT(get_error(replace_in_url("/postgres\\?", "/restored?"), second_registration),
              HasSubstr("recovery mode"));
}

// The requests have no heartbeat, like those of a node that has just started.
TEST_F(ServerChangeTest, RestartConfirmsNoAbsenceUntilTheNodesHaveReported) {
  start_store();
  call(StoreRegisterMatch{"m", 1, running});
  call(StoreHeartbeat{"failed", 1, {}});
  ASSERT_TRUE(postgres->restart_member(0).is_ok());
  EXPECT_THAT(get_error(options, StoreRegisterMatch{"new", 1, running}), HasSubstr("just started"));
  EXPECT_TRUE(call(StoreGetMatch{"new"}).is_recovering);
  EXPECT_TRUE(call(StoreListMatches()).is_recovering);
  EXPECT_THAT(get_error(options, StorePrune{}), HasSubstr("just started"));
  EXPECT_EQ(call(second_registration).record, running);

  EXPECT_EQ(get_code(StoreRegisterMatch{"new", 1, running}), StatusCode::kOk);
  EXPECT_EQ(call(StoreGetState()).recovery_time, WallTime());
}

TEST_F(ServerChangeTest, SynchronousFailoverStartsNoRecoveryMode) {
  start_store({.member_count = 3, .promotes_automatically = false});
  call(StoreHeartbeat{"failed", 1, {}});
  postgres->signal_member(0, SIGKILL);
  ASSERT_EQ(postgres->promote_standby().get_message(), "");
  EXPECT_EQ(get_code(StoreRegisterMatch{"m", 1, running}), StatusCode::kOk);
  EXPECT_EQ(call(StoreGetState()).recovery_time, WallTime());
}

TEST_F(PostgresTest, PassBeforeTheCommitOfADeletionReconcilesNoNode) {
  start_store();
  call(StoreRegisterMatch{"m", 1, running});
  call(StoreHeartbeat{"a", 1, {}});
  StoreConnector connector(options);
  SqlConnection& deleter = **connector.connect();
  ASSERT_TRUE(deleter.execute("BEGIN", {}).is_ok());
  ASSERT_TRUE(deleter.execute("DELETE FROM tickwire_matches", {}).is_ok());
  EXPECT_FALSE(call(StoreFinishReconciliation{"a"}).is_recovering);
  ASSERT_TRUE(deleter.execute("COMMIT", {}).is_ok());

  const StoreState state = call(StoreGetState());
  EXPECT_THAT(state.unreconciled_nodes, testing::ElementsAre("a"));
  EXPECT_THAT(call(StoreFinishReconciliation{"a", state.recovery_time}).reconciled_nodes,
              testing::ElementsAre("a"));
}

TEST_F(PostgresTest, RequestThatRacesADeletionAnswersAsInRecoveryMode) {
  start_store();
  StoreConnector connector(options);
  SqlConnection& deleter = **connector.connect();
  // Commits the deletion while `request` waits for its first read of `table`.
  const auto execute_during_deletion = [&](const StoreRequest& request, const std::string& table) {
    upload_copy(ended, make_final_copy(1, 4));
    call(StoreSetRecoveryMode{false});
    EXPECT_TRUE(deleter.execute("BEGIN", {}).is_ok());
    EXPECT_TRUE(deleter.execute("DELETE FROM tickwire_matches", {}).is_ok());
    EXPECT_TRUE(deleter.execute("LOCK TABLE " + table, {}).is_ok());
    auto response =
        std::async(std::launch::async, [&] { return execute_store_request(options, request); });
    EXPECT_TRUE(wait_until([&] {
      return !(*deleter.execute("SELECT 1 FROM pg_locks WHERE NOT granted", {})).rows.empty();
    }));
    EXPECT_TRUE(deleter.execute("COMMIT", {}).is_ok());
    return response.get();
  };

  const Status creation =
      execute_during_deletion(StoreRegisterMatch{"m", 1, make_record(MatchPhase::kRunning, 8)},
                              "tickwire_uploads")
          .get_status();
  EXPECT_THAT(creation.get_message(), HasSubstr("recovery mode"));
  const auto lookup = get_typed_response<StoreGetMatch>(
      execute_during_deletion(StoreGetMatch{"m"}, "tickwire_uploads"));
  EXPECT_TRUE(lookup.is_ok() && !lookup->match && lookup->is_recovering);
  const Status read =
      execute_during_deletion(StoreReadEvents{"m"}, "tickwire_event_pages").get_status();
  EXPECT_EQ(read.get_code(), StatusCode::kUnavailable);
  EXPECT_THAT(read.get_message(), HasSubstr("page"));
}

TEST_F(PostgresTest, VisibleButUnreplicatedCommitConfirmsNothing) {
  start_store({.member_count = 3,
               .promotes_automatically = false,
               .settings = {"synchronous_commit = local", "client_min_messages = error"}});
  signal_standbys(SIGKILL);
  StoreOptions primary = options;
  primary.url = postgres->get_member_url(0);
  const StoreRegisterMatch registration{"m", 1, running};
  auto error = std::async([&] { return get_error(primary, registration); });
  ASSERT_TRUE(wait_until([&] {
    return query_first_member(std::string("SELECT pg_cancel_backend(pid)") + kWaitingCommits) ==
           "t";
  }));
  EXPECT_THAT(error.get(), HasSubstr("a commit may be unreplicated"));
  ASSERT_EQ(query_first_member("SELECT match_id FROM tickwire_matches"), "m");

  EXPECT_THAT(get_error(primary, registration), HasSubstr("no answer"));
  ASSERT_TRUE(postgres->restart_member(0).is_ok());
  ASSERT_EQ(query_first_member("SELECT match_id FROM tickwire_matches"), "m");
  EXPECT_THAT(get_error(primary, StoreGetMatch{"m"}), HasSubstr("no answer"));
  EXPECT_THAT(get_error(primary, StoreReportMatches{{{"m", 1, running}}}), HasSubstr("no answer"));

  postgres->signal_member(0, SIGKILL);
  ASSERT_TRUE(postgres->restart_member(1).is_ok() && postgres->restart_member(2).is_ok());
  ASSERT_EQ(postgres->promote_standby().get_message(), "");
  EXPECT_FALSE(call(StoreGetMatch{"m"}).match);
}

TEST_F(PostgresTest, DeposedPrimaryDeniesNoMatchAndIsLeft) {
  start_store({.member_count = 3, .promotes_automatically = false});
  for (int count = 0; count < 10; ++count) {
    call(StoreGetState());
  }
  ASSERT_EQ(postgres->promote_standby().get_message(), "");
  StoreOptions member = options;
  member.url = postgres->get_member_url(*postgres->find_leader());
  ASSERT_TRUE(
      wait_until([&] { return get_error(member, StoreRegisterMatch{"m", 1, running}).empty(); }));
  ASSERT_EQ(query_first_member("SELECT count(*) FROM tickwire_matches"), "0");
  ASSERT_EQ(query_first_member("SELECT pg_is_in_recovery()"), "f");

  member.url = postgres->get_member_url(0);
  EXPECT_THAT(get_error(member, StoreGetMatch{"m"}), HasSubstr("no answer"));
  EXPECT_EQ(get_match().record, running);
  EXPECT_EQ(call(StoreRegisterMatch{"m", 1, make_record(MatchPhase::kRunning, 8)}).record, running);
}

TEST_F(PostgresTest, ConfirmedWritesOutliveAPausedAndAKilledPrimary) {
  start_store({.member_count = 3});
  std::atomic<int> match_count = 0;
  std::jthread writer([&](const std::stop_token& stop) {
    for (; !stop.stop_requested(); ++match_count) {
      upload_copy(ended, make_final_copy(1, 4), std::to_string(match_count));
      if (match_count % 2 == 0) {
        call(StoreAcknowledge{std::to_string(match_count)});
      }
    }
  });
  const auto wait_for_writes = [&] {
    return wait_until([&, target = match_count + 20] { return match_count >= target; });
  };
  for (const int signal_number : {SIGSTOP, SIGKILL}) {
    ASSERT_TRUE(wait_for_writes());
    const std::size_t primary_index = *postgres->find_leader();
    postgres->signal_member(primary_index, signal_number);
    ASSERT_TRUE(wait_for_writes());
    ASSERT_EQ(postgres->restart_member(primary_index).get_message(), "");
  }
  writer = {};
  for (int index = 0; index < match_count; ++index) {
    EXPECT_EQ(get_match(std::to_string(index)).is_acknowledged, index % 2 == 0);
    EXPECT_EQ(read_payloads({std::to_string(index)}).size(), index % 2 * 4);
  }
}

TEST_F(PostgresTest, ExactlyOneOfManyConcurrentRegistrationsWins) {
  start_store();
  std::vector<std::future<std::vector<Incarnation>>> owner_lists;
  for (Incarnation incarnation = 1; incarnation <= 8; ++incarnation) {
    owner_lists.push_back(std::async(std::launch::async, [this, incarnation] {
      StoreClient own_client(options);
      std::vector<Incarnation> owners;
      while (owners.size() < 100) {
        const auto owner = own_client.execute(StoreRegisterMatch{
            std::to_string(owners.size()), 1, make_record(MatchPhase::kRunning, incarnation)});
        owners.push_back(std::get<StoredMatch>(*owner).record.incarnation);
      }
      return owners;
    }));
  }
  const std::vector<Incarnation> expected = owner_lists.front().get();
  for (auto& owners : std::span(owner_lists).subspan(1)) {
    EXPECT_EQ(owners.get(), expected);
  }
}

TEST_F(PostgresTest, LockOfAPausedNodeIsReleased) {
  start_store();
  const auto paused_node = *PostgresConnection::connect(parse_postgres_url(options.url)->front());
  ASSERT_TRUE(paused_node->begin_transaction().is_ok());
  ASSERT_TRUE(paused_node->query_text("SELECT tickwire_lock('m')").is_ok());
  EXPECT_EQ(get_code(StoreRegisterMatch{"m", 1, running}), StatusCode::kOk);
  EXPECT_FALSE(paused_node->query_text("COMMIT").is_ok());
}

TEST_F(PostgresTest, PeriodicReportsSkipARowThatAnotherNodeHasLocked) {
  start_store();
  StoreReportMatches request;
  for (const char* const match_id : {"locked", "other"}) {
    ASSERT_EQ(get_code(StoreRegisterMatch{match_id, 1, running}), StatusCode::kOk);
    request.reports.push_back({match_id, 1, running, MatchActivity::kLive});
  }
  const auto other_node = *PostgresConnection::connect(parse_postgres_url(options.url)->front());
  ASSERT_TRUE(
      other_node->query_text("UPDATE tickwire_unfinished_matches SET live_time = 1").is_ok());
  ASSERT_TRUE(other_node->begin_transaction().is_ok());
  ASSERT_TRUE(other_node->query_text("SET LOCAL idle_in_transaction_session_timeout = 0").is_ok());
  ASSERT_TRUE(
      other_node
          ->query_text(
              "UPDATE tickwire_unfinished_matches SET live_time = 2 WHERE match_id = 'locked'")
          .is_ok());

  EXPECT_EQ(get_code(request), StatusCode::kOk);
  const Result<std::string> refreshed_ids = other_node->query_text(
      "SELECT string_agg(match_id, ',') FROM tickwire_unfinished_matches WHERE live_time > 2");
  ASSERT_TRUE(refreshed_ids.is_ok());
  EXPECT_EQ(*refreshed_ids, "other");
}

TEST_F(PostgresTest, ErrorOfAnEnqueuedStatementCommitsNothingAndKeepsTheConnection) {
  start_store();
  const auto connection = *PostgresConnection::connect(parse_postgres_url(options.url)->front());
  const auto enqueue_statements = [](SqlTransaction& transaction, int divisor) {
    transaction.enqueue("UPDATE tickwire_cluster SET recovery_time = recovery_time + 1");
    transaction.enqueue("SELECT 1 / $1", divisor);
  };
  // Only the later rounds find their statements prepared, and so send them together.
  for (int round = 0; round < 2; ++round) {
    {
      SqlTransaction abandoned(*connection);
      enqueue_statements(abandoned, 0);
    }
    for (const int divisor : {1, 0}) {
      SqlTransaction transaction(*connection);
      enqueue_statements(transaction, divisor);
      EXPECT_THAT(transaction.commit().get_message(),
                  testing::Conditional(divisor == 0, HasSubstr("division by zero"), ""));
    }
  }
  EXPECT_EQ(*connection->query_text("SELECT recovery_time FROM tickwire_cluster"), "2");
}

TEST_F(PostgresTest, BurstUsesAtMostTwoConnections) {
  start_store();
  std::atomic<int> response_count = 0;
  for (int count = 0; count < 50; ++count) {
    client->submit(StoreGetState(), [&](const auto& /*response*/) { ++response_count; });
  }
  ASSERT_TRUE(wait_until([&] { return response_count == 50; }));
  EXPECT_LE(std::stoi(query_first_member("SELECT count(*) - 1 FROM pg_stat_activity "
                                         "WHERE backend_type = 'client backend'")),
            2);
}

TEST_F(PostgresTest, SynchronousStandbyIsRequiredInEachTransaction) {
  start_store({.member_count = 3, .promotes_automatically = false});
  EXPECT_TRUE(wait_until([&] { return get_severity("store_replication") == Severity::kOk; }));
  postgres->signal_member(1, SIGKILL);
  EXPECT_EQ(get_code(StoreGetState()), StatusCode::kOk);
  EXPECT_TRUE(wait_until([&] { return get_severity("store_replication") == Severity::kWarning; }));

  query_first_member("ALTER SYSTEM SET synchronous_standby_names = ''");
  query_first_member("SELECT pg_reload_conf()");
  EXPECT_TRUE(wait_until([&] { return !client->execute(StoreGetState()).is_ok(); }));
  EXPECT_THAT(get_error(options), HasSubstr("store.require_synchronous_standby"));
  EXPECT_EQ(get_severity("store_replication"), Severity::kError);
  options.requires_synchronous_standby = false;
  EXPECT_EQ(get_error(options), "");
  EXPECT_EQ(get_severity("store_tls"), Severity::kWarning);
}

TEST_F(PostgresTest, WrongDatabaseIsRefused) {
  start_store();
  call(StoreRegisterMatch{"m", 1, running});
  EXPECT_TRUE(initialize_store(options).is_ok());
  EXPECT_EQ(get_match().record, running);

  StoreOptions other = options;
  other.cluster_name = "other";
  EXPECT_THAT(get_error(other), HasSubstr(R"(belongs to cluster "tickwire")"));
  EXPECT_THAT(initialize_store(other).get_message(), HasSubstr("belongs to cluster"));
  other = options;
  other.store_id = call(StoreGetState()).store_id;
  EXPECT_TRUE(initialize_store(other).is_ok());
  other.store_id ^= 2;
  EXPECT_THAT(get_error(other), HasSubstr("correct store.url"));
  EXPECT_THAT(initialize_store(other).get_message(), HasSubstr("is expected"));
  EXPECT_THAT(get_error(replace_in_url("/postgres\\?", "/template1?")),
              HasSubstr("tickwire store init"));
  query_first_member("UPDATE tickwire_cluster SET schema_version = 3");
  EXPECT_THAT(get_error(options), HasSubstr("schema version 3"));
  EXPECT_EQ(get_severity("store"), Severity::kError);
}

TEST_F(PostgresTest, DamagedRowsGiveDataLoss) {
  start_store();
  upload_copy(ended, make_final_copy(1, 6));
  query_first_member("DELETE FROM tickwire_event_pages WHERE first_event = 3");
  EXPECT_EQ(get_code(StoreReadEvents{"m"}), StatusCode::kDataLoss);
  query_first_member("UPDATE tickwire_matches SET record = 'x'");
  EXPECT_EQ(get_code(StoreGetMatch{"m"}), StatusCode::kDataLoss);
}

TEST_F(PostgresTest, TlsVerifiesTheServerByDefault) {
  start_store_with_tls();
  EXPECT_EQ(get_severity("store_tls"), Severity::kOk);
  ASSERT_TRUE(create_local_certificate(get_path(), "other", "").is_ok());
  EXPECT_THAT(get_error(replace_in_url("ca\\.pem", "other.pem")),
              HasSubstr("certificate verify failed"));
  StoreOptions other_name = replace_in_url("@127.0.0.1", "@other.invalid");
  other_name.url += "&hostaddr=127.0.0.1";
  EXPECT_THAT(get_error(other_name), HasSubstr("does not match host name"));
  EXPECT_EQ(get_error(replace_in_url("@127.0.0.1", "@localhost")), "");
}

// A loop of links stands for a missing permission, which does not stop root.
TEST_F(PostgresTest, TlsWorksIfTheHomeDirectoryCannotBeEntered) {
  start_store_with_tls();
  client.reset();
  std::filesystem::create_symlink("home", get_path("home"));
  // NOLINTBEGIN(concurrency-mt-unsafe): no other thread runs.
  const char* const home = std::getenv("HOME");
  const std::string original_home = home == nullptr ? "" : home;
  setenv("HOME", get_path("home").c_str(), 1);
  EXPECT_EQ(get_error(options), "");
  setenv("HOME", original_home.c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
}

TEST_F(PostgresTest, ServerWithoutTlsIsRefusedByDefault) {
  start_store();
  EXPECT_THAT(get_error(replace_in_url("\\?.*", "")), HasSubstr("SSL was required"));
}

TEST_F(PostgresTest, PasswordFileOverridesTheUrlAndNoErrorHasAPassword) {
  start_store();
  const std::string password = parse_postgres_url(options.url)->front().at("password");
  StoreOptions other = replace_in_url(password, "s3cret");
  EXPECT_THAT(get_error(other),
              AllOf(HasSubstr("authentication failed"), Not(HasSubstr("s3cret"))));
  other.password_file = get_path() / "password";
  EXPECT_THAT(get_error(other), HasSubstr("store.password_file"));
  write_file("password", "\n");
  EXPECT_THAT(get_error(other), HasSubstr("is empty"));
  write_file("password", password + "\n");
  EXPECT_EQ(get_error(other), "");
}

TEST_F(PostgresTest, SilentConnectionIsReplacedAndClosed) {
  start_store_with_tls();
  const std::string server = describe_postgres_server(parse_postgres_url(options.url)->front());
  SilencingProxy proxy(*parse_address(server));
  client = std::make_unique<StoreClient>(replace_in_url(server, to_string(proxy.get_address())));
  ASSERT_TRUE(wait_until([&] {
    client->submit(StoreGetState(), [](const auto& /*response*/) {});
    return client->execute(StoreGetState()).is_ok() && proxy.connection_count == 2;
  }));
  proxy.silence_connections();
  EXPECT_EQ(get_code(StoreGetState()), StatusCode::kOk);
  EXPECT_GT(proxy.connection_count, 2);
  EXPECT_TRUE(wait_until([&] { return proxy.closed_count > 0; }));
}

TEST_F(PostgresTest, PeriodicReportsOfANodeTakeThreeRoundTrips) {
  start_store();
  const std::string server = describe_postgres_server(parse_postgres_url(options.url)->front());
  SilencingProxy proxy(*parse_address(server));
  StoreConnector connector(replace_in_url(server, to_string(proxy.get_address())));
  StoreIdentity identity{options.cluster_name};
  StoreReportMatches request;
  for (int index = 0; index < 100; ++index) {
    request.reports.push_back(
        {fmt::format("tw-{:040}", index), 1, make_record(), MatchActivity::kLive});
    request.reports.back().free_seat_count = 2;
  }
  // The first request creates the rows, and the second prepares the statements.
  for (int request_count = 0; request_count < 3; ++request_count) {
    proxy.round_trip_count = 0;
    ASSERT_TRUE(execute_sql_request(**connector.connect(), identity, request).is_ok());
  }
  EXPECT_EQ(proxy.round_trip_count, 3);
}

TEST_F(PostgresTest, NewAndLargeStatementsWaitForNoAnswer) {
  start_store();
  const std::string server = describe_postgres_server(parse_postgres_url(options.url)->front());
  SilencingProxy proxy(*parse_address(server));
  StoreConnector connector(replace_in_url(server, to_string(proxy.get_address())));
  SqlConnection& connection = **connector.connect();
  proxy.silence_connections();
  const std::string text(3000, 'x');
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(
        connection.enqueue(fmt::format("SELECT {}, $1", index), std::array<SqlParameter, 1>{text})
            .get_message(),
        "");
  }
}

TEST_F(PostgresTest, ErrorInALongPipelineCommitsNothing) {
  start_store();
  StoreConnector connector(options);
  {
    SqlTransaction transaction(**connector.connect());
    for (int index = 0; index < 500; ++index) {
      transaction.enqueue("UPDATE tickwire_cluster SET recovery_time = 1000 / $1", index - 250);
    }
    EXPECT_EQ(transaction.commit().get_code(), StatusCode::kDataLoss);
  }
  EXPECT_TRUE(connector.is_connected());
  EXPECT_EQ(query_first_member("SELECT recovery_time FROM tickwire_cluster"), "0");
}

TEST_F(PostgresTest, ServerCancelsAnAbandonedStatement) {
  start_store();
  auto connection = *PostgresConnection::connect(parse_postgres_url(options.url)->front());
  EXPECT_FALSE(connection->query_text("SELECT pg_sleep(600)").is_ok());
  connection.reset();
  EXPECT_TRUE(wait_until([&] {
    return query_first_member(
               "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'PgSleep'") == "0";
  }));
}

TEST_F(PostgresTest, CommitThatAClearedSettingReleasesIsNotConfirmed) {
  start_store({.member_count = 3, .promotes_automatically = false});
  signal_standbys(SIGKILL);
  StoreOptions primary = options;
  primary.url = postgres->get_member_url(0);
  auto error = std::async([&] { return get_error(primary); });
  ASSERT_TRUE(wait_until(
      [&] { return query_first_member(std::string("SELECT count(*)") + kWaitingCommits) == "1"; }));
  query_first_member("ALTER SYSTEM SET synchronous_standby_names = ''");
  query_first_member("SELECT pg_reload_conf()");
  EXPECT_NE(error.get(), "");
}

// A pooler in transaction mode gives a client the statements that another has prepared.
TEST_F(PostgresTest, StatementOfAnotherClientNeverRuns) {
  start_store();
  const auto connection = *PostgresConnection::connect(parse_postgres_url(options.url)->front());
  ASSERT_TRUE(connection->execute("SELECT 1", {}).is_ok());
  const auto other = *PostgresConnection::connect(parse_postgres_url(options.url)->front());
  ASSERT_TRUE(other->execute("SELECT 2", {}).is_ok());
  const std::string name = *other->query_text("SELECT name FROM pg_prepared_statements");
  ASSERT_TRUE(connection->query_text("DEALLOCATE ALL; PREPARE " + name + " AS SELECT 2").is_ok());
  EXPECT_THAT(connection->execute("SELECT 1", {}).get_status().get_message(), HasSubstr("pooler"));

  SqlTransaction transaction(*other);
  transaction.execute<int, int>("SELECT CAST(1 AS BIGINT)");
  EXPECT_THAT(transaction.get_status().get_message(), HasSubstr("1 columns instead of 2"));
}

TEST_F(PostgresTest, WritableServerThatIsNotTheStoreIsSkipped) {
  start_store();
  const std::string server = describe_postgres_server(parse_postgres_url(options.url)->front());
  const auto other = *LocalPostgres::start({.directory = get_path() / "other"});
  const PostgresSettings settings = parse_postgres_url(other->get_url())->front();
  ASSERT_TRUE(
      other
          ->query_member(0, fmt::format("ALTER USER CURRENT_USER PASSWORD '{}'",
                                        parse_postgres_url(options.url)->front().at("password")))
          .is_ok());
  EXPECT_THAT(get_error(replace_in_url(server, describe_postgres_server(settings))),
              HasSubstr("tickwire store init"));
  EXPECT_EQ(get_error(replace_in_url(server, describe_postgres_server(settings) + "," + server)),
            "");
}

TEST_F(PostgresTest, ReplyOfAnySizeArrivesInLargeTlsRecords) {
  start_store();
  ASSERT_TRUE(create_local_certificate(get_path(), "proxy", "").is_ok());
  PostgresSettings settings = parse_postgres_url(options.url)->front();
  const TlsTerminator terminator(*parse_address(describe_postgres_server(settings)),
                                 get_path() / "proxy.pem", get_path() / "proxy.key");
  settings["port"] = std::to_string(terminator.get_address().port);
  settings["sslmode"] = "require";
  settings["channel_binding"] = "disable";
  const auto connection = *PostgresConnection::connect(settings);
  for (int row_count = 10; row_count < 60; ++row_count) {
    const std::string sql =
        fmt::format("SELECT repeat('x', 1000) FROM generate_series(1, {})", row_count);
    ASSERT_EQ(connection->query_text(sql).get_status().get_message(), "") << row_count;
  }
  // After a part of the third row, libpq's buffer has no room for the whole second record.
  for (int row_bytes = 5800; row_bytes < 6600; row_bytes += 40) {
    const std::string sql =
        fmt::format("SELECT repeat('x', {}) FROM generate_series(1, 5)", row_bytes);
    ASSERT_EQ(connection->query_text(sql).get_status().get_message(), "") << row_bytes;
  }
}

TEST_F(PostgresTest, FilteredListWorksInALatin1Database) {
  start_store();
  query_first_member("CREATE DATABASE latin1 TEMPLATE template0 ENCODING 'LATIN1' LOCALE 'C'");
  const StoreOptions latin1 = replace_in_url("/postgres\\?", "/latin1?");
  ASSERT_EQ(initialize_store(latin1).get_message(), "");
  EXPECT_EQ(get_error(latin1, StoreListMatches{.filter = {.phase = MatchPhase::kRunning}}), "");
}

TEST_F(PostgresTest, RequestExpiresInTheQueueWhileBothConnectionsAreBusy) {
  start_store();
  std::promise<void> release;
  const auto block = [future = release.get_future().share()](const auto& /*response*/) {
    future.wait();
  };
  client->submit(StoreGetState(), block, 1h);
  client->submit(StoreGetState(), block, 1h);
  EXPECT_THAT(client->execute(StoreRegisterMatch{"m", 1, running}).get_status().get_message(),
              HasSubstr("for a connection"));
  release.set_value();
  EXPECT_FALSE(call(StoreGetMatch{"m"}).match);
}

TEST_F(PostgresTest, DestructorAbandonsARequestInProgress) {
  start_store({.member_count = 3, .promotes_automatically = false});
  signal_standbys(SIGSTOP);
  client->submit(StoreGetState(), [](const auto& response) { EXPECT_FALSE(response.is_ok()); });
  const std::string count_waiting_commits = std::string("SELECT count(*)") + kWaitingCommits;
  ASSERT_TRUE(wait_until([&] { return query_first_member(count_waiting_commits) == "1"; }));
  client.reset();
  EXPECT_EQ(query_first_member(count_waiting_commits), "1");
}

}  // namespace
}  // namespace tickwire::test
