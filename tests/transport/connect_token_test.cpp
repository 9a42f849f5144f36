#include "transport/connect_token.h"

#include <gmock/gmock.h>

#include <set>

namespace tickwire {
namespace {

using testing::HasSubstr;

class ConnectTokenTest : public testing::Test {
 protected:
  Result<std::string> issue() { return issue_connect_token(keyring, claims, addresses, entropy); }
  ConnectToken issue_and_parse() { return *parse_connect_token(*issue()); }
  StatusCode get_open_code(ByteSpan sealed) {
    return open_connect_token(keyring, sealed).get_status().get_code();
  }

  SeededEntropy entropy{1};
  Keyring keyring = Keyring::generate(entropy);
  std::vector<Address> addresses{*parse_address("127.0.0.1:7000"), *parse_address("[::1]:7001")};
  TokenClaims claims{.match_id = "match-1",
                     .player_id = "player-1",
                     .player_data = "hidden-rank",
                     .build = "build-1",
                     .schema_hash = UINT64_MAX,
                     .issue_time = WallTime(1'800'000'000s),
                     .expiry_time = WallTime(1'800'000'010s),
                     .incarnation = UINT64_MAX,
                     .issue_term = 2,
                     .issue_tick = 3};
};

TEST_F(ConnectTokenTest, TheClientAndEveryReplicaGetTheSameSecret) {
  const ConnectToken token = issue_and_parse();
  EXPECT_EQ(token.addresses, addresses);
  EXPECT_EQ(token.schema_hash, claims.schema_hash);
  const OpenedToken opened = *open_connect_token(keyring, token.sealed);
  EXPECT_EQ(opened.claims, claims);
  EXPECT_EQ(opened.session_secret, token.session_secret);
  EXPECT_EQ(derive_session_secret(keyring, opened.key_id, opened.token_id), token.session_secret);
}

TEST_F(ConnectTokenTest, CarriesTheAddressesOfTheOtherFamily) {
  const auto issue_with = [&](const std::vector<std::optional<Address>>& alternates) {
    return parse_connect_token(
        *issue_connect_token(keyring, claims, addresses, entropy, alternates));
  };
  const std::vector<std::optional<Address>> alternates{*parse_address("[::1]:7000"), std::nullopt};
  EXPECT_EQ(issue_with(alternates)->alternate_addresses, alternates);
  EXPECT_TRUE(issue_with({std::nullopt, std::nullopt})->alternate_addresses.empty());
  EXPECT_FALSE(issue_with({alternates.front()}).is_ok());
}

TEST_F(ConnectTokenTest, TheSealedPartRevealsNoClaimAndNoSecret) {
  const ConnectToken token = issue_and_parse();
  EXPECT_TRUE(std::ranges::search(token.sealed, to_byte_span(claims.player_data)).empty());
  EXPECT_TRUE(std::ranges::search(token.sealed, token.session_secret).empty());
}

TEST_F(ConnectTokenTest, TwoIssuersWithOneKeyNeverShareASecret) {
  SystemEntropy issuers[2];
  std::set<Secret> secrets;
  for (int index = 0; index < 200; ++index) {
    const std::string text = *issue_connect_token(keyring, claims, addresses, issuers[index % 2]);
    secrets.insert(parse_connect_token(text)->session_secret);
  }
  EXPECT_EQ(secrets.size(), 200);
}

TEST_F(ConnectTokenTest, EveryFlippedBitAndTruncationIsRefused) {
  const Bytes sealed = issue_and_parse().sealed;
  for (std::size_t bit = 0; bit < sealed.size() * 8; ++bit) {
    Bytes forged = sealed;
    forged[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_NE(get_open_code(forged), StatusCode::kOk) << "bit " << bit;
    ASSERT_NE(get_open_code(ByteSpan(sealed).first(bit / 8)), StatusCode::kOk);
  }
}

TEST_F(ConnectTokenTest, AnotherClustersTokenIsRefused) {
  const Bytes sealed = issue_and_parse().sealed;
  keyring = Keyring::generate(entropy);
  EXPECT_EQ(get_open_code(sealed), StatusCode::kUnauthenticated);
}

TEST_F(ConnectTokenTest, ATokenOutlivesARotationUntilItsKeyIsRemoved) {
  const Bytes sealed = issue_and_parse().sealed;
  ASSERT_TRUE(keyring.set_current_key(*keyring.add_key(entropy)).is_ok());
  EXPECT_EQ(open_connect_token(keyring, issue_and_parse().sealed)->key_id, 2);
  EXPECT_EQ(get_open_code(sealed), StatusCode::kOk);
  ASSERT_TRUE(keyring.remove_key(1).is_ok());
  EXPECT_EQ(get_open_code(sealed), StatusCode::kNotFound);
  EXPECT_FALSE(derive_session_secret(keyring, 1, {}));
}

TEST_F(ConnectTokenTest, ClockSkewIsToleratedUpToTheLimitAndThenNamed) {
  EXPECT_EQ(check_token_times(claims, claims.issue_time - 20s), TokenTimeliness::kValid);
  EXPECT_EQ(check_token_times(claims, claims.issue_time + 20s), TokenTimeliness::kValid);
  EXPECT_EQ(check_token_times(claims, claims.expiry_time + kTokenClockTolerance),
            TokenTimeliness::kValid);
  EXPECT_EQ(check_token_times(claims, claims.expiry_time + kTokenClockTolerance + 1ns),
            TokenTimeliness::kExpired);
  EXPECT_EQ(check_token_times(claims, claims.issue_time - kTokenClockTolerance - 1ns),
            TokenTimeliness::kIssuedInFuture);
}

TEST_F(ConnectTokenTest, ClaimsAtTheirLimitsFit) {
  claims.match_id.assign(kMaxIdentifierBytes, 'm');
  claims.player_id.assign(kMaxIdentifierBytes, 'p');
  claims.player_data.assign(kMaxPlayerDataBytes, 'd');
  claims.build.assign(128, 'b');
  addresses.resize(kMaxTokenAddressCount, addresses[1]);
  EXPECT_EQ(open_connect_token(keyring, issue_and_parse().sealed)->claims, claims);
}

TEST_F(ConnectTokenTest, ClaimsBeyondTheirLimitsAreRefused) {
  claims.player_data.assign(kMaxPlayerDataBytes + 1, 'd');
  EXPECT_THAT(issue().get_status().get_message(), HasSubstr("player_data has 257 bytes"));
  claims.player_data.clear();
  claims.build.assign(kMaxSealedTokenBytes, 'b');
  EXPECT_THAT(issue().get_status().get_message(), HasSubstr("sealed part"));
  addresses.clear();
  EXPECT_THAT(issue().get_status().get_message(), HasSubstr("0 addresses"));
}

TEST_F(ConnectTokenTest, SurroundingWhitespaceIsIgnoredAndOtherDamageIsNot) {
  const std::string text = *issue();
  EXPECT_TRUE(parse_connect_token("\xef\xbb\xbf " + text + "\r\n").is_ok());
  for (std::size_t size = 0; size < text.size(); ++size) {
    ASSERT_FALSE(parse_connect_token(text.substr(0, size)).is_ok()) << "size " << size;
  }
  EXPECT_FALSE(parse_connect_token(text + "AAAA").is_ok());
  EXPECT_THAT(parse_connect_token(std::string(5000, 'a')).get_status().get_message(),
              HasSubstr("5000 characters"));
}

}  // namespace
}  // namespace tickwire
