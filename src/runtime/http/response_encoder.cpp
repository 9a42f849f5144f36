#include "runtime/http/response_encoder.h"

#include "runtime/http/api_codec.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxSmallPageEventCount = 64;

void send_response(const ResponseEncoder::Entry& entry, const ControlResponse& response) {
  HttpResponse http_response = encode_control_response(response);
  http_response.reservation = entry.reservation;
  entry.responder(std::move(http_response));
}

}  // namespace

void ResponseEncoder::add_response(Entry entry) {
  const auto* const page = std::get_if<EventPage>(&entry.response.body);
  const bool is_large = page != nullptr && page->events.size() > kMaxSmallPageEventCount;
  (is_large ? large_pages_ : other_responses_).push(std::move(entry));
}

void ResponseEncoder::encode_responses() {
  const auto send_other_responses = [this] {
    for (const Entry& entry : other_responses_.take_all()) {
      send_response(entry, entry.response);
    }
  };
  send_other_responses();
  for (const Entry& entry : large_pages_.take_all()) {
    if (read_monotonic_clock() < entry.deadline) {
      send_response(entry, entry.response);
    } else {
      send_response(entry, {Status(StatusCode::kUnavailable,
                                   "this node has too many pages of events to encode")});
    }
    send_other_responses();
  }
}

}  // namespace tickwire
