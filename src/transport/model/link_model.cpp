#include "tickwire/link_model.h"

#include <algorithm>
#include <charconv>

#include "common/error.h"
#include "common/prefetch.h"
#include "transport/model/delay_queue.h"
#include "transport/model/link_direction.h"
#include "transport/model/link_option_ranges.h"

namespace tickwire {
namespace {

constexpr Duration kNatTimeout = 15s;
constexpr std::size_t kIpv4AndUdpHeaderBytes = 28;
constexpr std::size_t kIpv6AndUdpHeaderBytes = 48;

// When the NAT forgets each address that the client has sent to. There are only a few.
class NatTable {
 public:
  void refresh_mapping(const Address& address, TimePoint now) {
    if (const auto mapping = std::ranges::find(mappings_, address, &Mapping::address);
        mapping != mappings_.end()) {
      mapping->expiry_time = now + kNatTimeout;
    } else {
      mappings_.push_back({address, now + kNatTimeout});
    }
  }

  [[nodiscard]] bool has_mapping(const Address& address, TimePoint time) const {
    const auto mapping = std::ranges::find(mappings_, address, &Mapping::address);
    return mapping != mappings_.end() && time < mapping->expiry_time;
  }

  void clear() { mappings_.clear(); }
  void prefetch() const { prefetch_elements(mappings_); }

 private:
  struct Mapping {
    Address address;
    TimePoint expiry_time;
  };

  std::vector<Mapping> mappings_;
};

Status validate_range(std::string_view name, double value, double min, double max) {
  if (value >= min && value <= max) {
    return {};
  }
  return make_error(StatusCode::kInvalidArgument, "{} is {}; allowed: {} to {}", name, value, min,
                    max);
}

std::string_view trim_whitespace(std::string_view text) {
  constexpr std::string_view kWhitespace = " \t\r";
  text.remove_prefix(std::min(text.find_first_not_of(kWhitespace), text.size()));
  return text.substr(0, text.find_last_not_of(kWhitespace) + 1);
}

}  // namespace

Result<std::shared_ptr<const LinkTrace>> parse_link_trace(std::string_view text) {
  constexpr std::string_view kByteOrderMark = "\xef\xbb\xbf";
  if (text.starts_with(kByteOrderMark)) {
    text.remove_prefix(kByteOrderMark.size());
  }
  LinkTrace trace;
  for (std::size_t line_number = 1; !text.empty(); ++line_number) {
    const std::size_t line_size = std::min(text.find('\n'), text.size());
    const std::string_view line = trim_whitespace(text.substr(0, line_size));
    text.remove_prefix(std::min(line_size + 1, text.size()));
    if (line.empty()) {
      continue;
    }
    const std::uint32_t min_time_ms = trace.empty() ? 0 : trace.back();
    std::uint32_t time_ms = 0;
    const auto [end, error] = std::from_chars(line.data(), line.data() + line.size(), time_ms);
    if (error != std::errc() || end != line.data() + line.size() || time_ms < min_time_ms) {
      return make_error(StatusCode::kInvalidArgument,
                        "line {} of the trace must be a time in whole milliseconds, at least {}",
                        line_number, min_time_ms);
    }
    trace.push_back(time_ms);
  }
  if (trace.empty() || trace.back() == 0) {
    return Status(StatusCode::kInvalidArgument, "the trace must end with a time above 0 ms");
  }
  return std::make_shared<const LinkTrace>(std::move(trace));
}

Status validate_link_options(const LinkOptions& options) {
  TICKWIRE_RETURN_IF_ERROR(validate_range("rtt_ms", options.rtt_ms, 0, kMaxLinkRttMs));
  TICKWIRE_RETURN_IF_ERROR(
      validate_range("mtu", static_cast<double>(options.mtu), kMinLinkMtu, kMaxLinkMtu));
  for (const LinkOptionRange& range : kLinkOptionRanges) {
    TICKWIRE_RETURN_IF_ERROR(
        validate_range(range.name, options.*range.member, range.min, range.max));
  }
  if (options.loss_model == LossModel::kTrace &&
      (!options.trace || options.trace->empty() || options.trace->back() == 0)) {
    return {StatusCode::kInvalidArgument, "the trace model needs a trace from parse_link_trace"};
  }
  return {};
}

std::size_t get_ip_packet_size(const Address& address, std::size_t payload_size) {
  return payload_size + (address.is_ipv4() ? kIpv4AndUdpHeaderBytes : kIpv6AndUdpHeaderBytes);
}

struct LinkModel::State {
  State(LinkOptions link_options, std::array<std::uint64_t, 5> seeds, TimePoint start_time)
      : options(std::move(link_options)),
        uplink(options, LinkDirection::Kind::kUplink, seeds[0], seeds[1], start_time),
        downlink(options, LinkDirection::Kind::kDownlink, seeds[2], seeds[3], start_time),
        ideal_downlink(options, LinkDirection::Kind::kDownlink, seeds[2], seeds[4], start_time) {}

