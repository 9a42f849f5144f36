#include "node/requests/event_reader.h"

#include "node/replica/primary_calls.h"
#include "node/requests/forwarding.h"
#include "node/services/event_page.h"

namespace tickwire {
namespace {

// Bounds the rate of a group's reads while it follows a running match.
constexpr Duration kMinReadInterval = 25ms;
constexpr Duration kMaxScanTime = 2s;

// True if more events are probably saved already.
bool has_successor(const EventPage& page) {
  std::size_t byte_count = 0;
  for (const SavedEvent& saved : page.events) {
    byte_count += EventPageBuilder::count_bytes(saved);
  }
  return !page.events.empty() && (page.result_revision > 0 || page.events.size() == kMaxPageSize ||
                                  2 * byte_count > EventPageBuilder::kMaxPageBytes);
}

}  // namespace

bool EventReader::Waiter::append_events(const EventPage& source) {
  // The events of a page must all belong to the revision that it names.
  if (has_read && source.result_revision != page.result_revision && page.result_revision != 0) {
    return false;
  }
  has_read = true;
  page.result_revision = source.result_revision;
  page.may_lack_events = source.may_lack_events;
  for (const SavedEvent& saved : source.events) {
    if (types.empty() || std::ranges::count(types, saved.event.type) > 0) {
      if (page.events.size() == limit || byte_count >= EventPageBuilder::kMaxPageBytes) {
        return false;
      }
      page.events.push_back(saved);
      byte_count += EventPageBuilder::count_bytes(saved);
    }
    page.next_sequence = saved.event.sequence + 1;
  }
  page.is_last_page = source.is_last_page;
  return !page.is_last_page;
}

// The next request gets the error, if it persists.
void EventReader::Waiter::finish(const Status& status) const {
  respond(status.is_ok() || !page.events.empty() ? ControlResponse{.body = page}
                                                 : ControlResponse{status});
}

void EventReader::handle_request(const ReadEventsRequest& request,
                                 Callback<ControlResponse> respond) {
  if (request.wait_time == 0s && request.types.empty()) {
    forward_read(request, [first = request.first_sequence,
                           respond = std::move(respond)](ControlResponse response) {
      if (auto* const page = std::get_if<EventPage>(&response.body)) {
        page->next_sequence = first + page->events.size();
      }
      respond(std::move(response));
    });
    return;
  }
  const Key key{request.match_id, request.incarnation, request.result_revision,
                request.first_sequence, request.wait_time > 0s ? 0 : ++last_unshared_id_};
  const TimePoint now = context_.get_now();
  if (waiters_.add_waiter(key, {.end_time = now + request.wait_time,
                                .scan_end_time = now + std::max(request.wait_time, kMaxScanTime),
                                .respond = std::move(respond),
                                .limit = request.limit,
                                .types = request.types,
                                .page = {.next_sequence = request.first_sequence}})) {
    start_read(key, 0s);
  }
}

void EventReader::start_read(const Key& key, Duration hold_time) {
  if (!waiters_.has_waiters(key)) {
    waiters_.take_group(key);
    return;
  }
  forward_read(
      {key.match_id, key.sequence, kMaxPageSize, key.incarnation, key.result_revision, hold_time},
      std::bind_front(&EventReader::handle_page, this, key, context_.get_now() + hold_time));
}

void EventReader::forward_read(const ReadEventsRequest& request,
                               Callback<ControlResponse> respond) {
  const auto operation = std::make_shared<Operation>(context_, std::move(respond));
  operation->schedule_timeout();
  forward_request(context_, locator_, request, operation);
}

// `retry_time` paces the reads that nobody holds, such as those of an unresolved match.
void EventReader::handle_page(const Key& key, TimePoint retry_time,
                              const ControlResponse& response) {
  const auto* const page = std::get_if<EventPage>(&response.body);
  const bool is_scanning = page != nullptr && has_successor(*page);
  Key next_key = key;
  next_key.sequence += page != nullptr ? page->events.size() : 0;
  bool is_new_group = false;
  for (auto& [id, waiter] : waiters_.take_group(key)) {
    const bool can_continue = page != nullptr
                                  ? waiter.append_events(*page)
                                  : response.status.get_code() == StatusCode::kUnavailable;
    if (can_continue &&
        (is_scanning ? context_.get_now() < waiter.scan_end_time
                     : waiter.page.events.empty() && !waiters_.has_expired(waiter))) {
      is_new_group |= waiters_.return_waiter(next_key, id, std::move(waiter));
    } else {
      waiter.finish(response.status);
    }
  }
  if (!is_new_group) {
    return;
  }
  TimePoint time = context_.get_now();
  if (!is_scanning) {
    waiters_.set_idle(next_key, response.status);
    time = std::max(time + kMinReadInterval, next_key == key ? retry_time : time);
  }
  context_.scheduler.run_at(time,
                            [=, this] { start_read(next_key, is_scanning ? 0s : kMaxHoldTime); });
}

}  // namespace tickwire
