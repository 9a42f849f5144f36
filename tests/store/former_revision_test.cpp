// Results whose result_revision is the counter that commit 746c1906 stored.
#include <gmock/gmock.h>

#include "store/sql_store.h"
#include "store/sqlite_connection.h"
#include "store/store_fixture.h"

namespace tickwire::test {
namespace {

class FormerRevisionTest : public StoreTest {
 protected:
  void SetUp() override { ASSERT_TRUE(create_store_schema(*connection_, identity_, 1).is_ok()); }

  Result<StoreResponse> execute(const StoreRequest& request) override {
    return execute_sql_request(*connection_, identity_, request);
  }

  void store_with_revision_1(const MatchConfig& record, const ResultCopy& copy) {
    upload_copy(record, copy);
    ASSERT_TRUE(
        connection_->enqueue("UPDATE tickwire_matches SET result_revision = 1", {}).is_ok());
    ASSERT_TRUE(connection_->flush().is_ok());
  }

 private:
  std::unique_ptr<SqliteConnection> connection_ =
      *SqliteConnection::open(":memory:", read_wall_clock);
  StoreIdentity identity_{"tickwire"};
};

TEST_F(FormerRevisionTest, HigherSavedTickHasAnotherRevision) {
  MatchConfig record = aborted;
  record.complete_position = {1, 3};
  store_with_revision_1(record, make_copy(1, 1, 3, 1));
  ASSERT_EQ(get_result().saved_tick, 3);
  const std::uint64_t revision = get_match().result_revision;
  EXPECT_GT(revision, 1);
  EXPECT_EQ(call(StoreReadCompletions()).entries.at(0).match.result_revision, revision);
  EXPECT_EQ(get_code(StoreAcknowledge{"m", {}, 1}), StatusCode::kFailedPrecondition);
  EXPECT_EQ(get_code(StoreAcknowledge{"m", {}, revision}), StatusCode::kOk);
}

TEST_F(FormerRevisionTest, LaterUploadDoesNotLowerTheRevision) {
  store_with_revision_1(aborted, make_copy(1, 1, 3, 1));
  const std::uint64_t revision = get_match().result_revision;
  upload_copy(aborted, make_copy(2, 1, 3, 3));
  EXPECT_GE(get_match().result_revision, revision);
}

TEST_F(FormerRevisionTest, UnchangedResultKeepsItsRevision) {
  store_with_revision_1(aborted, make_copy(1, 1, 3, 3));
  EXPECT_EQ(get_match().result_revision, 1);
}

}  // namespace
}  // namespace tickwire::test
