#include "node/services/commit_pacer.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

constexpr TimePoint kStartTime{1h};

// Returns the number of commits in a second with a request in each millisecond.
int count_commits(CommitPacer& pacer) {
  int commit_count = 0;
  for (TimePoint now = kStartTime; now < kStartTime + 1s; now += 1ms) {
    pacer.add_record(1000, /*is_urgent=*/true);
    commit_count += pacer.poll_commit(now) ? 1 : 0;
  }
  return commit_count;
}

TEST(CommitPacerTest, RareRequestStartsOneCommitAtOnce) {
  CommitPacer pacer;
  EXPECT_FALSE(pacer.poll_commit(kStartTime));
  pacer.add_record(1000, /*is_urgent=*/true);
  EXPECT_TRUE(pacer.poll_commit(kStartTime));
  EXPECT_EQ(pacer.get_next_deadline(), kNever);
}

TEST(CommitPacerTest, RecordsThatAreNotUrgentStartACommitOnlyAsALargeBacklog) {
  CommitPacer pacer;
  for (int index = 1; index <= 12; ++index) {
    pacer.add_record(64 << 10, /*is_urgent=*/false);
    EXPECT_EQ(pacer.poll_commit(kStartTime + index * 17ms), index % 4 == 0) << index;
  }
}

TEST(CommitPacerTest, FrequentRequestsShareCommits) {
  CommitPacer pacer;
  EXPECT_NEAR(count_commits(pacer), 250, 4);
}

TEST(CommitPacerTest, HighlyLoadedWorkerStillCommitsWithinATick) {
  CommitPacer pacer;
  pacer.set_highly_loaded(true);
  EXPECT_LT(count_commits(pacer), 90);
  pacer.add_record(1000, /*is_urgent=*/true);
  EXPECT_LE(pacer.get_next_deadline(), kStartTime + 1s + get_tick_offset(1, 60));
}

}  // namespace
}  // namespace tickwire
