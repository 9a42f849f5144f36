#pragma once

#include <functional>
#include <string_view>

#include "replication/store/config_store.h"
#include "tickwire/types.h"

namespace tickwire {

// Exists while the workers restore the records that the store has lost.
inline constexpr std::string_view kRollbackKey = "rollback";

// Asynchronous access to the configuration store.
class StoreClient {
 public:
  using Callback = std::function<void(const StoreResponse& response, TimePoint now)>;

  virtual ~StoreClient() = default;

  // Calls `callback` once, within seconds, and never before `submit` has returned. A failure is
  // delayed, so the caller may repeat its request at once.
  virtual void submit(StoreRequest request, Callback callback) = 0;
  // Returns whether the store has answered any request of this client within `max_age`. If not, it
  // makes sure that one is in progress, which all callers share.
  virtual bool poll_availability(Duration /*max_age*/) { return true; }
  // False if the last answer said that the store refuses writes. A match must then not stop for a
  // proposal, although the store answers its reads.
  [[nodiscard]] virtual bool accepts_writes() const { return true; }
  // Returns a key and its revision at a time when the store had lost no claim. A creation that
  // starts now must not commit unless the key still has it, and kRollbackKey is absent.
  [[nodiscard]] virtual std::optional<KeyRevision> get_creation_guard() const { return {}; }
};

}  // namespace tickwire
