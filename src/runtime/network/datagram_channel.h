// A worker's endpoint for datagrams, and its implementation on a UDP socket.
#pragma once

#include "runtime/network/traffic_counters.h"
#include "runtime/network/udp_socket.h"

namespace tickwire {

class DatagramChannel {
 public:
  virtual ~DatagramChannel() = default;

  virtual DatagramSink& get_sink() = 0;
  // Sends what the sink has collected. Does not block.
  virtual void flush() = 0;
  virtual void discard_output() = 0;

  // Returns one batch, which is valid until the next call. Does not block.
  virtual std::span<const ReceivedDatagram> receive() = 0;
  // True if the last batch was full.
  [[nodiscard]] virtual bool has_more_input() const = 0;
  // One of them is readable while there is input. An unused entry is -1.
  [[nodiscard]] virtual std::array<int, 2> get_descriptors() const = 0;

  [[nodiscard]] virtual SendCounters get_send_counters() const = 0;
  [[nodiscard]] virtual bool is_gso_enabled() const = 0;
  [[nodiscard]] virtual std::optional<XdpCounters> read_xdp_counters() const {
    return std::nullopt;
  }
};

class SocketChannel final : public DatagramChannel {
 public:
  explicit SocketChannel(UdpSocket socket) : socket_(std::move(socket)) {}
  // Enables GRO, and reads up to `batch_capacity` of its messages at a time.
  SocketChannel(UdpSocket socket, std::size_t batch_capacity)
      : socket_(std::move(socket)), input_(batch_capacity, kMaxGroMessageBytes) {
    socket_.enable_gro();
  }

  SendBatch& get_sink() override { return output_; }
  void flush() override { output_.flush(socket_); }
  void discard_output() override { output_.clear(); }
  std::span<const ReceivedDatagram> receive() override { return input_.receive(socket_); }
  [[nodiscard]] bool has_more_input() const override { return input_.is_full(); }
  [[nodiscard]] std::array<int, 2> get_descriptors() const override {
    return {socket_.get_descriptor(), -1};
  }
  [[nodiscard]] SendCounters get_send_counters() const override { return output_.get_counters(); }
  [[nodiscard]] bool is_gso_enabled() const override { return output_.is_gso_enabled(); }

 private:
  UdpSocket socket_;
  SendBatch output_;
  ReceiveBatch input_;
};

}  // namespace tickwire
