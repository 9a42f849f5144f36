// The producer's side of an AF_XDP socket's send ring.
#pragma once

#include <xdp/xsk.h>

#include <algorithm>
#include <cerrno>
#include <span>

#include "tickwire/status.h"

namespace tickwire {

// In copy mode, Linux 6.1 publishes the consumer index only once it has sent all entries that it
// has fetched. So a completed frame may still occupy its entry, and an unchanged index does not
// mean that nothing was sent.
class XdpSendRing {
 public:
  // The kernel's limit for one sendto in copy mode.
  static constexpr std::uint32_t kFramesPerCall = 32;

  explicit XdpSendRing(xsk_ring_prod& ring) : ring_(ring) {}

  [[nodiscard]] bool has_free_entries(std::uint32_t count) {
    return xsk_prod_nb_free(&ring_, count) >= count;
  }

  // Requires has_free_entries(frames.size()).
  void submit_frames(std::span<const xdp_desc> frames) {
    std::uint32_t ring_index = 0;
    check(xsk_ring_prod__reserve(&ring_, frames.size(), &ring_index) == frames.size(),
          "submit_frames requires has_free_entries");
    for (const xdp_desc& frame : frames) {
      *xsk_ring_prod__tx_desc(&ring_, ring_index++) = frame;
    }
    xsk_ring_prod__submit(&ring_, frames.size());
  }

  // Repeats `call_sendto`, which returns 0 or errno, as often as the submitted frames require.
  // Frames that the device refuses stay in the ring for the next call.
  template <class Function>
  void send_frames(const Function& call_sendto) {
    std::uint32_t used_count = count_used_entries();
    for (std::uint32_t remaining_count = used_count;
         remaining_count > 0 && xsk_ring_prod__needs_wakeup(&ring_) != 0;) {
      const int error = call_sendto();
      if (error != EAGAIN && error != EBUSY) {
        return;
      }
      // EAGAIN: a full batch was sent, or the device is busy. EBUSY: the device dropped a frame.
      remaining_count -= std::min(remaining_count, error == EAGAIN ? kFramesPerCall : 1);
      if (const std::uint32_t count = count_used_entries(); count < used_count) {
        remaining_count = used_count = count;
      }
    }
  }

 private:
  std::uint32_t count_used_entries() { return ring_.size - xsk_prod_nb_free(&ring_, ring_.size); }

  xsk_ring_prod& ring_;
};

}  // namespace tickwire
