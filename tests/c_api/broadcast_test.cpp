#include <gmock/gmock.h>

#include "support/broadcast_segments.h"
#include "tickwire/tickwire.h"

namespace tickwire::test {
namespace {

TEST(CApiBroadcastTest, IsReadWithTheFunctionsOfADemoFromItsFirstSegmentOn) {
  const std::vector<Bytes> segments = make_random_segments(2);
  tw_client* client = nullptr;
  ASSERT_EQ(tw_broadcast_open(nullptr, &client, nullptr), TW_OK);
  tw_demo_info info{};
  tw_event event{};
  uint64_t tick = 0;
  int32_t state = -1;
  EXPECT_EQ(tw_demo_get_info(client, &info), TW_FAILED_PRECONDITION);
  EXPECT_EQ(tw_world_get_tick(client, TW_WORLD_VIEW, &tick), TW_FAILED_PRECONDITION);
  EXPECT_EQ(tw_client_send(client), TW_FAILED_PRECONDITION);
  EXPECT_EQ(tw_client_poll_event(client, &event), TW_NOT_FOUND);

  const Bytes empty;
  for (const auto& [expected_name, status_code, body, expected_status] :
       {std::tuple("latest", 403, empty, TW_UNAUTHENTICATED),
        std::tuple("latest", 200, segments[0], TW_OK), std::tuple("1", 200, segments[1], TW_OK),
        std::tuple("2", 204, empty, TW_OK)}) {
    const char* name = nullptr;
    ASSERT_EQ(tw_broadcast_poll_request(client, &name), TW_OK);
    EXPECT_STREQ(name, expected_name);
    EXPECT_EQ(tw_broadcast_poll_request(client, &name), TW_NOT_FOUND);
    EXPECT_EQ(tw_broadcast_handle_response(client, status_code, body.data(), body.size()),
              expected_status);
    ASSERT_EQ(tw_broadcast_advance(client, 500, &state, nullptr), TW_OK);
  }
  EXPECT_EQ(state, TW_BROADCAST_PLAYING);
  float fraction = 0;
  ASSERT_EQ(tw_broadcast_advance(client, 1525, &state, &fraction), TW_OK);
  ASSERT_EQ(tw_world_get_tick(client, TW_WORLD_FRAME_FROM, &tick), TW_OK);
  EXPECT_EQ(tick, 41);
  EXPECT_NEAR(fraction, 0.5, 1e-3);
  EXPECT_EQ(tw_client_poll_event(client, &event), TW_OK);
  ASSERT_EQ(tw_broadcast_advance(client, 2000, &state, nullptr), TW_OK);
  EXPECT_EQ(state, TW_BROADCAST_ENDED);
  tw_client_destroy(client);
}

}  // namespace
}  // namespace tickwire::test
