#include "runtime/http/response_encoder.h"

#include <gmock/gmock.h>

namespace tickwire {
namespace {

TEST(ResponseEncoderTest, SmallResponsesPassLargePagesAndAnOverduePageIsRefused) {
  ResponseEncoder encoder;
  std::vector<std::string> log;
  const auto make_responder = [&](const std::string& name) {
    return [&log, name](const HttpResponse& response) {
      log.push_back(name + " " + std::to_string(response.status_code));
    };
  };
  const ControlResponse page{.body = EventPage{.events = std::vector<SavedEvent>(kMaxPageSize)}};
  const auto add_late_response = [&](const HttpResponse& /*response*/) {
    encoder.add_response({{}, make_responder("late"), TimePoint(), nullptr});
  };
  encoder.add_response({page, add_late_response, kNever, nullptr});
  encoder.add_response({page, make_responder("page"), kNever, nullptr});
  encoder.add_response({page, make_responder("overdue"), TimePoint(), nullptr});
  encoder.add_response({{}, make_responder("small"), kNever, nullptr});
  encoder.encode_responses();
  EXPECT_THAT(log, testing::ElementsAre("small 200", "late 200", "page 200", "overdue 503"));
}

}  // namespace
}  // namespace tickwire
