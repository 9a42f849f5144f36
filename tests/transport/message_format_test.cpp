#include <gtest/gtest.h>

#include <limits>
#include <numeric>

#include "support/recording_sink.h"
#include "transport/client_message.h"
#include "transport/event_block.h"
#include "transport/input_block.h"
#include "transport/server_message.h"

namespace tickwire {
namespace {

const std::vector<InputFieldInfo> kFields{
    {"button", 0, 1},
    {"yaw", 0, 65535},
    {"constant", 7, 7},
    {"offset", -5, -2},
    {"wide", std::numeric_limits<std::int32_t>::min(), std::numeric_limits<std::int32_t>::max()}};

InputEntry draw_entry(Random& random) {
  InputEntry entry;
  if (random.draw_bool(0.1)) {
    entry.command = Bytes(random.draw_int(0, kMaxPlayerCommandBytes), std::byte{0xa5});
    return entry;
  }
  for (std::size_t index = 0; index < kFields.size(); ++index) {
    const std::array choices{kFields[index].min, kFields[index].max,
                             random.draw_int(kFields[index].min, kFields[index].max)};
    entry.input.values[index] = choices[random.draw_int(0, 2)];
  }
  const auto draw_tick = [&] {
    return random.draw_bits() % (random.draw_bool(0.5) ? 3 : kMaxWireCounter);
  };
  entry.view_time = {draw_tick(), draw_tick(), static_cast<std::uint8_t>(random.draw_bits())};
  const std::size_t entered_count =
      random.draw_bool(0.2) ? random.draw_int(1, kMaxEnteredObjectCount) : 0;
  for (int index = -1; entry.entered_indices.size() < entered_count;) {
    index += random.draw_int(1, 1000);
    entry.entered_indices.push_back(static_cast<std::uint16_t>(index));
  }
  return entry;
}

TEST(InputBlockTest, ReaderGetsExactlyTheEntriesThatItLacks) {
  Random random(1);
  for (int round = 0; round < 2000; ++round) {
    std::vector<InputEntry> entries(random.draw_int(1, 20));
    std::ranges::generate(entries, [&] { return draw_entry(random); });
    const InputSequence first_sequence = 65520 + round;
    Bytes block;
    write_input_block(kFields, first_sequence, entries, block);

    const int known_count = random.draw_int(0, static_cast<int>(entries.size()));
    std::vector<InputEntry> decoded;
    ASSERT_TRUE(read_input_block(kFields, first_sequence + known_count, block, decoded));
    ASSERT_EQ(decoded, std::vector(entries.begin() + known_count, entries.end()));
    ASSERT_TRUE(read_input_block(kFields, first_sequence - 1, block, decoded));
    ASSERT_TRUE(decoded.empty());
    ASSERT_FALSE(read_input_block(kFields, first_sequence, std::span(block).first(block.size() - 1),
                                  decoded));
  }
}

TEST(InputBlockTest, TooManyEnteredObjectsAreMalformed) {
  std::vector entries{InputEntry{.input = {{0, 0, 7, -2, 0}}}};
  entries[0].entered_indices.resize(kMaxEnteredObjectCount + 1);
  std::iota(entries[0].entered_indices.begin(), entries[0].entered_indices.end(), 0);
  Bytes block;
  write_input_block(kFields, 1, entries, block);
  EXPECT_FALSE(read_input_block(kFields, 1, block, entries));
}

TEST(InputBlockTest, AngleThatWrapsCostsAsLittleAsOneThatDoesNot) {
  const auto measure_size = [](std::int32_t first_yaw) {
    std::vector<InputEntry> entries(30);
    for (std::int32_t index = 0; index < 30; ++index) {
      entries[index].input.values = {0, (first_yaw + (index % 2) * 20) % 65536, 7, -2, 0};
      entries[index].view_time = {Tick(99 + index), Tick(100 + index), 0};
    }
    Bytes block;
    write_input_block(kFields, 1, entries, block);
    return block.size();
  };
  EXPECT_EQ(measure_size(65530), measure_size(1000));
  EXPECT_LE(measure_size(1000), 4 * 30);
}

TEST(EventBlockTest, EventsKeepTheirSequencesAcrossGaps) {
  const std::vector<Event> events{{70000, 500, {3}, Bytes(kMaxEventBytes)},
                                  {70001, 500, {0xffff}, {}},
                                  {90000, 100000, {0}, Bytes(1)}};
  Bytes block;
  EventBlockWriter writer(65530, block);
  for (const Event& event : events) {
    writer.add_event(event.sequence, event.tick, event.type, event.payload);
  }
  EventBlockReader reader(block);
  std::vector<Event> decoded;
  while (reader.read_event()) {
    decoded.push_back(reader.copy_event());
  }
  EXPECT_EQ(reader.get_first_sequence(), 65530);
  EXPECT_EQ(decoded, events);
  EXPECT_TRUE(is_valid_event_block(block));
  EXPECT_FALSE(is_valid_event_block(std::span(block).first(block.size() - 1)));
}

TEST(EventBlockTest, EventOfThePreviousTypeAndSizeAddsOneByteToItsPayload) {
  Bytes block;
  EventBlockWriter writer(1, block);
  writer.add_event(1, 500, {300}, Bytes(16));
  const std::size_t first_size = block.size();
  const Event second{2, 503, {300}, Bytes(16, std::byte{7})};
  writer.add_event(second.sequence, second.tick, second.type, second.payload);
  EXPECT_EQ(block.size() - first_size, 17);
  EventBlockReader reader(block);
  ASSERT_TRUE(reader.read_event() && reader.read_event());
  EXPECT_EQ(reader.copy_event(), second);
}

TEST(EventBlockTest, LargestValuesStayWithinTheOverheadLimit) {
  Bytes block;
  EventBlockWriter writer(1, block);
  const std::size_t header_size = block.size();
  writer.add_event(kMaxWireCounter - 2, kMaxWireCounter - 1, {0xffff}, Bytes(kMaxEventBytes));
  EXPECT_LE(block.size() - header_size, kMaxEventBytes + kMaxEventOverheadBytes);
}

TEST(MessageFormatTest, LargestClientMessageStaysWithinItsLimit) {
  const ClientMessage message{true,
                              true,
                              true,
                              0xffff,
                              kMaxWireCounter - 1,
                              kMaxWireCounter - 1,
                              255,
                              LinkReport{1, 2, 3, 4, 5, 6, 7, true, 8, true, true},
                              7,
                              {},
                              {}};
  Bytes body;
  write_client_message(message, body);
  EXPECT_LE(body.size(), get_max_client_header_size(0));
  const std::optional<ClientMessage> parsed = parse_client_message(body);
  ASSERT_TRUE(parsed);
  EXPECT_EQ(parsed->report, message.report);
  EXPECT_EQ(parsed->baseline_tick, message.baseline_tick);
  EXPECT_EQ(parsed->snapshot_depth, message.snapshot_depth);
  EXPECT_EQ(parsed->path_response, message.path_response);
  for (std::size_t size = 0; size < body.size(); ++size) {
    EXPECT_FALSE(parse_client_message(std::span(body).first(size)));
  }
}

TEST(MessageFormatTest, EventRangesStayWithinTheirLimits) {
  ClientMessage message{.next_event = 9};
  for (EventSequence start = 9; message.event_ranges.size() < kMaxEventRangeCount;
       start += 1 << 27) {
    message.event_ranges.push_back({start, start + (1 << 26)});
  }
  const auto write_and_parse = [&] {
    Bytes body;
    write_client_message(message, body);
    EXPECT_LE(body.size(), get_max_client_header_size(message.event_ranges.size()));
    return parse_client_message(body);
  };
  EXPECT_EQ(write_and_parse().value().event_ranges, message.event_ranges);
  message.event_ranges.push_back({kMaxWireCounter - 2, kMaxWireCounter - 1});
  EXPECT_FALSE(write_and_parse());
  message.event_ranges = {{9, kMaxWireCounter}};
  EXPECT_FALSE(write_and_parse());
}

TEST(MessageFormatTest, LargestServerMessageStaysWithinItsLimit) {
  const Bytes events(200);
  ServerMessage message{.term = kMaxWireCounter - 1,
                        .tick = kMaxWireCounter - 1,
                        .baseline_age = kMaxWireCounter - 1,
                        .is_chained = true,
                        .inputs_per_datagram = kMaxInputsPerDatagram,
                        .send_delay_ms = 0xffff,
                        .link_status = LinkStatus{0xffff, 0xff, true},
                        .disconnect_reason = kLastDisconnectReason,
                        .event_block = events};
  Bytes body;
  write_server_message(message, body);
  EXPECT_LE(body.size() - events.size(), kMaxShortMessageBytes);

  message.replicas = ReplicaList(kMaxReplicaCount, {~ReplicaId{0}, {.port = 0xffff}});
  body.clear();
  write_server_message(message, body);
  EXPECT_LE(body.size() - events.size(), kMaxLongMessageBytes);
  ByteReader reader(body);
  const ServerMessage parsed = read_server_message(reader);
  EXPECT_TRUE(reader.is_complete());
  EXPECT_EQ(parsed.replicas, message.replicas);
  EXPECT_TRUE(parsed.is_chained);
  EXPECT_EQ(parsed.inputs_per_datagram, kMaxInputsPerDatagram);
  EXPECT_EQ(parsed.send_delay_ms, message.send_delay_ms);
  EXPECT_EQ(parsed.link_status, message.link_status);
}

TEST(MessageFormatTest, ShardHeaderRoundTripsAndIsOneByteForAWholePayload) {
  for (const auto& [header, expected_size] :
       {std::pair{ShardHeader{}, 1},
        {{.continues_burst = true, .payload_size = 2000}, 3},
        {{.packet_offset = 1, .index = 1, .payload_size = 2000}, 3},
        {{.packet_offset = 2, .index = 1, .payload_size = 2000}, 4},
        {{.packet_offset = 2000, .index = 1151, .payload_size = 1'400'000}, 7}}) {
    Bytes bytes;
    write_shard_header(header, bytes);
    EXPECT_EQ(bytes.size(), expected_size);
    ByteReader reader(bytes);
    const ShardHeader copy = read_shard_header(reader);
    EXPECT_TRUE(reader.is_complete());
    EXPECT_EQ(
        std::tie(copy.packet_offset, copy.index, copy.continues_burst, copy.payload_size),
        std::tie(header.packet_offset, header.index, header.continues_burst, header.payload_size));
  }
}

TEST(MessageFormatTest, ShardHeadersOfOneBurstHaveEqualSizesForGso) {
  constexpr std::uint16_t kShardCount = 16;
  std::vector<std::size_t> header_sizes;
  for (std::uint16_t index = 0; index < kShardCount; ++index) {
    Bytes bytes;
    write_shard_header({.packet_offset = index,
                        .index = index,
                        .continues_burst = index + 1 < kShardCount,
                        .payload_size = 18'000},
                       bytes);
    header_sizes.push_back(bytes.size());
  }
  EXPECT_EQ(header_sizes, std::vector(kShardCount, header_sizes.front()));
}

TEST(PacketCipherTest, TruncatedNumbersExpandAcrossTheWrap) {
  EXPECT_EQ(expand_truncated(3, 16, 65530), 65539);
  EXPECT_EQ(expand_truncated(65530, 16, 65539), 65530);
  EXPECT_EQ(expand_truncated(65530, 16, 1), 65530);
}

TEST(PacketCipherTest, KeysDifferBySessionReplicaAndDirection) {
  const auto encrypt = [](const SessionKeys& keys, ReplicaId replica, PacketCipher::Side side) {
    test::RecordingSink sink;
    PacketCipher cipher(keys, replica, side);
    cipher.send(PacketType::kServerData, Bytes(16), {}, sink);
    Bytes datagram = sink.take_datagrams().front().bytes;
    const ByteSpan body = cipher.get_body(datagram);
    return Bytes(body.begin(), body.end());
  };
  using Side = PacketCipher::Side;
  const Bytes reference = encrypt({.nonce = 1}, 2, Side::kServer);
  EXPECT_EQ(encrypt({.nonce = 1}, 2, Side::kServer), reference);
  EXPECT_NE(encrypt({.nonce = 2}, 2, Side::kServer), reference);
  EXPECT_NE(encrypt({.nonce = 1}, 3, Side::kServer), reference);
  EXPECT_NE(encrypt({.nonce = 1}, 2, Side::kClient), reference);
  EXPECT_NE(encrypt({.session_secret = {std::byte{1}}, .nonce = 1}, 2, Side::kServer), reference);
}

}  // namespace
}  // namespace tickwire
