#include "node/requests/event_reader.h"

#include <charconv>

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

// False for a running match's saved events, which never change, and for an error that is retried.
bool may_become_outdated(const ControlResponse& response) {
  const auto* const page = std::get_if<EventPage>(&response.body);
  return page != nullptr ? page->result_revision > 0 || page->is_last_page
                         : response.status.get_code() != StatusCode::kUnavailable;
}

std::optional<std::uint16_t> parse_type_index(const std::string& text) {
  std::uint16_t index = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), index);
  return error == std::errc() && end == text.data() + text.size() ? std::optional(index)
                                                                  : std::nullopt;
}

// `layouts` may be null if all `types` are indices.
Result<std::vector<std::uint16_t>> resolve_types(const std::vector<std::string>& types,
                                                 const EventLayouts* layouts) {
  std::vector<std::uint16_t> indices;
  for (const std::string& type : types) {
    if (const std::optional<std::uint16_t> index = parse_type_index(type)) {
      indices.push_back(*index);
      continue;
    }
    const auto entry = std::ranges::find_if(
        *layouts, [&](const auto& layout) { return layout.second.name == type; });
    if (entry == layouts->end()) {
      return make_error(StatusCode::kInvalidArgument, R"(the match's build has no event type "{}")",
                        type);
    }
    indices.push_back(entry->first);
  }
  return indices;
}

void decode_event(SavedEvent& saved, const EventLayouts& layouts) {
  if (const auto entry = layouts.find(saved.event.type.index); entry != layouts.end()) {
    saved.name = entry->second.name;
    saved.fields = entry->second.decode_payload(saved.event.payload);
  }
}

}  // namespace

