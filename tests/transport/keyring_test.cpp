#include "transport/keyring.h"

#include <gmock/gmock.h>

namespace tickwire {
namespace {

using testing::HasSubstr;
using testing::Not;

constexpr std::string_view kKey = "AQIDBAUGBwgJCgsMDQ4PEBESExQVFhcYGRobHB0eHyA";

// Replaces each "KEY" in `text` with a valid key.
Result<Keyring> parse_with_keys(std::string text) {
  for (std::size_t index = 0; (index = text.find("KEY")) != std::string::npos;) {
    text.replace(index, 3, kKey);
  }
  return Keyring::parse(text);
}

TEST(KeyringTest, ParsesWhatItFormats) {
  SeededEntropy entropy(1);
  Keyring keyring = Keyring::generate(entropy);
  ASSERT_TRUE(keyring.set_current_key(*keyring.add_key(entropy)).is_ok());
  const Keyring parsed = *Keyring::parse(keyring.format());
  EXPECT_THAT(parsed.get_key_ids(), testing::ElementsAre(1, 2));
  EXPECT_EQ(parsed.get_current_id(), 2);
  EXPECT_EQ(*parsed.find_key(1), *keyring.find_key(1));
  EXPECT_EQ(parsed.get_current_key(), keyring.get_current_key());
  EXPECT_NE(*parsed.find_key(1), *parsed.find_key(2));
}

TEST(KeyringTest, ReadsCommentsCrlfAndAByteOrderMark) {
  const Result<Keyring> keyring =
      parse_with_keys("\xef\xbb\xbf# keys\r\ntickwire-keys 1\r\n\r\n 7\tKEY  current # new\r\n");
  ASSERT_TRUE(keyring.is_ok()) << keyring.get_status().get_message();
  EXPECT_EQ(keyring->format(), parse_with_keys("tickwire-keys 1\n7 KEY current")->format());
}

TEST(KeyringTest, ErrorsNameTheLineAndNeverQuoteAKey) {
  const std::pair<std::string, std::string> cases[] = {
      {"", "no key marked"},
      {"1 KEY current", "line 1 of the key file: expected the header"},
      {"tickwire-keys 2\n1 KEY current", "line 1"},
      {"tickwire-keys 1\n1 KEY", "no key marked"},
      {"tickwire-keys 1\nKEY current", "line 2 of the key file: the key id"},
      {"tickwire-keys 1\n0 KEY current", "the key id"},
      {"tickwire-keys 1\n4294967296 KEY current", "the key id"},
      {"tickwire-keys 1\n1 KEYAAAA current", "must be 32 bytes"},
      {"tickwire-keys 1\n1 KEY= current", "must be 32 bytes"},
      {"tickwire-keys 1\n1 KEY active", "expected \"ID "},
      {"tickwire-keys 1\n1 KEY current\n\n1 KEY", "line 4 of the key file: key id 1 appears twice"},
      {"tickwire-keys 1\n1 KEY current\n2 KEY current", "both marked"},
      {std::string(70000, '\n'), "the limit is 65536"},
  };
  for (const auto& [text, expected] : cases) {
    const std::string message = parse_with_keys(text).get_status().get_message();
    EXPECT_THAT(message, HasSubstr(expected));
    EXPECT_THAT(message, Not(HasSubstr(kKey.substr(0, 8))));
  }
}

TEST(KeyringTest, KeepsItsCurrentKeyAndItsLimit) {
  SeededEntropy entropy(1);
  Keyring keyring = Keyring::generate(entropy);
  EXPECT_EQ(keyring.remove_key(1).get_code(), StatusCode::kFailedPrecondition);
  EXPECT_EQ(keyring.remove_key(2).get_code(), StatusCode::kNotFound);
  EXPECT_EQ(keyring.set_current_key(2).get_code(), StatusCode::kNotFound);
  for (KeyId id = 2; id <= kMaxKeyCount; ++id) {
    ASSERT_EQ(*keyring.add_key(entropy), id);
  }
  EXPECT_EQ(keyring.add_key(entropy).get_status().get_code(), StatusCode::kResourceExhausted);
  EXPECT_THAT(parse_with_keys(keyring.format() + "99 KEY").get_status().get_message(),
              HasSubstr("at most 16 keys"));
  EXPECT_TRUE(keyring.remove_key(2).is_ok());
  EXPECT_EQ(keyring.find_key(2), nullptr);
}

TEST(KeyringTest, TheIdAfterTheGreatestIsNotZero) {
  SeededEntropy entropy(1);
  Keyring keyring = *parse_with_keys("tickwire-keys 1\n4294967295 KEY current");
  EXPECT_EQ(*keyring.add_key(entropy), 1);
}

}  // namespace
}  // namespace tickwire