  LinkOptions options;
  LinkDirection uplink;
  LinkDirection downlink;
  LinkDirection ideal_downlink;
  DelayQueue uplink_queue;
  DelayQueue downlink_queue;
  NatTable nat;
};

LinkModel::LinkModel(const LinkOptions& options, std::uint64_t seed, TimePoint start_time) {
  const Status status = validate_link_options(options);
  check(status.is_ok(), status.get_message());
  Random random(seed);
  std::array<std::uint64_t, 5> seeds{};
  std::ranges::generate(seeds, [&] { return random.draw_bits(); });
  state_ = std::make_unique<State>(options, seeds, start_time);
}

LinkModel::LinkModel(LinkModel&&) noexcept = default;
LinkModel& LinkModel::operator=(LinkModel&&) noexcept = default;
LinkModel::~LinkModel() = default;

void LinkModel::push_uplink(const Address& destination, ByteSpan datagram, TimePoint now) {
  // The NAT is at the client's end, so a datagram that is lost later still opens the mapping.
  state_->nat.refresh_mapping(destination, now);
  state_->uplink_queue.push(
      destination, datagram,
      state_->uplink.transmit(get_ip_packet_size(destination, datagram.size()), now));
}

void LinkModel::push_downlink(const Address& source, ByteSpan datagram, TimePoint receive_time) {
  state_->downlink_queue.push(
      source, datagram,
      state_->downlink.transmit(get_ip_packet_size(source, datagram.size()), receive_time));
}

std::optional<LinkDatagram> LinkModel::poll_uplink(TimePoint now) {
  return state_->uplink_queue.poll(now);
}

std::optional<LinkDatagram> LinkModel::poll_downlink(TimePoint now) {
  while (const std::optional<LinkDatagram> datagram = state_->downlink_queue.poll(now)) {
    if (!state_->options.nat ||
        state_->nat.has_mapping(datagram->address, datagram->delivery_time)) {
      return datagram;
    }
  }
  return std::nullopt;
}

TimePoint LinkModel::get_next_uplink_time() const { return state_->uplink_queue.get_next_time(); }

TimePoint LinkModel::get_next_downlink_time() const {
  return state_->downlink_queue.get_next_time();
}

void LinkModel::prefetch() const {
  prefetch_object(*state_);
  state_->downlink_queue.prefetch();
  state_->uplink_queue.prefetch();
  state_->nat.prefetch();
}

void LinkModel::add_blackout(TimePoint start_time, TimePoint end_time) {
  for (LinkDirection* direction : {&state_->uplink, &state_->downlink, &state_->ideal_downlink}) {
    direction->add_blackout(start_time, end_time);
  }
}

void LinkModel::clear_nat_mappings() { state_->nat.clear(); }

std::optional<TimePoint> LinkModel::probe_ideal_downlink(TimePoint send_time) {
  const TimePoint arrival_time =
      state_->ideal_downlink.transmit(kIpv4AndUdpHeaderBytes, send_time).front();
  return arrival_time == kNever ? std::nullopt : std::optional(arrival_time);
}

double LinkModel::get_downlink_capacity(TimePoint start_time, TimePoint end_time) const {
  return state_->downlink.get_bottleneck().get_capacity(start_time, end_time);
}

}  // namespace tickwire
