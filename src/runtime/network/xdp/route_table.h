#pragma once

#include <memory>

#include "runtime/network/xdp/udp_frame.h"
#include "runtime/system/system.h"

struct mnl_socket;

namespace tickwire {

// Next hops on one Ethernet device, from the kernel's routing and neighbour tables. A call can
// block for as long as another process reconfigures the network.
class RouteTable {
 public:
  static Result<RouteTable> open(int device_index);

  // Reads the device's MAC address and MTU for the following lookups.
  void read_device();
  // Returns nullopt if the route uses another device, or its next hop is unresolved or stale.
  // `local_ip` is as in DatagramSink::select_source.
  std::optional<FrameRoute> look_up_route(const IpAddress& local_ip,
                                          const IpAddress& destination_ip);

 private:
  struct Reply;

  RouteTable();
  template <class Header>
  std::optional<Reply> send_request(std::uint16_t type, const Header& header,
                                    std::initializer_list<std::pair<int, ByteSpan>> attributes);

  std::unique_ptr<mnl_socket, int (*)(mnl_socket*)> socket_;
  Bytes buffer_;
  int device_index_ = 0;
  MacAddress device_mac_{};
  std::size_t device_mtu_ = 0;  // 0 unless the device is Ethernet.
};

}  // namespace tickwire
