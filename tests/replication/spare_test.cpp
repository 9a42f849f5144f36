// Learners that are lost while they load, or that need long for their seed.
#include "replication/messages.h"
#include "replication/replica_fixture.h"

namespace tickwire::test {
namespace {

using enum ReplicaEventKind;

// Returns a replica that the record does not list, or nullptr.
ReplicaCluster::Host* find_learner(ReplicaCluster& match) {
  const auto learner = std::ranges::find_if(
      match.hosts, [&](const auto& entry) { return !match.config.has_member(entry.first); });
  return learner == match.hosts.end() ? nullptr : learner->second.get();
}

// Calls `disturb` with the machine of each new learner, 20 ms into its load. Returns their number.
int disturb_learners(RunningMatch& match, Duration duration,
                     const std::function<void(int machine)>& disturb) {
  std::set<ReplicaId> learner_ids;
  match.run_until(
      [&] {
        for (const auto& [id, host] : match.hosts) {
          if (!match.config.has_member(id) && learner_ids.insert(id).second) {
            match.schedule(20ms, [disturb, machine = host->machine] { disturb(machine); });
          }
        }
        return false;
      },
      duration);
  return static_cast<int>(learner_ids.size());
}

TEST(LearnerTest, AcknowledgementFromBeforeAPauseOfThePrimaryListsNoLearner) {
  RunningMatch match({.standby_count = 1});
  ReplicaId learner_id = 0;
  match.message_hook = [&](const ReplicaCluster::Host& sender, const ReplicaEndpoint&,
                           Bytes& bytes) {
    replication::ReplicaMessage message;
    if (learner_id == 0 && !match.config.has_member(sender.endpoint.id) &&
        replication::decode_message(bytes, message) &&
        std::holds_alternative<replication::AckMessage>(message.body)) {
      learner_id = sender.endpoint.id;
      match.machines[match.get_primary_machine()].resume_time = match.now + 5s;
      match.schedule(1s, [&match, machine = sender.machine] { match.kill_machine(machine); });
    }
    return true;
  };
  match.kill_machine(match.get_standby_machine(0));
  EXPECT_FALSE(match.run_until([&] { return match.config.has_member(learner_id); }, 7s));
  EXPECT_NE(learner_id, 0U);
  EXPECT_TRUE(match.is_steady());
}

TEST(LearnerTest, StandbyIsReplacedAfterUnrelatedFailuresOfThreeLoadingLearners) {
  RunningMatch match({.machine_count = 10});
  match.options.game_load_time = 1s;
  match.kill_machine(match.get_standby_machine(0));
  int kill_count = 0;
  disturb_learners(match, 5s, [&](int machine) {
    if (kill_count < 3) {
      ++kill_count;
      match.kill_machine(machine);
    }
  });
  ASSERT_EQ(kill_count, 3);
  EXPECT_TRUE(match.is_steady());
}

TEST(LearnerTest, StandbyIsReplacedAfterItsLearnersWereCutOff) {
  RunningMatch match({.machine_count = 10});
  match.options.game_load_time = 1s;
  match.kill_machine(match.get_standby_machine(0));
  ASSERT_GE(disturb_learners(match, 5s, [&](int machine) { match.isolate_machine(machine, true); }),
            3);
  for (int machine = 0; machine < match.options.machine_count; ++machine) {
    match.isolate_machine(machine, false);
  }
  EXPECT_TRUE(match.wait_until_steady(3s));
}

class SlowSeedTest : public testing::Test {
 protected:
  // Starts the replacement of a standby. With the delay of the learner's link, a seed of 1 MiB
  // takes about 0.3 s.
  void start_replacement(std::size_t checkpoint_bytes) {
    match.options.checkpoint_padding_bytes = checkpoint_bytes;
    for (int machine = 0; machine < match.options.machine_count; ++machine) {
      match.machines[machine].extra_delay = match.has_member_on(machine) ? 0ms : 30ms;
    }
    match.kill_machine(match.get_standby_machine(0));
    ASSERT_TRUE(match.run_until([&] { return find_learner(match) != nullptr; }, 1s));
    learner_id = find_learner(match)->endpoint.id;
  }

  bool wait_for_listing(Duration timeout) {
    return match.run_until([&] { return match.config.has_member(learner_id); }, timeout);
  }

  RunningMatch match;
  ReplicaId learner_id = 0;
};

TEST_F(SlowSeedTest, LearnerIsListedAfterATransferOfSeveralSeconds) {
  start_replacement(std::size_t{6} << 20);
  EXPECT_FALSE(wait_for_listing(1500ms));
  EXPECT_TRUE(wait_for_listing(3s)) << match.describe_state();
}

TEST_F(SlowSeedTest, PrimaryKeepsLargeFramesForTheWholeTransfer) {
  match.options.large_frame_probability = 1;
  start_replacement(std::size_t{10} << 20);
  EXPECT_FALSE(wait_for_listing(3s));
  EXPECT_TRUE(wait_for_listing(3s)) << match.describe_state();
}

TEST_F(SlowSeedTest, LearnerSurvivesAStallOfItsWorker) {
  start_replacement(std::size_t{1} << 20);
  match.run_for(200ms);
  match.pause_machine(match.find_host(learner_id)->machine, 400ms);
  EXPECT_TRUE(wait_for_listing(2s)) << match.describe_state();
}

TEST(LearnerTest, LearnerThatDoesNotCatchUpIsDismissed) {
  RunningMatch match;
  match.set_draining(match.get_standby_machine(0), true);
  ASSERT_TRUE(match.run_until([&] { return find_learner(match) != nullptr; }, 1s));
  find_learner(match)->is_simulating = false;
  const ReplicaId learner_id = find_learner(match)->endpoint.id;
  ASSERT_TRUE(match.run_until(
      [&] { return match.find_host(learner_id) == nullptr || match.config.has_member(learner_id); },
      4s));
  EXPECT_FALSE(match.config.has_member(learner_id));
  EXPECT_TRUE(match.wait_until_steady(2s));
}

TEST(LearnerTest, CreationWaitsForASeedThatTakesSeveralSeconds) {
  ReplicaCluster match({.link_delay = 20ms, .checkpoint_padding_bytes = std::size_t{10} << 20});
  match.create_match();
  EXPECT_FALSE(match.run_until([&] { return match.is_steady(); }, 3500ms));
  EXPECT_TRUE(match.run_until([&] { return match.is_steady(); }, 3s)) << match.describe_state();
}

TEST(LearnerTest, CreationKeepsALearnerWhoseWorkerStallsDuringTheSeed) {
  ReplicaCluster match({.standby_count = 1, .checkpoint_padding_bytes = std::size_t{4} << 20});
  match.create_match();
  match.run_for(50ms);
  ASSERT_EQ(match.hosts.size(), 2U);
  for (int machine = 1; machine < match.options.machine_count; ++machine) {
    match.machines[machine].resume_time = match.now + 400ms;
  }
  EXPECT_TRUE(match.run_until([&] { return match.is_steady(); }, 1s)) << match.describe_state();
  EXPECT_TRUE(match.discard_reasons.empty());
}

}  // namespace
}  // namespace tickwire::test
