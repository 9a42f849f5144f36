#include "match/frame.h"

#include <algorithm>
#include <tuple>

#include "common/error.h"
#include "match/frame_inputs.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kCatchingUpFlag = 1;
constexpr std::uint8_t kEndRequestFlag = 2;
constexpr std::uint8_t kEventsFlag = 4;
constexpr std::uint8_t kLastFlag = 8;
constexpr std::uint8_t kRoundTripsFlag = 16;
constexpr std::uint8_t kDivergedFlag = 32;
constexpr int kKindShift = 6;
// The second byte of flags, from version 3 on.
constexpr unsigned kBackendRequestFlag = 1;
constexpr unsigned kReservationsFlag = 2;
// The last FrameKind of each format version, from kOldestFrameFormatVersion on.
constexpr std::array kLastKinds{FrameKind::kInput, FrameKind::kFullState, FrameKind::kAbort,
                                FrameKind::kAbort};
constexpr std::size_t kMaxViewerCount = kMaxPlayerCount + kMaxSpectatorCount;

// Returns the flags.
std::uint8_t read_header(ByteReader& reader, FrameHeader& header) {
  const auto version = reader.read_fixed<std::uint8_t>();
  if (version < kOldestFrameFormatVersion || version > kFrameFormatVersion) {
    reader.fail();
    return 0;
  }
  const auto flags = reader.read_fixed<std::uint8_t>();
  if (version >= 3) {
    const auto backend_flags = reader.read_fixed<std::uint8_t>();
    header.has_backend_request = (backend_flags & kBackendRequestFlag) != 0;
    header.has_reservations = (backend_flags & kReservationsFlag) != 0;
    if (backend_flags > (kBackendRequestFlag | kReservationsFlag)) {
      reader.fail();
    }
  }
  read_values(reader, header.tick, header.term);
  header.state_hash = reader.read_fixed<std::uint64_t>();
  header.kind = static_cast<FrameKind>(flags >> kKindShift);
  if (header.kind > kLastKinds.at(version - kOldestFrameFormatVersion)) {
    reader.fail();
  }
  header.has_events = (flags & kEventsFlag) != 0;
  header.is_last = (flags & kLastFlag) != 0;
  return flags;
}

void read_round_trips(ByteReader& reader, Frame& frame) {
  auto& round_trips = frame.round_trips;
  read_values(reader, round_trips);
  if (round_trips.empty() || round_trips.back().player >= kMaxViewerCount ||
      std::ranges::adjacent_find(round_trips, std::greater_equal(), &FrameRoundTrip::player) !=
          round_trips.end()) {
    reader.fail();
  }
}

bool is_valid_seat_change(const SeatChange& change) {
  return change.kind <= SeatChange::Kind::kAiJoin &&
         change.leave_reason <= LeaveReason::kCrashedGame &&
         change.player_id.size() <= kMaxIdentifierBytes &&
         change.player_data.size() <= kMaxPlayerDataBytes;
}

void read_level_change(ByteReader& reader, Frame& frame) {
  read_values(reader, frame.level_outcome, frame.requested_level);
  if (frame.requested_level.size() > kMaxLevelNameBytes ||
      (frame.level_outcome ? frame.level_outcome->size() > kMaxLevelOutcomeBytes
                           : frame.requested_level.empty())) {
    reader.fail();
  }
}

void read_reservations(ByteReader& reader, Frame& frame) {
  read_bounded_vector(reader, frame.reservations, kMaxPlayerCount);
  if (frame.reservations.empty() ||
      std::ranges::any_of(frame.reservations, [](const SeatReservation& reservation) {
        return reservation.player_id.size() > kMaxIdentifierBytes;
      })) {
    reader.fail();
  }
}

void read_command_receipts(ByteReader& reader, Frame& frame) {
  std::vector<CommandReceipt>& receipts = frame.command_receipts;
  read_values(reader, receipts);
  const auto exceeds_limit = [](const CommandReceipt& receipt) {
    return receipt.command_id.size() > kMaxIdentifierBytes ||
           receipt.reply.size() > kMaxCommandReplyBytes;
  };
  if ((!receipts.empty() && receipts.size() != frame.backend_commands.size()) ||
      std::ranges::any_of(receipts, exceeds_limit)) {
    reader.fail();
  }
}

}  // namespace

void write_event_content(ByteWriter& writer, const EventView& event) {
  write_values(writer, event.type.index, event.audience.kind, event.audience.target, event.payload);
}

EventView read_event_content(ByteReader& reader) {
  EventView event;
  read_values(reader, event.type.index, event.audience.kind, event.audience.target, event.payload);
  if (event.audience.kind > Audience::Kind::kPlayer || event.payload.size() > kMaxEventBytes) {
    reader.fail();
    return {};
  }
  return event;
}

void write_frame_events(ByteWriter& writer, const Frame& frame) {
  writer.write_varint(frame.events.size());
  for (std::size_t index = 0; index < frame.events.size(); ++index) {
    write_event_content(writer, frame.get_event(index));
    if (const FrameEvent& event = frame.events[index];
        event.audience.kind == Audience::Kind::kGroup) {
      write_values(writer, event.group_members);
    }
  }
}

void read_frame_events(ByteReader& reader, bool has_group_members, Frame& frame) {
  std::size_t count = read_element_count(reader);
  if (count == 0 || count > kMaxEventsPerTick) {
    reader.fail();
  }
  for (; count > 0 && reader.is_ok(); --count) {
    frame.add_event(read_event_content(reader));
    if (FrameEvent& event = frame.events.back();
        has_group_members && event.audience.kind == Audience::Kind::kGroup) {
      read_values(reader, event.group_members);
    }
  }
}

