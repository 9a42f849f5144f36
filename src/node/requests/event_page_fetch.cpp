#include "node/requests/event_page_fetch.h"

#include <algorithm>
#include <memory>

#include "node/services/event_page.h"

namespace tickwire {
namespace {

constexpr std::size_t kPartGrowthFactor = 4;

class EventPageFetch : public std::enable_shared_from_this<EventPageFetch> {
 public:
  EventPageFetch(const ReadEventsRequest& request, std::vector<EventPartReader> sources,
                 Callback<EventPage> handle_progress, Callback<Result<ServeResponse>> callback)
      : request_(request),
        sources_(std::move(sources)),
        handle_progress_(std::move(handle_progress)),
        callback_(std::move(callback)),
        builder_(request.limit),
        part_limit_(request.limit) {}

  void start(EventPage partial_page) {
    for (SavedEvent& event : partial_page.events) {
      ++event_count_;
      builder_.add_saved_event(std::move(event));
    }
    request_part();
  }

 private:
  void request_part() {
    part_limit_ = std::min(part_limit_, request_.limit - event_count_);
    ReadEventsRequest part = request_;
    part.first_sequence += event_count_;
    part.limit = part_limit_;
    part.wait_time = 0s;
    sources_[source_index_](part,
                            std::bind_front(&EventPageFetch::handle_response, shared_from_this()));
  }

  void handle_response(Result<ServeResponse> response) {
    if (response.is_ok() && std::holds_alternative<EventPage>(response->response.body)) {
      add_part(std::get<EventPage>(std::move(response->response.body)));
    } else if (response.get_status().get_code() == StatusCode::kUnavailable &&
               !std::exchange(has_timed_out_, true)) {
      slow_start_threshold_ = part_limit_ / kPartGrowthFactor;
      part_limit_ = 1;
      request_part();
    } else if (!start_next_source()) {
      callback_(std::move(response));
    }
  }

  void add_part(EventPage part) {
    for (SavedEvent& event : part.events) {
      ++event_count_;
      if (!builder_.add_saved_event(std::move(event))) {
        pass_page();
        return;
      }
    }
    if (!part.events.empty()) {
      handle_progress_(EventPageBuilder(builder_).take_page());
    }
    if (part.events.size() == part_limit_) {
      has_timed_out_ = false;
      // The limit keeps growing above the threshold, because a timeout may have had another cause.
      part_limit_ = std::max(std::min(kPartGrowthFactor * part_limit_, slow_start_threshold_),
                             part_limit_ + (part_limit_ / 16) + 1);
      request_part();
    } else if (!start_next_source()) {
      pass_page();
    }
  }

  bool start_next_source() {
    if (++source_index_ == sources_.size()) {
      return false;
    }
    has_timed_out_ = false;
    part_limit_ = request_.limit;
    request_part();
    return true;
  }

  void pass_page() {
    callback_(ServeResponse{ServeResponse::Outcome::kAnswered, {.body = builder_.take_page()}});
  }

  ReadEventsRequest request_;
  std::vector<EventPartReader> sources_;
  Callback<EventPage> handle_progress_;
  Callback<Result<ServeResponse>> callback_;
  EventPageBuilder builder_;
  std::size_t source_index_ = 0;
  std::size_t part_limit_;
  std::size_t slow_start_threshold_ = 0;
  std::size_t event_count_ = 0;
  bool has_timed_out_ = false;  // The previous call to this source has.
};

}  // namespace

void fetch_event_page(const ReadEventsRequest& request, std::vector<EventPartReader> sources,
                      Callback<EventPage> handle_progress, Callback<Result<ServeResponse>> callback,
                      EventPage partial_page) {
  std::make_shared<EventPageFetch>(request, std::move(sources), std::move(handle_progress),
                                   std::move(callback))
      ->start(std::move(partial_page));
}

}  // namespace tickwire
