// How much of the stream since its baseline a snapshot repeats.
#pragma once

#include <cstdint>

namespace tickwire {

struct Redundancy {
  // The payload is enough for a client that has one of the `depth` previous views that were encoded
  // for it. One that has missed them all needs several payloads. With 0, the baseline is enough,
  // and the sizes do not apply.
  std::uint8_t depth = 0;
  // The payload repeats more than `depth` chunks while it stays within this size.
  std::uint16_t repair_size = 0;
  // It repeats a little less if it then has this size, and so needs no second datagram.
  std::uint16_t target_size = 0;
  // A new primary may start the stream at the baseline, and repeat all of it until the first
  // acknowledgement. That takes a third of the time of standalone chunks, but more bytes.
  bool may_inherit_baseline = false;
};

}  // namespace tickwire
