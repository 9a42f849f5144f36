// Runs a test on the simulator's store, on a SQLite file and on PostgreSQL.
#pragma once

#include "local_cluster/local_postgres.h"
#include "runtime/sql/store_client.h"
#include "store/memory_store.h"
#include "store/store_fixture.h"

namespace tickwire::test {

class StoreConformanceTest : public StoreTest, public testing::WithParamInterface<std::string> {
 protected:
  void SetUp() override {
    if (GetParam() == "Memory") {
      memory_store_ = std::make_unique<MemoryStore>([this] { return time_ += 1us; });
    } else if (GetParam() == "Sqlite") {
      client_ = std::make_unique<StoreClient>(
          StoreOptions{"sqlite:" + (get_path() / "new/store.sqlite").string()});
    } else {
      postgres_ = *LocalPostgres::start({.directory = get_path()});
      const StoreOptions options{.url = postgres_->get_url(),
                                 .requires_synchronous_standby = false};
      ASSERT_EQ(initialize_store(options).get_message(), "");
      client_ = std::make_unique<StoreClient>(options);
    }
  }

  Result<StoreResponse> execute(const StoreRequest& request) override {
    return client_ ? client_->execute(request) : memory_store_->execute(request);
  }

  void advance_time(Duration duration) {
    time_ += duration;
    if (client_) {
      std::this_thread::sleep_for(duration);
    }
  }

  static auto has_id(const std::string& match_id) {
    return testing::Field(&StoredMatch::match_id, match_id);
  }
  static auto has_state(const std::string& node, RegistrationState state) {
    return testing::AllOf(testing::Field(&StoredNode::node, node),
                          testing::Field(&StoredNode::state, state));
  }

 private:
  WallTime time_ = read_wall_clock();
  std::unique_ptr<MemoryStore> memory_store_;
  std::unique_ptr<LocalPostgres> postgres_;
  std::unique_ptr<StoreClient> client_;
};

}  // namespace tickwire::test
