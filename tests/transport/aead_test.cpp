#include "transport/aead.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "common/byte_stream.h"

namespace tickwire {
namespace {

constexpr std::size_t kHeaderSize = 5;

std::string to_hex(ByteSpan bytes) { return fmt::format("{:02x}", fmt::join(bytes, "")); }

Bytes make_packet(std::size_t text_size) {
  Bytes packet(kHeaderSize + text_size + kAeadTagBytes);
  SeededEntropy(text_size).fill_bytes(packet);
  return packet;
}

// Test case 2 of the GCM specification: a zero key, nonce and plaintext block.
TEST(AeadTest, MatchesThePublishedTestVector) {
  Bytes packet(16 + kAeadTagBytes);
  Aead(Secret{}).seal(0, packet, 0);
  EXPECT_EQ(to_hex(packet), "0388dace60b6a392f328c2b971b2fe78ab6e47d42cec13bdf53a67b21257bddf");
}

// Clients and servers may be built with different libraries, which must agree on every size.
TEST(AeadTest, SealsToTheSameBytesWithEitherLibrary) {
  Aead aead(Secret{std::byte{1}});
  Secret digest{};
  for (std::size_t size = 0; size <= kMaxDatagramBytes; ++size) {
    Bytes packet = make_packet(size);
    aead.seal(size << 50 | size, packet, kHeaderSize);
    digest = derive_secret(digest, "", packet);
  }
  EXPECT_EQ(to_hex(digest), "7efc0b546fc294be0af4b11e7179a67fe63a24074b36be136d2f3be2f62ca242");
}

TEST(AeadTest, OpensWhatItSealedAtEverySize) {
  Aead sender(Secret{std::byte{1}});
  Aead receiver(Secret{std::byte{1}});
  for (std::size_t size = 0; size <= kMaxDatagramBytes; ++size) {
    const Bytes plain = make_packet(size);
    Bytes packet = plain;
    sender.seal(size, packet, kHeaderSize);
    const std::optional<ByteSpan> text = receiver.open_in_place(size, packet, kHeaderSize);
    ASSERT_TRUE(text);
    ASSERT_TRUE(std::ranges::equal(*text, ByteSpan(plain).subspan(kHeaderSize, size)));
  }
}

TEST(AeadTest, RefusesEveryFlippedBitAndStaysUsable) {
  Aead aead(Secret{std::byte{1}});
  Bytes packet = make_packet(40);
  aead.seal(7, packet, kHeaderSize);
  Bytes output(40);
  for (std::size_t bit = 0; bit < packet.size() * 8; ++bit) {
    Bytes forged = packet;
    forged[bit / 8] ^= std::byte{1} << (bit % 8);
    ASSERT_FALSE(aead.open(7, forged, kHeaderSize, output)) << "bit " << bit;
  }
  EXPECT_TRUE(aead.open(7, packet, kHeaderSize, output));
}

TEST(AeadTest, RefusesAnotherNonceKeyOrSize) {
  Aead aead(Secret{std::byte{1}});
  Bytes packet = make_packet(40);
  aead.seal(7, packet, kHeaderSize);
  Bytes output(40);
  EXPECT_FALSE(aead.open(7 + (1ULL << 62), packet, kHeaderSize, output));
  EXPECT_FALSE(Aead(Secret{std::byte{2}}).open(7, packet, kHeaderSize, output));
  EXPECT_FALSE(aead.open(7, packet, kHeaderSize, std::span(output).first(39)));
  for (std::size_t size = 0; size < packet.size(); ++size) {
    Bytes truncated(packet.begin(), packet.begin() + static_cast<std::ptrdiff_t>(size));
    ASSERT_FALSE(aead.open_in_place(7, truncated, kHeaderSize)) << "size " << size;
  }
}

TEST(DeriveSecretTest, DependsOnTheSecretTheLabelTheContextAndTheirBoundary) {
  const std::set<Secret> secrets{derive_secret({}, "ab", to_byte_span("c")),
                                 derive_secret({}, "a", to_byte_span("bc")),
                                 derive_secret({}, "ab", to_byte_span("d")),
                                 derive_secret({std::byte{1}}, "ab", to_byte_span("c"))};
  EXPECT_EQ(secrets.size(), 4);
}

// The expected value is from `openssl kdf` in mode EXPAND_ONLY, with the info 02 61 62 63.
TEST(DeriveSecretTest, IsHkdfExpand) {
  EXPECT_EQ(to_hex(derive_secret({}, "ab", to_byte_span("c"))),
            "5f9ad8a5571f490e639db2499959ee5dbea0c9cfe47f77d0be560b6340b07205");
}

TEST(CompareInConstantTimeTest, ComparesContentAndSize) {
  EXPECT_TRUE(compare_in_constant_time(to_byte_span("abc"), to_byte_span("abc")));
  EXPECT_FALSE(compare_in_constant_time(to_byte_span("abc"), to_byte_span("abd")));
  EXPECT_FALSE(compare_in_constant_time(to_byte_span("ab"), to_byte_span("abc")));
}

TEST(SystemEntropyTest, TwoSourcesDiffer) {
  EXPECT_NE(SystemEntropy().draw_id(), SystemEntropy().draw_id());
}

}  // namespace
}  // namespace tickwire
