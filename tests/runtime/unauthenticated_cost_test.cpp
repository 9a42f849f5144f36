// Bounds the work that a request without a credential causes on the API's only thread.
#include <gmock/gmock.h>

#include "runtime/http/api_codec.h"
#include "runtime/process/node_metrics.h"

namespace tickwire {
namespace {

TEST(UnauthenticatedCostTest, MatchPathComparesWholeSegments) {
  EXPECT_EQ(match_path("/m/{match_id}/end", "/m/a/end"), "a");
  EXPECT_EQ(match_path("/m/{match_id}", "/m/"), "");
  EXPECT_EQ(match_path("/m", "/m"), "");
  for (const char* const path :
       {"", "/m", "/m/a", "/m/a/", "/m/a/b/end", "/m/a/end/", "/mm/a/end"}) {
    EXPECT_EQ(match_path("/m/{match_id}/end", path), std::nullopt) << path;
  }
}

TEST(UnauthenticatedCostTest, FloodOfMetricsRequestsGetsRepeatedText) {
  NodeMetrics metrics("game", "build");
  std::string previous_text;
  bool is_repeated = false;
  for (int index = 0; index < 2000 && !is_repeated; ++index) {
    metrics.record_api_request("GET /metrics", 200, 1ms);
    const std::string text = metrics.format_text();
    is_repeated = text == std::exchange(previous_text, text);
  }
  EXPECT_TRUE(is_repeated);
  EXPECT_THAT(previous_text, testing::HasSubstr("process_open_fds"));
}

}  // namespace
}  // namespace tickwire
