#pragma once

#include "common/serialization.h"

namespace tickwire {

// What a primary has measured of the path to one client.
struct PlayerLink {
  Duration round_trip_time{};     // 0 until it is measured.
  double loss_rate = 0;           // Of the datagrams to the client.
  std::size_t snapshot_rate = 0;  // The snapshots sent in the last second.

  TICKWIRE_FIELDS(round_trip_time, loss_rate, snapshot_rate)
};

}  // namespace tickwire