void StateChange::clear() {
  random_state = 0;
  prior_event_counts.clear();
  kicked_players.clear();
  world_delta.clear();
  private_delta.clear();
  full_state.clear();
}

void Frame::reset(Tick new_tick, Term new_term) {
  tick = new_tick;
  term = new_term;
  kind = FrameKind::kInput;
  has_diverged = false;
  is_catching_up = false;
  seat_changes.clear();
  reservations.clear();
  backend_commands.clear();
  command_receipts.clear();
  has_backend_request = false;
  has_end_request = false;
  inputs.clear();
  round_trips.clear();
  abort = {};
  level_outcome.reset();
  requested_level.clear();
  first_event = 0;
  events.clear();
  event_payloads.clear();
  is_last = false;
  result.clear();
  state_hash = 0;
  state_change.clear();
}

EventView Frame::get_event(std::size_t index) const {
  const FrameEvent& event = events[index];
  return {first_event + index, tick, event.type, event.audience,
          ByteSpan(event_payloads).subspan(event.payload_offset, event.payload_size)};
}

void Frame::add_event(const EventView& event, const ViewerMask& group_members) {
  events.push_back({event.type, event.audience, static_cast<std::uint32_t>(event_payloads.size()),
                    static_cast<std::uint32_t>(event.payload.size()), group_members});
  ByteWriter(event_payloads).write_bytes(event.payload);
}

void encode_frame(const Frame& frame, Bytes& output) {
  ByteWriter writer(output);
  writer.write_fixed(kFrameFormatVersion);
  writer.write_fixed(static_cast<std::uint8_t>(
      (frame.is_catching_up ? kCatchingUpFlag : 0) | (frame.has_end_request ? kEndRequestFlag : 0) |
      (frame.events.empty() ? 0 : kEventsFlag) | (frame.is_last ? kLastFlag : 0) |
      (frame.round_trips.empty() ? 0 : kRoundTripsFlag) | (frame.has_diverged ? kDivergedFlag : 0) |
      static_cast<int>(frame.kind) << kKindShift));
  write_values(writer,
               (frame.has_backend_request ? kBackendRequestFlag : 0) |
                   (frame.reservations.empty() ? 0 : kReservationsFlag),
               frame.tick, frame.term);
  writer.write_fixed(frame.state_hash);
  write_values(writer, frame.first_event, frame.seat_changes, frame.backend_commands);
  if (!frame.backend_commands.empty()) {
    write_values(writer, frame.command_receipts);
  }
  if (!frame.reservations.empty()) {
    write_values(writer, frame.reservations);
  }
  write_frame_inputs(writer, frame);
  if (!frame.round_trips.empty()) {
    write_values(writer, frame.round_trips);
  }
  if (!frame.events.empty()) {
    write_frame_events(writer, frame);
  }
  if (frame.is_last) {
    write_values(writer, frame.result);
  }
  if (frame.kind == FrameKind::kAbort) {
    write_values(writer, frame.abort);
  } else if (frame.kind != FrameKind::kInput) {
    write_values(writer, frame.state_change);
  }
  if (frame.level_outcome || !frame.requested_level.empty()) {
    write_values(writer, frame.level_outcome, frame.requested_level);
  }
}

Status decode_frame(ByteSpan bytes, Frame& frame) {
  ByteReader reader(bytes);
  FrameHeader header;
  const std::uint8_t flags = read_header(reader, header);
  frame.reset(header.tick, header.term);
  frame.state_hash = header.state_hash;
  frame.kind = header.kind;
  frame.has_diverged = (flags & kDivergedFlag) != 0;
  frame.is_catching_up = (flags & kCatchingUpFlag) != 0;
  frame.has_end_request = (flags & kEndRequestFlag) != 0;
  frame.is_last = header.is_last;
  frame.has_backend_request = header.has_backend_request;
  read_values(reader, frame.first_event, frame.seat_changes, frame.backend_commands);
  if (!frame.backend_commands.empty() && bytes.front() >= std::byte{3}) {
    read_command_receipts(reader, frame);
  }
  if (header.has_reservations) {
    read_reservations(reader, frame);
  }
  read_frame_inputs(reader, ByteReader(bytes).read_fixed<std::uint8_t>(), frame);
  if ((flags & kRoundTripsFlag) != 0) {
    read_round_trips(reader, frame);
  }
  if (header.has_events) {
    read_frame_events(reader, /*has_group_members=*/bytes.front() != std::byte{1}, frame);
  }
  if (header.is_last) {
    read_values(reader, frame.result);
  }
  if (header.kind == FrameKind::kAbort) {
    read_values(reader, frame.abort);
    if (header.has_events || header.is_last || frame.abort.cause > MatchAbort::Cause::kRequested) {
      reader.fail();
    }
  } else if (header.kind != FrameKind::kInput) {
    read_values(reader, frame.state_change);
  }
  if (!reader.get_remaining().empty()) {
    read_level_change(reader, frame);
  }
  if (!reader.is_complete() || frame.result.size() > kMaxResultBytes ||
      !std::ranges::all_of(frame.seat_changes, is_valid_seat_change)) {
    return make_error(StatusCode::kDataLoss,
                      "the frame ({} bytes) is malformed, or not of format version {} to {}",
                      bytes.size(), kOldestFrameFormatVersion, kFrameFormatVersion);
  }
  return {};
}

std::optional<FrameHeader> peek_frame(ByteSpan bytes) {
  ByteReader reader(bytes);
  FrameHeader header;
  read_header(reader, header);
  std::ignore = reader.read_varint();  // first_event.
  header.has_seat_changes = reader.read_varint() != 0;
  return reader.is_ok() ? std::optional(header) : std::nullopt;
}

}  // namespace tickwire
