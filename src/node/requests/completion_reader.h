// Serves the completion feed. However many requests wait, the node polls only the feed's head.
#pragma once

#include "node/requests/waiter_table.h"

namespace tickwire {

class CompletionReader {
 public:
  explicit CompletionReader(ServiceContext& context) : context_(context) {}

  void handle_request(const ReadCompletionsRequest& request, Callback<ControlResponse> respond);
  void finish_requests(const Status& status) { waiters_.finish_all(status); }

 private:
  struct Key {
    FeedCursor cursor;
    bool includes_acknowledged = false;
    std::size_t limit = 0;
    std::uint64_t unshared_id = 0;  // A request that does not wait gets a read of its own.
    auto operator<=>(const Key&) const = default;
  };
  struct Waiter {
    TimePoint end_time;
    Callback<ControlResponse> respond;
    CompletionPage page;                // Has entries only when the waiter finishes.
    std::uint64_t last_stale_read = 0;  // The number of the last read before the request.

    void finish(const Status& status);
  };

  void start_read(const Key& key);
  void handle_page(const Key& key, std::uint64_t read_number,
                   const Result<StoredCompletions>& stored);
  void poll_head();
  void handle_head(const Result<FeedHead>& head);

  ServiceContext& context_;
  WaiterTable<Key, Waiter> waiters_{context_.scheduler};
  std::vector<Key> idle_keys_;  // Of the groups that wait for the head to move.
  std::uint64_t last_read_number_ = 0;
  std::uint64_t last_unshared_id_ = 0;
  std::optional<FeedCursor> idle_head_;  // At which all idle groups are, if they agree.
  TimePoint refresh_time_;
  bool is_polling_ = false;
  bool includes_acknowledged_ = false;  // For any of the idle groups.
};

}  // namespace tickwire
