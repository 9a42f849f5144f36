// A report restores the acknowledgement of an incomplete result only for the version that was read.
#include "store/conformance_fixture.h"

namespace tickwire::test {
namespace {

class RestoredAcknowledgementTest : public StoreConformanceTest {
 protected:
  // Returns whether the result is acknowledged afterwards.
  bool report_acknowledgement(const ResultCopy& acknowledged_copy) {
    const ResultHash hash =
        merge_copies(aborted, {&acknowledged_copy, 1}).compute_hash(aborted.incarnation);
    return report_match({.match_id = "m",
                         .revision = 2,
                         .record = aborted,
                         .copies = {short_copy},
                         .acknowledged_hashes = {hash}})
        .is_acknowledged;
  }

  const ResultCopy short_copy = make_copy(1, 1, 4, 4);
  const ResultCopy long_copy = make_copy(2, 1, 8, 8);
};

INSTANTIATE_TEST_SUITE_P(All, RestoredAcknowledgementTest, testing::Values("Memory", "Postgres"),
                         [](const auto& test) { return test.param; });

TEST_P(RestoredAcknowledgementTest, CoversNoOtherVersion) {
  upload_copy(aborted, short_copy);
  EXPECT_FALSE(report_acknowledgement(long_copy));
  EXPECT_TRUE(report_acknowledgement(short_copy));
  upload_copy(aborted, long_copy);
  EXPECT_FALSE(report_acknowledgement(short_copy));
  EXPECT_TRUE(report_acknowledgement(long_copy));
}

TEST_P(RestoredAcknowledgementTest, IsIgnoredIfAnotherVersionWasReadLast) {
  upload_copy(aborted, short_copy);
  call(StoreRecordRead{"m", aborted.incarnation, get_match().result_revision});
  upload_copy(aborted, long_copy);
  EXPECT_FALSE(report_acknowledgement(long_copy));
}

}  // namespace
}  // namespace tickwire::test
