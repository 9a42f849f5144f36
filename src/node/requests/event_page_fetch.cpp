#include "node/control/event_page_fetch.h"

#include <algorithm>
#include <memory>

#include "node/control/event_page.h"

namespace tickwire {
namespace {

constexpr std::size_t kPartGrowthFactor = 4;

class EventPageFetch : public std::enable_shared_from_this<EventPageFetch> {
 public:
  EventPageFetch(WorkerContext& context, const ReadEventsRequest& request, EventPageSources sources,
                 TimePoint deadline, Callback<Result<ControlResponse>> callback)
      : context_(context),
        request_(request),
        sources_(std::move(sources)),
        deadline_(deadline),
        callback_(std::move(callback)),
        builder_(request.limit),
        part_limit_(request.limit) {}

  void request_part() {
    part_limit_ = std::min(part_limit_, request_.limit - event_count_);
    sources_.read_part(source_index_,
                       {request_.match_id, request_.first_sequence + event_count_, part_limit_},
                       std::bind_front(&EventPageFetch::handle_response, shared_from_this()));
  }

 private:
  void handle_response(Result<ControlResponse> response) {
    is_split_ |= response.get_status().get_code() == StatusCode::kUnavailable;
    if (!is_split_) {
      callback_(std::move(response));
    } else if (response.is_ok() && std::holds_alternative<EventPage>(response->body)) {
      add_part(std::get<EventPage>(std::move(response->body)));
    } else {
      handle_failure(std::move(response));
    }
  }

  void add_part(EventPage part) {
    bool is_complete = part.is_last_page || part.events.size() < part_limit_;
    bool is_full = false;
    for (SavedEvent& event : part.events) {
      if (is_full) {
        part.is_last_page = false;
        break;
      }
      is_full = !builder_.add_saved_event(std::move(event));
      is_complete |= is_full;
      ++event_count_;
    }
    if (is_complete || context_.get_now() >= deadline_) {
      pass_page(part.is_last_page);
      return;
    }
    consecutive_failure_count_ = 0;
    // The limit keeps growing above the threshold, because a failure may have had another cause.
    part_limit_ = std::max(std::min(kPartGrowthFactor * part_limit_, slow_start_threshold_),
                           part_limit_ + (part_limit_ / 16) + 1);
    request_part();
  }

  void handle_failure(Result<ControlResponse> response) {
    const bool is_expired = context_.get_now() >= deadline_;
    if (is_expired && event_count_ > 0) {
      pass_page(false);
    } else if (is_expired || ++consecutive_failure_count_ > sources_.count) {
      callback_(std::move(response));
    } else {
      if (consecutive_failure_count_ == 1) {
        slow_start_threshold_ = part_limit_ / kPartGrowthFactor;
      }
      part_limit_ = 1;
      source_index_ = (source_index_ + 1) % sources_.count;
      request_part();
    }
  }

  void pass_page(bool is_last_page) {
    EventPage page = builder_.take_page();
    page.is_last_page = is_last_page;
    callback_(ControlResponse{.body = std::move(page)});
  }

  WorkerContext& context_;
  ReadEventsRequest request_;
  EventPageSources sources_;
  TimePoint deadline_;
  Callback<Result<ControlResponse>> callback_;
  EventPageBuilder builder_;
  std::size_t part_limit_;
  std::size_t slow_start_threshold_ = 0;
  std::size_t event_count_ = 0;
  std::size_t source_index_ = 0;
  std::size_t consecutive_failure_count_ = 0;
  bool is_split_ = false;
};

}  // namespace

void fetch_event_page(WorkerContext& context, const ReadEventsRequest& request,
                      EventPageSources sources, TimePoint deadline,
                      Callback<Result<ControlResponse>> callback) {
  std::make_shared<EventPageFetch>(context, request, std::move(sources), deadline,
                                   std::move(callback))
      ->request_part();
}

}  // namespace tickwire
