// The requests that wait for something to read. Those with the same key share their reads.
#pragma once

#include <map>

#include "common/error.h"
#include "node/requests/operation.h"
#include "node/services/control.h"
#include "node/services/service_context.h"

namespace tickwire {

// A Waiter has `TimePoint end_time` and `void finish(const Status&)`, which sends its response.
template <class Key, class Waiter>
class WaiterTable {
 public:
  using Waiters = std::map<std::uint64_t, Waiter>;

  explicit WaiterTable(Scheduler& scheduler) : scheduler_(scheduler) {}

  // Returns true if the group is new. The caller then reads for it, and calls `take_group`.
  [[nodiscard]] bool add_waiter(const Key& key, Waiter waiter) {
    const std::uint64_t id = ++last_id_;
    scheduler_.run_at(waiter.end_time, [this, id] { handle_end_time(id); });
    return return_waiter(key, id, std::move(waiter));
  }

  // The same for a waiter from `take_group`. If it has expired, it waits for the group's next read.
  [[nodiscard]] bool return_waiter(const Key& key, std::uint64_t id, Waiter waiter) {
    const auto [group, is_new] = groups_.try_emplace(key);
    group->second.waiters.emplace(id, std::move(waiter));
    groups_by_waiter_[id] = &group->second;
    return is_new;
  }

  // A read has found nothing or has failed, so the group's waiters finish with `status` at their
  // end time. Otherwise they wait for `take_group`.
  void set_idle(const Key& key, const Status& status) { groups_.at(key).idle_status = status; }

  Waiters take_group(const Key& key) {
    Waiters waiters = std::move(groups_.extract(key).mapped().waiters);
    for (const auto& [id, waiter] : waiters) {
      groups_by_waiter_.erase(id);
    }
    return waiters;
  }

  [[nodiscard]] bool has_waiters(const Key& key) const { return !groups_.at(key).waiters.empty(); }
  [[nodiscard]] bool has_expired(const Waiter& waiter) const {
    return waiter.end_time <= scheduler_.get_now();
  }

  // For a node that stops. The groups remain until they are taken.
  void finish_all(const Status& status) {
    groups_by_waiter_.clear();
    for (auto& [key, group] : groups_) {
      for (auto& [id, waiter] : std::exchange(group.waiters, {})) {
        waiter.finish(group.idle_status.value_or(status));
      }
    }
  }

 private:
  struct Group {
    Waiters waiters;
    std::optional<Status> idle_status;
  };

  // A waiter can need several reads in a row, but gets one kRequestTimeout for all of them.
  void handle_end_time(std::uint64_t id) {
    const auto entry = groups_by_waiter_.find(id);
    if (entry == groups_by_waiter_.end()) {
      return;
    }
    if (const std::optional<Status>& idle_status = entry->second->idle_status) {
      finish_waiter(id, *idle_status);
      return;
    }
    scheduler_.run_after(kRequestTimeout, [this, id] {
      if (groups_by_waiter_.contains(id)) {
        finish_waiter(id, make_error(StatusCode::kUnavailable,
                                     "the read has not finished within {} ms after wait_s",
                                     kRequestTimeout / 1ms));
      }
    });
  }

  void finish_waiter(std::uint64_t id, const Status& status) {
    groups_by_waiter_.extract(id).mapped()->waiters.extract(id).mapped().finish(status);
  }

  Scheduler& scheduler_;
  std::map<Key, Group> groups_;
  std::map<std::uint64_t, Group*> groups_by_waiter_;
  std::uint64_t last_id_ = 0;
};

}  // namespace tickwire