Result<bool> EventReader::Waiter::append_events(const EventPage& source,
                                                const EventLayouts* layouts) {
  const Result<std::vector<std::uint16_t>> indices = resolve_types(types, layouts);
  TICKWIRE_RETURN_IF_ERROR(indices);
  // The events of a page must all belong to the revision that it names.
  if (has_read && source.result_revision != page.result_revision && page.result_revision != 0) {
    return false;
  }
  has_read = true;
  page.result_revision = source.result_revision;
  page.may_lack_events = source.may_lack_events;
  const std::size_t max_byte_count = EventPageBuilder::get_max_byte_count(limit);
  for (const SavedEvent& saved : source.events) {
    if (types.empty() || std::ranges::count(*indices, saved.event.type.index) > 0) {
      if (page.events.size() == limit || byte_count >= max_byte_count) {
        return false;
      }
      page.events.push_back(saved);
      if (is_decoded) {
        decode_event(page.events.back(), *layouts);
      }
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
  if (request.wait_time == 0s && request.types.empty() && !request.is_decoded &&
      request.limit <= kMaxPageSize) {
    forward_read(request, /*is_internal=*/false,
                 [first = request.first_sequence, respond = std::move(respond)](
                     ControlResponse response, const std::string& /*build*/) {
                   if (auto* const page = std::get_if<EventPage>(&response.body)) {
                     page->next_sequence = first + page->events.size();
                   }
                   respond(std::move(response));
                 });
    return;
  }
  const Key key{request.match_id,
                request.incarnation,
                request.result_revision,
                request.first_sequence,
                request.is_read_only,
                request.is_decoded ||
                    !std::ranges::all_of(
                        request.types,
                        [](const std::string& type) { return parse_type_index(type).has_value(); }),
                request.wait_time > 0s ? 0 : ++last_unshared_id_};
  const TimePoint now = context_.get_now();
  if (waiters_.add_waiter(key, {.end_time = now + request.wait_time,
                                .scan_end_time = now + kMaxScanTime,
                                .respond = std::move(respond),
                                .limit = request.limit,
                                .types = request.types,
                                .is_decoded = request.is_decoded,
                                .page = {.next_sequence = request.first_sequence},
                                .last_stale_read = last_read_number_})) {
    start_read(key, 0s);
  }
}

void EventReader::start_read(const Key& key, Duration hold_time, std::size_t limit) {
  if (!waiters_.has_waiters(key)) {
    waiters_.take_group(key);
    return;
  }
  forward_read({key.match_id,
                key.sequence,
                limit,
                key.incarnation,
                key.result_revision,
                hold_time,
                {},
                false,
                key.is_read_only},
               /*is_internal=*/true,
               std::bind_front(&EventReader::handle_page, this, key, ++last_read_number_,
                               context_.get_now() + hold_time));
}

void EventReader::forward_read(const ReadEventsRequest& request, bool is_internal,
                               ReadCallback respond) {
  struct ReadState {
    const Operation* operation = nullptr;
    std::function<void()> release_slot = [] {};
  };
  const auto state = std::make_shared<ReadState>();
  const auto operation = std::make_shared<Operation>(
      context_, [state, respond = std::move(respond)](ControlResponse response) {
        state->release_slot();
        respond(std::move(response), state->operation->get_build());
      });
  state->operation = operation.get();
  if (is_internal) {
    operation->mark_internal_read();
  }
  operation->set_deadline(context_.get_now() + kRequestTimeout);
  operation->schedule_timeout();
  if (request.wait_time > 0s) {  // The primary holds this read, and it rarely gets a full page.
    forward_request(context_, locator_, request, operation);
    return;
  }
  queue_.submit_read(request.match_id, [=, this](std::function<void()> release_slot) {
    if (operation->is_complete()) {
      return false;
    }
    state->release_slot = std::move(release_slot);
    forward_request(context_, locator_, request, operation);
    return true;
  });
}

// `retry_time` paces the reads that nobody holds, such as those of an unresolved match.
void EventReader::handle_page(const Key& key, std::uint64_t read_number, TimePoint retry_time,
                              const ControlResponse& response, const std::string& build) {
  const auto* const page = std::get_if<EventPage>(&response.body);
  const EventLayouts* const layouts = event_types_.find_layouts(build);
  if (page != nullptr && layouts == nullptr && key.needs_layouts) {
    event_types_.load_layouts(build, [=, this](const Status& status) {
      handle_page(key, read_number, retry_time, status.is_ok() ? response : ControlResponse{status},
                  build);
    });
    return;
  }
  const bool is_scanning = page != nullptr && has_successor(*page);
  Key next_key = key;
  next_key.sequence += page != nullptr ? page->events.size() : 0;
  bool is_new_group = false;
  std::size_t scan_limit = kMaxPageSize;
  bool needs_new_read = false;
  for (auto& [id, waiter] : waiters_.take_group(key)) {
    // The match may have been created, or its result changed, between the read and the request.
    if (read_number <= waiter.last_stale_read && may_become_outdated(response)) {
      std::ignore = waiters_.return_waiter(key, id, std::move(waiter));
      needs_new_read = true;
      continue;
    }
    const Result<bool> can_continue = page != nullptr
                                          ? waiter.append_events(*page, layouts)
                                          : response.status.get_code() == StatusCode::kUnavailable;
    if (!can_continue.is_ok()) {
      waiter.finish(can_continue.get_status());
    } else if (*can_continue && ((is_scanning && context_.get_now() < waiter.scan_end_time) ||
                                 (waiter.page.events.empty() && !waiters_.has_expired(waiter)))) {
      // A read of the store takes several round trips, whatever its size.
      if (is_scanning && page->result_revision > 0) {
        scan_limit = std::max(scan_limit, waiter.limit - waiter.page.events.size());
      }
      is_new_group |= waiters_.return_waiter(next_key, id, std::move(waiter));
    } else {
      waiter.finish(response.status);
    }
  }
  if (needs_new_read) {
    start_read(key, 0s);
  }
  if (!is_new_group || (needs_new_read && next_key == key)) {
    return;
  }
  TimePoint time = context_.get_now();
  if (!is_scanning) {
    waiters_.set_idle(next_key, response.status);
    time = std::max(time + kMinReadInterval, next_key == key ? retry_time : time);
  }
  context_.scheduler.run_at(time, [=, this] {
    is_scanning ? start_read(next_key, 0s, scan_limit) : start_read(next_key, kMaxHoldTime);
  });
}

}  // namespace tickwire
