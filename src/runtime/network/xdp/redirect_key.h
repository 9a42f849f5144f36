// Shared by the XDP program, which is C, and its loader.
#pragma once

#include <linux/types.h>

// A destination whose datagrams go to the AF_XDP socket of a queue, if they arrive on that queue.
struct TickwireRedirectKey {
  __u8 ip[16];  // NOLINT(modernize-avoid-c-arrays): as in tickwire::Address.
  __u16 port;
  __u16 queue_index;
};
