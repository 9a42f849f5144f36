#pragma once

#include <map>
#include <thread>

#include "runtime/network/xdp/route_table.h"
#include "runtime/system/mailbox.h"

namespace tickwire {

// Answers from a RouteTable without blocking. A thread of its own makes the lookups.
class RouteCache {
 public:
  // A change in the kernel's tables takes effect after about this long at most.
  static constexpr Duration kEntryLifetime = 3s;

  explicit RouteCache(RouteTable table);
  RouteCache(const RouteCache&) = delete;
  RouteCache& operator=(const RouteCache&) = delete;
  ~RouteCache();

  // Returns null if the kernel must send the datagram, which also makes it resolve the next hop.
  // The result is valid until the next call.
  const FrameRoute* find_route(const IpAddress& local_ip, const IpAddress& destination_ip,
                               TimePoint now);

 private:
  struct Entry {
    std::optional<FrameRoute> route;
    TimePoint lookup_time{};
    bool is_lookup_pending = false;
  };
  // The destination and the local address as integers, which compare faster than arrays of bytes.
  using Key = std::array<std::uint64_t, 4>;

  void exchange_lookups(TimePoint now);
  void run_lookups(const std::stop_token& stop_token);

  std::map<Key, Entry> entries_;
  TimePoint next_exchange_time_;
  TimePoint next_purge_time_;
  bool has_new_requests_ = false;

  RouteTable table_;  // Used only on `thread_`.
  Mailbox<Key> requests_;
  Mailbox<std::pair<Key, Entry>> results_;
  WakeupEvent wakeup_;
  std::jthread thread_;
};

}  // namespace tickwire
