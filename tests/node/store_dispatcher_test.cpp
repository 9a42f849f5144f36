#include "node/services/store_dispatcher.h"

#include <gmock/gmock.h>

#include <set>

#include "support/session_replica.h"

namespace tickwire::test {
namespace {

using enum StorePriority;
using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr TimePoint kStartTime{1h};

class StoreDispatcherTest : public testing::Test, public SessionIo {
 protected:
  StoreDispatcherTest() : SessionIo(1) {}

  struct SentAttempt {
    std::uint64_t id = 0;
    StoreAttempt attempt;
    TimePoint send_time;
  };

  void submit_store_attempt(std::uint64_t id, StoreAttempt attempt) override {
    scheduler.run_after(attempt.timeout, [this, id] { dispatcher.handle_response(id, {}); });
    if (const std::optional<Duration> latency = latencies.at(attempt.member_index)) {
      scheduler.run_after(*latency, [this, id] { dispatcher.handle_response(id, {is_answering}); });
    }
    sent.push_back({id, std::move(attempt), scheduler.get_now()});
  }

  void submit(StorePriority priority) {
    dispatcher.submit({.key = "k", .priority = priority},
                      [this](const StoreResponse& response, TimePoint) {
                        outcomes.push_back(response.is_answered);
                      });
  }

  void run_for(Duration duration) {
    const TimePoint end_time = scheduler.get_now() + duration;
    while (scheduler.get_next_deadline() <= end_time) {
      scheduler.set_now(scheduler.get_next_deadline());
      scheduler.run_next_timer();
    }
    scheduler.set_now(end_time);
  }

  // Repeats a request as soon as it fails, and returns the time until it is answered.
  Duration request_until_answered(StorePriority priority, Duration timeout) {
    const TimePoint start_time = scheduler.get_now();
    do {
      outcomes.clear();
      submit(priority);
      while (outcomes.empty()) {
        run_for(1ms);
      }
    } while (!outcomes.back() && scheduler.get_now() < start_time + timeout);
    return scheduler.get_now() - start_time;
  }

