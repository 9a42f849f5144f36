#include "node/replica/crash_notice.h"

#include <xxhash.h>

#include "common/byte_stream.h"

namespace tickwire {
namespace {

std::uint64_t hash_player_id(const Seat& seat) {
  return XXH3_64bits(seat.player_id.data(), seat.player_id.size());
}

}  // namespace

// ByteWriter would allocate.
CrashNoticeBytes make_crash_notice(const Match& match, bool is_attributed) {
  CrashNoticeBytes notice{};
  auto* position = notice.begin();
  const auto write_fixed = [&](auto value) {
    for (std::size_t index = 0; index < sizeof value; ++index) {
      *position++ = static_cast<std::byte>(value >> (8 * index));
    }
  };
  const PlayerIndex player = match.get_executing_player();
  write_fixed(static_cast<std::uint8_t>(match.is_executing() || is_attributed));
  write_fixed(player);
  if (player != kNoPlayer) {
    const Seat& seat = match.get_seat_table().get_seat(player);
    write_fixed(hash_player_id(seat));
    write_fixed(seat.next_input_sequence);  // It is past the input that was executing.
  }
  return notice;
}

CrashCause find_crash_cause(ByteSpan notice, const SeatTable& seats) {
  ByteReader reader(notice);
  const bool was_executing = reader.read_fixed<std::uint8_t>() != 0;
  const auto player = reader.read_fixed<PlayerIndex>();
  const auto player_id_hash = reader.read_fixed<std::uint64_t>();
  const auto next_input_sequence = reader.read_fixed<InputSequence>();
  if (!was_executing || !reader.is_complete()) {
    return {};
  }
  if (!seats.is_occupied(player) || hash_player_id(seats.get_seat(player)) != player_id_hash) {
    return {CrashCause::Kind::kUnknown};
  }
  if (seats.get_seat(player).next_input_sequence >= next_input_sequence) {
    return {};
  }
  return {CrashCause::Kind::kPlayer, player};
}

}  // namespace tickwire
