#include "client/udp/nat64_prefix.h"

#include <gtest/gtest.h>

namespace tickwire {
namespace {

Address parse_ipv6(const std::string& text) { return *parse_address("[" + text + "]:7000"); }

// The addresses of 192.0.2.33 are those of RFC 6052, section 2.4.
TEST(Nat64PrefixTest, DiscoversEachPrefixLengthAndTranslatesBothWays) {
  const Address ipv4 = *parse_address("192.0.2.33:7000");
  for (const auto& [answer, expected] : std::initializer_list<std::pair<const char*, const char*>>{
           {"2001:db8:c000:aa::", "2001:db8:c000:221::"},
           {"2001:db8:1c0:0:aa::", "2001:db8:1c0:2:21::"},
           {"2001:db8:122:c000:0:ab00::", "2001:db8:122:c000:2:2100::"},
           {"2001:db8:122:3c0:0:aa::", "2001:db8:122:3c0:0:221::"},
           {"2001:db8:122:344:c0:0:aa00:0", "2001:db8:122:344:c0:2:2100:0"},
           {"2001:db8:122:344::c000:ab", "2001:db8:122:344::c000:221"}}) {
    const std::optional<Nat64Prefix> prefix = Nat64Prefix::from_discovery(parse_ipv6(answer));
    ASSERT_TRUE(prefix) << answer;
    EXPECT_EQ(prefix->embed_ipv4(ipv4), parse_ipv6(expected));
    EXPECT_EQ(prefix->extract_ipv4(parse_ipv6(expected)), ipv4);
    EXPECT_EQ(prefix->extract_ipv4(parse_ipv6("2001:db9::1")), std::nullopt);
  }
  EXPECT_EQ(Nat64Prefix().embed_ipv4(ipv4), parse_ipv6("64:ff9b::c000:221"));
}

TEST(Nat64PrefixTest, AnswerWithoutTheWellKnownAddressHasNoPrefix) {
  EXPECT_FALSE(Nat64Prefix::from_discovery(parse_ipv6("2001:db8::1")));
  EXPECT_FALSE(Nat64Prefix::from_discovery(*parse_address("192.0.0.170:7000")));
}

}  // namespace
}  // namespace tickwire
