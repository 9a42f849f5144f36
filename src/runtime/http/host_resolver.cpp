#include "runtime/http/host_resolver.h"

#include <fmt/format.h>
#include <netdb.h>

#include <array>

#include "common/error.h"
#include "runtime/system/detached_thread.h"

namespace tickwire {
namespace {

constexpr Duration kRefreshInterval = 1s;

HostResolver::Addresses look_up_addresses(const std::string& host) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* first = nullptr;
  if (const int code = getaddrinfo(host.c_str(), nullptr, &hints, &first); code != 0) {
    return make_error(StatusCode::kUnavailable, "cannot resolve the host name {}: {}", host,
                      gai_strerror(code));
  }
  std::vector<std::string> addresses;
  for (const addrinfo* entry = first; entry != nullptr; entry = entry->ai_next) {
    std::array<char, NI_MAXHOST> text{};
    getnameinfo(entry->ai_addr, entry->ai_addrlen, text.data(), text.size(), nullptr, 0,
                NI_NUMERICHOST);
    addresses.push_back(entry->ai_family == AF_INET6 ? fmt::format("[{}]", text.data())
                                                     : text.data());
  }
  freeaddrinfo(first);
  return fmt::format("{}", fmt::join(addresses, ","));
}

}  // namespace

std::optional<HostResolver::Addresses> HostResolver::poll_addresses(const std::string& host,
                                                                    TimePoint now) {
  Entry& entry = entries_[host];
  if (entry.lookup.valid() && entry.lookup.wait_for(0s) == std::future_status::ready) {
    Addresses addresses = entry.lookup.get();
    if (addresses.is_ok() || !entry.addresses || !entry.addresses->is_ok()) {
      entry.addresses = std::move(addresses);
    }
  }
  if (!entry.lookup.valid() && now >= entry.refresh_time) {
    entry.refresh_time = now + kRefreshInterval;
    std::packaged_task<Addresses()> task([host] { return look_up_addresses(host); });
    entry.lookup = task.get_future();
    // getaddrinfo cannot be cancelled, so a join would last until DNS times out.
    if (!start_detached_thread(std::move(task))) {
      entry.lookup = {};
      entry.addresses = entry.addresses.value_or(make_error(
          StatusCode::kUnavailable, "cannot start a thread to resolve the host name {}", host));
    }
  }
  return entry.addresses;
}

}  // namespace tickwire
