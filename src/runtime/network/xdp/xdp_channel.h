// A DatagramChannel on an AF_XDP socket, which bypasses the kernel's IP stack and its firewall.
#pragma once

#include "runtime/network/datagram_channel.h"
#include "runtime/network/xdp/xdp_program.h"

namespace tickwire {

// Takes one queue of the program's device, in zero-copy mode if the driver has it. `socket` keeps
// the port bound, and carries what arrives on other queues and what has no known next hop.
Result<std::unique_ptr<DatagramChannel>> open_xdp_channel(std::shared_ptr<XdpProgram> program,
                                                          std::uint32_t queue_index,
                                                          UdpSocket socket);

// Returns an error unless this process can use `queue_count` queues of `device`. It attaches and
// binds nothing, so it does not disturb a running node.
Status check_xdp_support(const std::string& device, std::size_t queue_count);

}  // namespace tickwire
