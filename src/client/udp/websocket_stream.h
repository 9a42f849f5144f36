// The client's end of a WebSocket to one worker, with one datagram per message.
#pragma once

#include "client/udp/datagram_stream.h"
#include "client/udp/native_socket.h"
#include "tickwire/random.h"

namespace tickwire {

// Its peer is a node, and the datagrams authenticate themselves, so it has the part
// of RFC 6455 that a node uses: unfragmented binary messages.
class WebSocketStream final : public DatagramStream {
 public:
  explicit WebSocketStream(const Address& destination);
  WebSocketStream(const WebSocketStream&) = delete;
  WebSocketStream& operator=(const WebSocketStream&) = delete;
  ~WebSocketStream() override;

  [[nodiscard]] bool is_open() const override { return state_ == State::kOpen; }
  [[nodiscard]] bool has_failed() const override { return state_ == State::kFailed; }
  void send(ByteSpan payload) override;
  std::optional<ByteSpan> receive() override;
  void list_waits(std::vector<SocketWait>& waits) const;

 private:
  enum class State : std::uint8_t { kOpening, kOpen, kFailed };

  void append_frame(ByteSpan payload);
  void flush_output();
  void read_input();
  void read_response();
  std::optional<ByteSpan> read_frame();

  std::uintptr_t handle_;
  State state_ = State::kOpening;
  Random random_;
  Bytes output_;
  Bytes waiting_datagram_;
  Bytes input_;
  std::size_t consumed_input_size_ = 0;
};

}  // namespace tickwire
