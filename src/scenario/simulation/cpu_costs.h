// The virtual CPU time that a simulated worker is charged. journal/simulator.md has the calibration
// against real processes, which play the arena at its defaults.
#pragma once

#include "common/time.h"

namespace tickwire {

struct CpuCosts {
  Duration wakeup = 40us;  // After a wait.
  Duration task = 500ns;   // Each pass of the worker's loop.
  Duration match_tick = 57us;
  Duration game_round_trip{};  // From a request to a game process until its response.
  // To encode a state frame on the primary, and to apply it on a standby.
  Duration state_frame = 30us;
  Duration state_delta_byte = 6ns;
  Duration snapshot_encode = 5200ns;
  Duration checkpoint = 1ms;
  Duration game_load{};            // Added to the background task of a create_match.
  Duration game_restore{};         // Added to that of a Game::restore.
  Duration background_task = 1ms;  // Elapses without occupying the worker.
  // These two are for a node without a spare core, whose other threads and processes take their
  // time from the worker. The first is to fork a game's process. The second is to end it, and to
  // write and upload its replica's file.
  Duration game_process_start{};
  Duration game_process_exit{};
  Duration datagram_receive = 2350ns;
  Duration peer_byte{};  // To handle the messages in a peer's datagram, however they are batched.
  Duration datagram_send = 500ns;
  // For each run of datagrams to one destination, which leaves in one system call.
  Duration send_batch = 6us;
};

}  // namespace tickwire
