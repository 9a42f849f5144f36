// Sends the later closing datagrams of a destroyed UdpClient, without blocking its caller.
#pragma once

#include "client/udp/client_transport.h"

namespace tickwire {

struct ScheduledDatagram {
  TimePoint send_time;
  Address destination;
  Bytes payload;
  std::size_t path_index = 0;
};

// Starts a thread that sends `datagrams`, which are in the order of their times, and then destroys
// `transport`. The process's exit and the unloading of the library wait for it. Sends them all at
// once if no thread can be started, or if the process is exiting. Thread-safe.
void send_in_background(std::unique_ptr<ClientTransport> transport,
                        std::vector<ScheduledDatagram> datagrams);

}  // namespace tickwire
