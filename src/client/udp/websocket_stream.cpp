#include "client/udp/websocket_stream.h"

#include <fmt/format.h>

#include "client/udp/socket_calls.h"
#include "common/byte_stream.h"
#include "transport/aead.h"
#include "transport/crypto/primitives.h"

namespace tickwire {
namespace {

using namespace socket_calls;

constexpr std::uint8_t kFinalBinaryFrame = 0x82;
constexpr std::uint8_t kMaskFlag = 0x80;
constexpr std::uint8_t kTwoByteSize = 126;
constexpr std::size_t kMaxInputBytes = 16 << 10;
// Bounds the stale inputs that can wait behind a lost segment.
constexpr int kSendBufferBytes = 8 << 10;

std::string make_upgrade_request(const Address& destination) {
  std::array<std::byte, 16> key{};
  fill_random_bytes(key);
  return fmt::format(
      "GET / HTTP/1.1\r\nHost: {}\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
      "Sec-WebSocket-Key: {}\r\nSec-WebSocket-Version: 13\r\n\r\n",
      to_string(destination), encode_padded_base64(key));
}

}  // namespace

WebSocketStream::WebSocketStream(const Address& destination) : random_(SystemEntropy().draw_id()) {
  acquire_socket_library();
  const Handle handle = create_socket(destination.is_ipv4() ? AF_INET : AF_INET6, SOCK_STREAM);
  handle_ = static_cast<std::uintptr_t>(handle);
  set_option(handle, IPPROTO_TCP, TCP_NODELAY, 1);
  set_option(handle, SOL_SOCKET, SO_SNDBUF, kSendBufferBytes);
  NativeAddress native;
  const socklen_t size = write_native_address(destination, native);
  if (connect(handle, &native.generic, size) != 0 &&
      !contains_error(get_last_error(), kPendingStreamErrors)) {
    state_ = State::kFailed;
  }
  ByteWriter(output_).write_bytes(to_byte_span(make_upgrade_request(destination)));
}

WebSocketStream::~WebSocketStream() {
  if (static_cast<Handle>(handle_) != kInvalidHandle) {
    close_socket(static_cast<Handle>(handle_));
  }
  release_socket_library();
}

void WebSocketStream::send(ByteSpan payload) {
  waiting_datagram_.assign(payload.begin(), payload.end());
  flush_output();
}

std::optional<ByteSpan> WebSocketStream::receive() {
  if (const std::optional<ByteSpan> payload = read_frame()) {
    return payload;
  }
  read_input();
  if (state_ == State::kOpening) {
    read_response();
  }
  flush_output();
  return read_frame();
}

void WebSocketStream::list_waits(std::vector<SocketWait>& waits) const {
  if (!has_failed()) {
    waits.push_back({handle_, !output_.empty()});
  }
}

void WebSocketStream::append_frame(ByteSpan payload) {
  ByteWriter writer(output_);
  writer.write_fixed(kFinalBinaryFrame);
  writer.write_fixed(
      static_cast<std::uint8_t>(kMaskFlag | std::min<std::size_t>(payload.size(), kTwoByteSize)));
  if (payload.size() >= kTwoByteSize) {
    writer.write_fixed<std::uint16_t>(htons(static_cast<std::uint16_t>(payload.size())));
  }
  std::array<std::byte, 4> mask{};
  std::ranges::generate(mask, [&] { return static_cast<std::byte>(random_.draw_int(0, 255)); });
  writer.write_bytes(mask);
  for (std::size_t index = 0; index < payload.size(); ++index) {
    output_.push_back(payload[index] ^ mask[index % mask.size()]);
  }
}

void WebSocketStream::flush_output() {
  if (is_open() && output_.empty() && !waiting_datagram_.empty()) {
    append_frame(waiting_datagram_);
    waiting_datagram_.clear();
  }
  if (has_failed() || output_.empty()) {
    return;
  }
  const auto size =
      ::send(static_cast<Handle>(handle_), reinterpret_cast<const char*>(output_.data()),
             static_cast<BufferSize>(output_.size()), kSendFlags);
  if (size >= 0) {
    output_.erase(output_.begin(), output_.begin() + size);
  } else if (!contains_error(get_last_error(), kPendingStreamErrors)) {
    state_ = State::kFailed;
  }
}

void WebSocketStream::read_input() {
  if (has_failed()) {
    return;
  }
  input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(
                                                    std::exchange(consumed_input_size_, 0)));
  const std::size_t old_size = input_.size();
  input_.resize(kMaxInputBytes);
  const auto size =
      recv(static_cast<Handle>(handle_), reinterpret_cast<char*>(input_.data() + old_size),
           static_cast<BufferSize>(kMaxInputBytes - old_size), 0);
  if (size == 0 || (size < 0 && !contains_error(get_last_error(), kPendingStreamErrors))) {
    state_ = State::kFailed;
  }
  input_.resize(old_size + (size > 0 ? static_cast<std::size_t>(size) : 0));
}

void WebSocketStream::read_response() {
  const std::string_view text = to_string_view(input_);
  if (const std::size_t end = text.find("\r\n\r\n"); end != std::string_view::npos) {
    state_ = text.starts_with("HTTP/1.1 101") ? State::kOpen : State::kFailed;
    consumed_input_size_ = end + 4;
  }
}

std::optional<ByteSpan> WebSocketStream::read_frame() {
  ByteReader reader(ByteSpan(input_).subspan(consumed_input_size_));
  const auto kind = reader.read_fixed<std::uint8_t>();
  const auto short_size = reader.read_fixed<std::uint8_t>();
  const std::size_t size =
      short_size == kTwoByteSize ? ntohs(reader.read_fixed<std::uint16_t>()) : short_size;
  if (!is_open() || !reader.is_ok()) {
    return std::nullopt;
  }
  if (kind != kFinalBinaryFrame || short_size > kTwoByteSize || size > kMaxDatagramBytes) {
    state_ = State::kFailed;
    return std::nullopt;
  }
  const ByteSpan payload = reader.read_bytes(size);
  if (!reader.is_ok()) {
    return std::nullopt;
  }
  consumed_input_size_ = input_.size() - reader.get_remaining().size();
  return payload;
}

}  // namespace tickwire
