#include "runtime/network/xdp/route_cache.h"

#include <bit>

namespace tickwire {
namespace {

// Lookups go to the thread in batches, at most this often.
constexpr Duration kExchangeInterval = 100ms;
// A route in use is looked up again at this age, so that it does not expire.
constexpr Duration kRefreshAge = 2s;
// Bounds the CPU time and the memory that datagrams from many addresses can cost.
constexpr std::size_t kMaxEntryCount = 8192;

}  // namespace

RouteCache::RouteCache(RouteTable table)
    : table_(std::move(table)),
      thread_([this](const std::stop_token& stop_token) { run_lookups(stop_token); }) {}

RouteCache::~RouteCache() {
  thread_.request_stop();
  wakeup_.notify();
}

void RouteCache::run_lookups(const std::stop_token& stop_token) {
  set_thread_name("routes");
  while (!stop_token.stop_requested()) {
    table_.read_device();
    for (const Key& key : requests_.take_all()) {
      const auto [destination_ip, local_ip] = std::bit_cast<std::array<IpAddress, 2>>(key);
      results_.push(
          {key, {table_.look_up_route(local_ip, destination_ip), read_monotonic_clock()}});
    }
    std::ignore = wakeup_.wait_until(kNever);
  }
}

void RouteCache::exchange_lookups(TimePoint now) {
  next_exchange_time_ = now + kExchangeInterval;
  for (const auto& [key, entry] : results_.take_all()) {
    entries_[key] = entry;
  }
  if (std::exchange(has_new_requests_, false)) {
    wakeup_.notify();
  }
  if (now >= next_purge_time_) {
    next_purge_time_ = now + kEntryLifetime;
    std::erase_if(entries_, [&](const auto& item) {
      return !item.second.is_lookup_pending && now >= item.second.lookup_time + kEntryLifetime;
    });
  }
}

const FrameRoute* RouteCache::find_route(const IpAddress& local_ip, const IpAddress& destination_ip,
                                         TimePoint now) {
  if (now >= next_exchange_time_) {
    exchange_lookups(now);
  }
  const auto key = std::bit_cast<Key>(std::array{destination_ip, local_ip});
  if (entries_.size() >= kMaxEntryCount && !entries_.contains(key)) {
    return nullptr;
  }
  Entry& entry = entries_[key];
  const Duration age = now - entry.lookup_time;
  if ((!entry.route || age >= kRefreshAge) && !std::exchange(entry.is_lookup_pending, true)) {
    requests_.push(key);
    has_new_requests_ = true;
  }
  return entry.route && age < kEntryLifetime ? &*entry.route : nullptr;
}

}  // namespace tickwire