  Scheduler scheduler{kStartTime};
  StoreDispatcher dispatcher{*this, scheduler, {.member_count = 3}};
  std::array<std::optional<Duration>, 3> latencies;  // By member. Absent: the member is silent.
  bool is_answering = true;                          // False: the responses are errors.
  std::vector<SentAttempt> sent;
  std::vector<bool> outcomes;
};

TEST_F(StoreDispatcherTest, FailoverPassesASilentMemberAndLaterRequestsAvoidIt) {
  latencies.fill(5ms);
  request_until_answered(kFailover, 1s);
  latencies.at(sent.back().attempt.member_index).reset();
  EXPECT_LE(request_until_answered(kFailover, 1s), 30ms);
  EXPECT_EQ(request_until_answered(kBackground, 1s), 5ms);
}

TEST_F(StoreDispatcherTest, BurstOfFailoversPassesASilentMemberAfterOneMoreRoundTrip) {
  latencies.fill(5ms);
  request_until_answered(kFailover, 1s);
  latencies.at(sent.back().attempt.member_index).reset();
  outcomes.clear();
  for (int index = 0; index < 10; ++index) {
    submit(kFailover);
  }
  run_for(35ms);
  EXPECT_EQ(outcomes, std::vector<bool>(10, true));
}

// A single request is repeated at most three times in 700 ms too.
TEST_F(StoreDispatcherTest, BurstOfFailoversSharesItsRepeatsWhileTheStoreHasAQueue) {
  latencies.fill(700ms);
  for (int index = 0; index < 30; ++index) {
    submit(kFailover);
  }
  run_for(700ms);
  EXPECT_EQ(outcomes, std::vector<bool>(30, true));
  EXPECT_LE(sent.size(), 30U + 6);
}

TEST_F(StoreDispatcherTest, RepeatIsPostponedByALatencyMeasuredAfterTheFirstAttempt) {
  latencies.fill(5ms);
  request_until_answered(kMembership, 1s);
  sent.clear();
  latencies.fill(440ms);
  submit(kMembership);
  latencies.fill(650ms);
  submit(kMembership);
  run_for(1s);
  EXPECT_THAT(sent, SizeIs(2));
}

TEST_F(StoreDispatcherTest, SlowAnswerIsAcceptedAndStopsFurtherRepeats) {
  latencies.fill(700ms);
  EXPECT_EQ(request_until_answered(kFailover, 1s), 700ms);
  sent.clear();
  EXPECT_EQ(request_until_answered(kFailover, 1s), 700ms);
  EXPECT_THAT(sent, SizeIs(1));
}

TEST_F(StoreDispatcherTest, TimeoutGrowsUntilAVerySlowStoreCanAnswer) {
  latencies.fill(5s);
  request_until_answered(kMaintenance, 20s);
  EXPECT_THAT(outcomes, ElementsAre(true));
}

TEST_F(StoreDispatcherTest, ErrorMovesToTheNextMemberAndFailsAfterAllOfThem) {
  latencies.fill(1ms);
  is_answering = false;
  submit(kInteractive);
  run_for(6ms);
  std::set<std::size_t> members;
  for (const SentAttempt& entry : sent) {
    members.insert(entry.attempt.member_index);
  }
  EXPECT_THAT(members, SizeIs(3));
  run_for(30ms);
  EXPECT_THAT(outcomes, ElementsAre(false));
  EXPECT_THAT(sent, SizeIs(3));
}

TEST_F(StoreDispatcherTest, AfterAnElectionOnlyAFailoverIsRepeatedAtOnce) {
  submit(kMembership);
  submit(kFailover);
  run_for(400ms);
  sent.resize(2);
  dispatcher.handle_response(sent[0].id, {});
  dispatcher.handle_response(sent[1].id, {});
  run_for(150ms);
  ASSERT_THAT(sent, SizeIs(3));
  EXPECT_EQ(sent.back().attempt.request.priority, kFailover);
}

TEST_F(StoreDispatcherTest, BackendRequestIsRepeatedSoonAfterAnElection) {
  submit(kInteractive);
  run_for(290ms);
  dispatcher.handle_response(sent.at(0).id, {});
  latencies.fill(1ms);
  run_for(102ms);
  EXPECT_THAT(outcomes, ElementsAre(true));
}

TEST_F(StoreDispatcherTest, EndOfAnElectionRepeatsTheWriteOfAFailover) {
  bool is_answered = false;
  dispatcher.submit(
      {.kind = StoreRequest::Kind::kCompareAndSwap, .priority = kFailover},
      [&](const StoreResponse& response, TimePoint) { is_answered = response.is_answered; });
  run_for(650ms);
  latencies.fill(1ms);
  for (const SentAttempt& entry : std::vector(sent)) {
    if (entry.attempt.request.kind == StoreRequest::Kind::kGet) {
      dispatcher.handle_response(entry.id, {});
    }
  }
  run_for(2ms);
  EXPECT_TRUE(is_answered);
}

TEST_F(StoreDispatcherTest, HandoverIsSentFourTimesWithinTwoTicksAtTheLowestRate) {
  dispatcher.submit({.priority = kFailover, .is_handover = true},
                    [](const StoreResponse&, TimePoint) {});
  run_for(100ms);
  EXPECT_THAT(sent, SizeIs(4));
}

TEST_F(StoreDispatcherTest, LongOutageIsPolledAFewTimesPerSecond) {
  request_until_answered(kFailover, 60s);
  EXPECT_THAT(sent.size(), testing::AllOf(testing::Gt(60U), testing::Lt(5 * 60U)));
  sent.clear();
  latencies.fill(1ms);
  is_answering = false;
  request_until_answered(kFailover, 60s);
  EXPECT_THAT(sent.size(), testing::AllOf(testing::Gt(3 * 60U), testing::Lt(3 * 5 * 60U)));
}

TEST_F(StoreDispatcherTest, BacklogOfEndsIsLimitedAndDoesNotDelayAFailover) {
  latencies.fill(5ms);
  for (int index = 0; index < 100; ++index) {
    submit(kMaintenance);
  }
  EXPECT_THAT(sent, SizeIs(1));
  run_for(5ms);
  EXPECT_THAT(sent, SizeIs(1 + 4));
  submit(kFailover);
  EXPECT_EQ(sent.back().attempt.request.priority, kFailover);
  run_for(1s);
  EXPECT_EQ(outcomes, std::vector<bool>(101, true));
  EXPECT_THAT(sent, SizeIs(101));
}

TEST_F(StoreDispatcherTest, QueueingDelayDefersOnlyTheRequestsThatCanWait) {
  latencies.fill(5ms);
  request_until_answered(kInteractive, 1s);
  latencies.fill(250ms);
  request_until_answered(kInteractive, 1s);
  sent.clear();
  submit(kMaintenance);
  submit(kBackground);
  EXPECT_THAT(sent, IsEmpty());
  submit(kFailover);
  submit(kMembership);
  EXPECT_THAT(sent, SizeIs(2));
  run_for(3s);
  EXPECT_THAT(sent, SizeIs(4));
}

TEST_F(StoreDispatcherTest, BackendRequestIsPausedOnlyIfTheStoreStaysSlow) {
  latencies.fill(5ms);
  request_until_answered(kInteractive, 1s);
  latencies.fill(900ms);
  request_until_answered(kInteractive, 1s);
  EXPECT_EQ(request_until_answered(kInteractive, 1s), 900ms);
  EXPECT_GT(request_until_answered(kInteractive, 5s), 900ms);
}

TEST_F(StoreDispatcherTest, RequestsThatWaitDuringAnOutageFailWithoutBeingSent) {
  for (int index = 0; index < 1000; ++index) {
    submit(kInteractive);
  }
  run_for(4s);
  EXPECT_EQ(outcomes, std::vector<bool>(1000, false));
  EXPECT_LT(sent.size(), 100U);
}

}  // namespace
}  // namespace tickwire::test
