// Serves the reads of events. The waiting requests that are at the same event of a
// match share each read, and the control plane filters it, so a primary's work does not depend on
// their number.
#pragma once

#include "node/requests/event_read_queue.h"
#include "node/requests/event_type_cache.h"
#include "node/requests/waiter_table.h"

namespace tickwire {

class MatchLocator;

class EventReader {
 public:
  EventReader(ServiceContext& context, MatchLocator& locator)
      : context_(context), locator_(locator) {}

  void handle_request(const ReadEventsRequest& request, Callback<ControlResponse> respond);
  void finish_requests(const Status& status) { waiters_.finish_all(status); }

 private:
  struct Key {
    std::string match_id;
    std::optional<Incarnation> incarnation;
    std::optional<std::uint64_t> result_revision;
    EventSequence sequence = 0;
    bool is_read_only = false;
    bool needs_layouts = false;
    std::uint64_t unshared_id = 0;  // A request that does not wait gets reads of its own.
    auto operator<=>(const Key&) const = default;
  };
  struct Waiter {
    TimePoint end_time;
    // Until then it reads further full pages, even if it has an event or does not wait.
    TimePoint scan_end_time;
    Callback<ControlResponse> respond;
    std::size_t limit = 0;
    std::vector<std::string> types;
    bool is_decoded = false;
    EventPage page;
    std::uint64_t last_stale_read = 0;  // The reads up to this number started before the request.
    std::size_t byte_count = 0;
    bool has_read = false;

    // Returns false if the page can take nothing after `source`.
    Result<bool> append_events(const EventPage& source, const EventLayouts* layouts);
    void finish(const Status& status) const;
  };

  // The second argument is the match's build.
  using ReadCallback = std::function<void(ControlResponse, const std::string&)>;

  void forward_read(const ReadEventsRequest& request, bool is_internal, ReadCallback respond);
  void start_read(const Key& key, Duration hold_time, std::size_t limit = kMaxPageSize);
  void handle_page(const Key& key, std::uint64_t read_number, TimePoint retry_time,
                   const ControlResponse& response, const std::string& build);

  ServiceContext& context_;
  MatchLocator& locator_;
  WaiterTable<Key, Waiter> waiters_{context_.scheduler};
  EventReadQueue queue_{context_.scheduler};
  EventTypeCache event_types_{context_};
  std::uint64_t last_unshared_id_ = 0;
  std::uint64_t last_read_number_ = 0;
};

}  // namespace tickwire
