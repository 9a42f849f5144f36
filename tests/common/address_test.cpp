#include "tickwire/address.h"

#include <gmock/gmock.h>

namespace tickwire {
namespace {

TEST(AddressTest, ParsesAndPrintsBothFamilies) {
  for (const char* text : {"127.0.0.1:7000", "[2001:db8::1]:65535"}) {
    EXPECT_EQ(to_string(*parse_address(text)), text);
  }
  EXPECT_EQ(*parse_address("127.0.0.1:1"), Address::from_ipv4(0x7f000001, 1));
  EXPECT_TRUE(parse_address("[::1]:1")->is_loopback());
  EXPECT_FALSE(parse_address("192.0.2.1:1")->is_loopback());
}

TEST(AddressTest, ErrorNamesTheMalformedText) {
  for (const char* text : {"127.0.0.1", "localhost:1", "::1:80", "127.0.0.1:65536", "[]:1x"}) {
    EXPECT_THAT(parse_address(text).get_status().get_message(), testing::HasSubstr(text));
  }
}

}  // namespace
}  // namespace tickwire
