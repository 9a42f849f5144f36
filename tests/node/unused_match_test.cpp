// A match with a generated id that gets no client and no command.
#include "match/match_id.h"
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

class UnusedMatchTest : public ClusterTest {
 protected:
  UnusedMatchTest() {
    start_cluster();
    MatchSpec spec = make_test_spec("");
    spec.tick_rate = kMinTickRate;
    match_id = call<MatchStatus>(CreateMatchRequest{spec}).summary.match_id;
  }

  MatchPhase get_phase() { return call<MatchStatus>(GetMatchRequest{match_id}).summary.phase; }

  std::string match_id;
};

TEST_F(UnusedMatchTest, EndsAndKeepsItsEvents) {
  cluster->run_for(kUnusedMatchTimeout + 2s);
  EXPECT_EQ(get_phase(), MatchPhase::kEnded);
  EXPECT_FALSE(call<EventPage>(ReadEventsRequest{match_id}).events.empty());
  EXPECT_EQ(call<CompletionPage>(ReadCompletionsRequest{}).completions.size(), 1U);
}

TEST_F(UnusedMatchTest, RunsUntilItsLastReservationExpires) {
  call<RosterTokens>(ReserveSeatsRequest{match_id, {{"alice"}}, kUnusedMatchTimeout + 20s});
  cluster->run_for(kUnusedMatchTimeout + 10s);
  EXPECT_EQ(get_phase(), MatchPhase::kRunning);
  cluster->run_for(1min);
  EXPECT_EQ(get_phase(), MatchPhase::kEnded);
}

}  // namespace
}  // namespace tickwire::test
