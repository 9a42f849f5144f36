// Requests with one match id and different spec hashes, which overlap during a level load.
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

using testing::ElementsAre;

constexpr Duration kLoadTime = 8s;

class ConcurrentCreationTest : public ClusterTest {
 protected:
  ConcurrentCreationTest() {
    game.create_match = [this, create_setup =
                                   game.create_match](const MatchInfo& info) -> Result<MatchSetup> {
      ++load_count;
      if (info.player_capacity == kInvalidCapacity) {
        return Status(StatusCode::kInvalidArgument, "no level has this player_capacity");
      }
      return create_setup(info);
    };
    start_cluster({.cluster = {.node_count = 3}});
    create_match("calibration");
    cluster->run_for(2s);
    call<AppliedTick>(EndMatchRequest{"calibration"});
    for (int index = 0; index < 3; ++index) {
      cluster->get_node(index).set_conditions({.extra_load_cost = kLoadTime});
    }
    load_count = 0;
  }

  // Submits `specs` at even intervals during the first load. A request that has no response after
  // `timeout` has no code.
  std::vector<std::optional<StatusCode>> create_matches(const std::vector<MatchSpec>& specs,
                                                        Duration timeout) {
    codes.resize(specs.size());
    for (std::size_t index = 0; index < specs.size(); ++index) {
      cluster->submit_request(0, CreateMatchRequest{specs[index]},
                              [this, index](const ControlResponse& response) {
                                codes[index] = response.status.get_code();
                              });
      cluster->run_for(kLoadTime / std::ssize(specs));
    }
    cluster->run_for(timeout - kLoadTime);
    return codes;
  }

  static MatchSpec make_spec(std::size_t player_capacity) {
    MatchSpec spec = make_test_spec("m");
    spec.player_capacity = player_capacity;
    return spec;
  }

  static constexpr std::size_t kInvalidCapacity = 13;

  std::vector<std::optional<StatusCode>> codes;
  int load_count = 0;
};

TEST_F(ConcurrentCreationTest, RepeatThatStatesADefaultWaitsForTheSameLoad) {
  cluster->get_node(2).kill();
  const ParameterSpec& parameter = game.parameters.front();
  MatchSpec omitting = make_test_spec("m");
  omitting.parameters.erase(parameter.name);
  MatchSpec stating = omitting;
  stating.parameters[parameter.name] = parameter.default_value;
  EXPECT_THAT(create_matches({omitting, stating}, 2 * kLoadTime + 3s),
              ElementsAre(StatusCode::kOk, StatusCode::kOk));
  EXPECT_EQ(load_count, 2);
}

TEST_F(ConcurrentCreationTest, ConflictingRequestsWaitForTheFirstAndAreRefused) {
  EXPECT_THAT(create_matches({make_spec(2), make_spec(3), make_spec(4)}, 2 * kLoadTime + 3s),
              ElementsAre(StatusCode::kOk, StatusCode::kAlreadyExists, StatusCode::kAlreadyExists));
  EXPECT_EQ(load_count, 3);
}

TEST_F(ConcurrentCreationTest, RequestDoesNotFailWithTheErrorOfOtherSettings) {
  EXPECT_THAT(create_matches({make_spec(kInvalidCapacity), make_spec(2)}, 6 * kLoadTime),
              ElementsAre(testing::AnyOf(StatusCode::kInvalidArgument, StatusCode::kAlreadyExists),
                          StatusCode::kOk));
}

}  // namespace
}  // namespace tickwire::test
