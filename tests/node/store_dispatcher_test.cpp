#include "node/services/store_dispatcher.h"

#include <gmock/gmock.h>

#include "journal/archive_store.h"

namespace tickwire::test {
namespace {

class MockServiceIo : public ServiceIo {
 public:
  MOCK_METHOD(DatagramSink&, get_peer_sink, (), (override));
  MOCK_METHOD(EntropySource&, get_entropy, (), (override));
  MOCK_METHOD(WallTime, get_wall_time, (), (override));
  MOCK_METHOD(TimePoint, read_clock, (), (override));
  MOCK_METHOD(void, submit_store_request, (std::uint64_t, StoreRequest, Duration), (override));
  MOCK_METHOD(void, submit_archive_task, (std::uint64_t, ArchiveTask), (override));
  void send_local_message(std::size_t /*destination_index*/, LocalMessage /*message*/) override {}
  MOCK_METHOD(void, report_event, (const NodeEvent&), (override));
};

class StoreDispatcherTest : public testing::Test {
 protected:
  // Returns the request's id.
  std::uint64_t submit_request(std::optional<Duration> timeout = std::nullopt) {
    std::uint64_t request_id = 0;
    EXPECT_CALL(io,
                submit_store_request(testing::_, testing::_, timeout.value_or(kMaxStoreQueueTime)))
        .WillOnce(testing::SaveArg<0>(&request_id));
    dispatcher.submit(
        StoreGetState(),
        [this](const Result<StoreState>& state) { codes.push_back(state.get_status().get_code()); },
        timeout);
    return request_id;
  }

  MockServiceIo io;
  Scheduler scheduler{TimePoint()};
  StoreDispatcher dispatcher{io, scheduler};
  std::vector<StatusCode> codes;
};

TEST_F(StoreDispatcherTest, EachResponseReachesItsCallbackOnce) {
  const std::uint64_t first_id = submit_request();
  dispatcher.handle_response(submit_request(), Status(StatusCode::kDataLoss, "malformed"));
  dispatcher.handle_response(first_id, StoreResponse(StoreState()));
  while (scheduler.get_next_deadline() != kNever) {
    scheduler.run_next_timer();
  }
  EXPECT_THAT(codes, testing::ElementsAre(StatusCode::kDataLoss, StatusCode::kOk));
}

TEST_F(StoreDispatcherTest, UrgentRequestsShareOneRateOfRepeats) {
  constexpr int kRequestCount = 100;
  EXPECT_CALL(io, submit_store_request).Times(kRequestCount);
  // A repeat never waits in the queue.
  EXPECT_CALL(io, submit_store_request(testing::_, testing::_, Duration())).Times(9);
  for (int count = 0; count < kRequestCount; ++count) {
    dispatcher.submit</*kIsUrgent=*/true>(StoreGetState(), [](const auto& /*state*/) {});
  }
  while (scheduler.get_next_deadline() != kNever) {
    scheduler.set_now(scheduler.get_next_deadline());
    scheduler.run_next_timer();
  }
}

TEST_F(StoreDispatcherTest, RequestIsNeitherRepeatedNorAbandoned) {
  const std::uint64_t request_id = submit_request();
  EXPECT_EQ(scheduler.get_next_deadline(), kNever);
  scheduler.set_now(TimePoint(1min));
  dispatcher.handle_response(request_id, StoreResponse(StoreState()));
  EXPECT_THAT(codes, testing::ElementsAre(StatusCode::kOk));
}

TEST_F(StoreDispatcherTest, ResponseAfterTheCallersTimeoutIsIgnored) {
  const std::uint64_t request_id = submit_request(200ms);
  ASSERT_EQ(scheduler.get_next_deadline(), TimePoint(200ms));
  scheduler.run_next_timer();
  dispatcher.handle_response(request_id, StoreResponse(StoreState()));
  EXPECT_THAT(codes, testing::ElementsAre(StatusCode::kUnavailable));
}

}  // namespace
}  // namespace tickwire::test
