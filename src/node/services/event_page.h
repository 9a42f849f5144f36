#pragma once

#include "match/frame.h"
#include "node/services/control.h"

namespace tickwire {

// Collects the events of one EventPage, up to a count and to a size that fits a peer message.
class EventPageBuilder {
 public:
  static constexpr std::size_t kMaxPageBytes = 65536;

  // A page that no peer message carries may have a higher `max_byte_count`.
  explicit EventPageBuilder(std::size_t limit, std::size_t max_byte_count = kMaxPageBytes)
      : limit_(limit), max_byte_count_(max_byte_count) {}

  // Returns the size of the page that answers a backend's request with `limit`.
  static std::size_t get_max_byte_count(std::size_t limit) {
    return kMaxPageBytes * std::max(limit, kMaxPageSize) / kMaxPageSize;
  }

  static std::size_t count_bytes(const SavedEvent& saved) {
    return saved.event.payload.size() + kEventOverheadBytes;
  }

  // Returns false if the page is now full.
  bool add_event(const EventView& event) {
    return add_saved_event({event.to_event(), event.audience});
  }
  bool add_saved_event(SavedEvent saved) {
    byte_count_ += count_bytes(saved);
    page_.events.push_back(std::move(saved));
    return page_.events.size() < limit_ && byte_count_ < max_byte_count_;
  }
  EventPage take_page() { return std::move(page_); }

 private:
  static constexpr std::size_t kEventOverheadBytes = 24;

  std::size_t limit_;
  std::size_t max_byte_count_;
  std::size_t byte_count_ = 0;
  EventPage page_;
};

}  // namespace tickwire
