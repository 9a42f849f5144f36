// The virtual CPU time that a simulated worker is charged. journal/simulator.md has the calibration
// against real processes, which play the arena at its defaults.
#pragma once

#include "common/time.h"

namespace tickwire {

struct CpuCosts {
  Duration wakeup = 40us;  // After a wait.
  Duration task = 500ns;   // Each pass of the worker's loop.
  Duration match_tick = 110us;
  Duration snapshot_encode = 10us;
  Duration checkpoint = 800us;
  Duration datagram_receive = 2700ns;
  Duration datagram_send = 1200ns;
  // For each run of datagrams to one destination, which leaves in one system call.
  Duration send_batch = 6500ns;
};

}  // namespace tickwire
