#include "node/control/worker_record.h"

#include <gtest/gtest.h>

#include "replication/match_config.h"

namespace tickwire {
namespace {

using namespace std::string_view_literals;

WorkerEndpoint make_endpoint() {
  return {
      0x1234, *parse_address("192.0.2.10:7500"), *parse_address("203.0.113.10:7000"), "n1", "m1",
      "z1"};
}

TEST(WorkerRecordTest, ReadsTheRecordThatVersion1Wrote) {
  const WorkerRecord record = *parse_worker_record(
      "\x01\xb4\x24\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xc0\x00\x02\x0a\xcc\x3a\x00\x00"
      "\x00\x00\x00\x00\x00\x00\x00\x00\xff\xff\xcb\x00\x71\x0a\xd8\x36\x02\x6e\x31\x02\x6d\x31\x02"
      "\x7a\x31\x02\x62\x31"sv);
  EXPECT_EQ(record.endpoint, make_endpoint());
  EXPECT_EQ(record.build, "b1");
}

TEST(WorkerRecordTest, WorkerAndMatchRecordsKeepTheAlternateAddress) {
  WorkerEndpoint endpoint = make_endpoint();
  for (const std::optional<Address> address :
       {std::optional<Address>(), std::optional(*parse_address("[2001:db8::10]:7000"))}) {
    endpoint.alternate_client_address = address;
    EXPECT_EQ(parse_worker_record(format_worker_record({endpoint}))->endpoint, endpoint);
    MatchConfig config;
    config.term = 1;
    config.primary = {1, endpoint};
    EXPECT_EQ(parse_match_config(format_match_config(config))->primary.worker, endpoint);
  }
}

TEST(WorkerRecordTest, RefusesALaterVersion) {
  std::string text = format_worker_record({make_endpoint()});
  ++text.front();
  EXPECT_FALSE(parse_worker_record(text).is_ok());
}

}  // namespace
}  // namespace tickwire
