#include "node/requests/event_page_fetch.h"

#include <algorithm>
#include <memory>

#include "node/services/event_page.h"

namespace tickwire {
namespace {

constexpr std::size_t kPartGrowthFactor = 4;

class EventPageFetch : public std::enable_shared_from_this<EventPageFetch> {
 public:
  EventPageFetch(const Scheduler& scheduler, const ReadEventsRequest& request,
                 EventPartReader read_part, TimePoint deadline,
                 Callback<Result<ServeResponse>> callback)
      : scheduler_(scheduler),
        request_(request),
        read_part_(std::move(read_part)),
        deadline_(deadline),
        callback_(std::move(callback)),
        builder_(request.limit),
        part_limit_(request.limit) {}

  void request_part() {
    part_limit_ = std::min(part_limit_, request_.limit - event_count_);
    read_part_({request_.match_id, request_.first_sequence + event_count_, part_limit_},
               std::bind_front(&EventPageFetch::handle_response, shared_from_this()));
  }

 private:
  void handle_response(Result<ServeResponse> response) {
    is_split_ |= response.get_status().get_code() == StatusCode::kUnavailable;
    if (!is_split_) {
      callback_(std::move(response));
    } else if (response.is_ok() && std::holds_alternative<EventPage>(response->response.body)) {
      add_part(std::get<EventPage>(std::move(response->response.body)));
    } else {
      handle_failure(std::move(response));
    }
  }

  void add_part(EventPage part) {
    bool is_complete = part.events.size() < part_limit_;
    bool is_full = false;
    for (SavedEvent& event : part.events) {
      if (is_full) {
        break;
      }
      is_full = !builder_.add_saved_event(std::move(event));
      is_complete |= is_full;
      ++event_count_;
    }
    if (is_complete || scheduler_.get_now() >= deadline_) {
      pass_page();
      return;
    }
    consecutive_failure_count_ = 0;
    // The limit keeps growing above the threshold, because a failure may have had another cause.
    part_limit_ = std::max(std::min(kPartGrowthFactor * part_limit_, slow_start_threshold_),
                           part_limit_ + (part_limit_ / 16) + 1);
    request_part();
  }

  void handle_failure(Result<ServeResponse> response) {
    const bool is_expired = scheduler_.get_now() >= deadline_;
    if (is_expired && event_count_ > 0) {
      pass_page();
    } else if (is_expired || ++consecutive_failure_count_ > 1) {
      callback_(std::move(response));
    } else {
      slow_start_threshold_ = part_limit_ / kPartGrowthFactor;
      part_limit_ = 1;
      request_part();
    }
  }

  void pass_page() {
    callback_(ServeResponse{ServeResponse::Outcome::kAnswered, {.body = builder_.take_page()}});
  }

  const Scheduler& scheduler_;
  ReadEventsRequest request_;
  EventPartReader read_part_;
  TimePoint deadline_;
  Callback<Result<ServeResponse>> callback_;
  EventPageBuilder builder_;
  std::size_t part_limit_;
  std::size_t slow_start_threshold_ = 0;
  std::size_t event_count_ = 0;
  std::size_t consecutive_failure_count_ = 0;
  bool is_split_ = false;
};

}  // namespace

void fetch_event_page(const Scheduler& scheduler, const ReadEventsRequest& request,
                      EventPartReader read_part, TimePoint deadline,
                      Callback<Result<ServeResponse>> callback) {
  std::make_shared<EventPageFetch>(scheduler, request, std::move(read_part), deadline,
                                   std::move(callback))
      ->request_part();
}

}  // namespace tickwire
