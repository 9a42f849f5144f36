// Requests that the store executes late, twice, or without answering.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class StaleWriteTest : public ClusterTest {
 protected:
  void expect_creation_despite(const StoreRequestFault& first_registration_fault) {
    start_cluster();
    cluster->get_store().set_interceptor([=, this](int, const StoreRequest& request) {
      return std::holds_alternative<StoreRegisterMatch>(request) && registration_count++ == 0
                 ? first_registration_fault
                 : StoreRequestFault();
    });
    cluster->submit_request(0, CreateMatchRequest{make_test_spec("m")},
                            [](const ControlResponse&) {});
    cluster->run_for(10s);
    EXPECT_TRUE(call<MatchStatus>(CreateMatchRequest{make_test_spec("m")}).progress.has_value());
    EXPECT_GT(registration_count, 1);
    EXPECT_EQ(count_events(NodeEventKind::kMatchStarted), 1);
  }

  int registration_count = 0;
};

TEST_F(StaleWriteTest, CreationSucceedsAfterALostAttempt) {
  expect_creation_despite({.drops_request = true});
}

TEST_F(StaleWriteTest, CreationSucceedsAfterAnUnconfirmedAttempt) {
  expect_creation_despite({.drops_response = true});
}

TEST_F(StaleWriteTest, CreationSucceedsAfterALateDuplicateOfAnAttempt) {
  expect_creation_despite({.request_delay = 6s});
}

// The parameter is the time in which the game loads.
class FailedCreationTest : public ClusterTest, public testing::WithParamInterface<Duration> {
 protected:
  Status create_match_in_full_store(std::uint64_t seed) {
    events.clear();
    start_cluster({.seed = seed, .cluster = {.node_count = 5}});
    for (int index = 0; index < cluster->get_node_count(); ++index) {
      cluster->get_node(index).set_conditions({.extra_load_cost = GetParam()});
    }
    cluster->run_for(2s);
    cluster->get_store().get_data().set_full(true);
    return get_error(CreateMatchRequest{make_test_spec("m")});
  }
};

TEST_P(FailedCreationTest, RestartOfOneNodeLeavesTheIdUsable) {
  for (int index = 0; index < 15; ++index) {
    ASSERT_EQ(create_match_in_full_store(1 + index / 5).get_code(), StatusCode::kUnavailable);
    cluster->run_for(10s + 25s * (index / 5));
    cluster->get_node(index % 5).kill();
    cluster->get_node(index % 5).restart();
    cluster->run_for(5s);
    cluster->get_store().get_data().set_full(false);
    cluster->run_for(12s);
    EXPECT_EQ(create_match("m").phase, MatchPhase::kRunning) << index;
  }
}

TEST_P(FailedCreationTest, ErrorNamesTheStoreInTime) {
  EXPECT_THAT(create_match_in_full_store(1), is_error(StatusCode::kUnavailable, "store"));
  const TimePoint start_time = cluster->get_time();
  EXPECT_THAT(get_error(CreateMatchRequest{make_test_spec("other")}),
              is_error(StatusCode::kUnavailable, "store"));
  EXPECT_LE(cluster->get_time() - start_time, 5s + 2 * GetParam());
}

INSTANTIATE_TEST_SUITE_P(LoadTimes, FailedCreationTest, testing::Values(0ms, 300ms, 1000ms));

// The store still answers lookups, so each creation gets as far as its registration.
TEST_F(StaleWriteTest, UnregisteredCreationsLeaveRoomForGeneratedIds) {
  for (const bool is_calibrated : {false, true}) {
    SCOPED_TRACE(is_calibrated);
    start_cluster({.cluster = {.node_count = 3}});
    for (int count = 0; is_calibrated && count < 3; ++count) {
      create_match("");
    }
    cluster->run_for(5s);
    std::set<Incarnation> registrations;
    cluster->get_store().set_observer([&](const StoreRequest& request) {
      if (const auto* const registration = std::get_if<StoreRegisterMatch>(&request)) {
        registrations.insert(registration->record.incarnation);
      }
    });
    cluster->get_store().get_data().set_full(true);
    const auto request_chosen_ids = [&](int first_index) {
      for (int index = first_index; index < first_index + 20; ++index) {
        cluster->submit_request(
            index % 3, CreateMatchRequest{make_test_spec(std::to_string(index))},
            [](const ControlResponse& response) { EXPECT_FALSE(response.status.is_ok()); });
        cluster->run_for(500ms);
      }
      cluster->run_for(5s);
    };
    request_chosen_ids(0);
    const std::size_t first_count = registrations.size();
    request_chosen_ids(20);
    EXPECT_EQ(registrations.size(), first_count);
    create_match("");

    cluster->get_store().set_observer({});
    cluster->get_store().get_data().set_full(false);
    create_match("m");
  }
}

TEST_F(StaleWriteTest, DelayedRequestsKeepAnAcknowledgement) {
  start_cluster();
  std::vector<StoreRequest> requests;
  cluster->get_store().set_observer(
      [&](const StoreRequest& request) { requests.push_back(request); });
  create_match("m");
  cluster->run_for(2s);
  call<AppliedTick>(EndMatchRequest{"m"});
  cluster->run_for(5s);
  cluster->get_store().set_observer(nullptr);
  call<std::monostate>(AcknowledgeResultRequest{"m"});
  for (const StoreRequest& request : requests) {
    EXPECT_TRUE(cluster->get_store().get_data().execute(request).is_ok());
  }

  const MatchSummary match = call<MatchStatus>(GetMatchRequest{"m"}).summary;
  EXPECT_EQ(match.phase, MatchPhase::kEnded);
  EXPECT_TRUE(match.is_result_acknowledged);
}

}  // namespace
}  // namespace tickwire::test
