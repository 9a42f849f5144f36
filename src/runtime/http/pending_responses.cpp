#include "runtime/http/pending_responses.h"

#include "runtime/http/api_codec.h"

namespace tickwire {
namespace {

// Above a worker's own timeout, and below the API's 5 s by the interval of the supervisor's loop.
constexpr Duration kResponseTimeout = 4700ms;

}  // namespace

void PendingResponses::add_request(std::uint64_t request_id, HttpResponder responder,
                                   bool is_creation, TimePoint now) {
  requests_.emplace(request_id, Request{std::move(responder), now + kResponseTimeout, is_creation});
}

void PendingResponses::send_response(std::uint64_t request_id, HttpResponse response) {
  if (const auto entry = requests_.extract(request_id)) {
    entry.mapped().responder(std::move(response));
  }
}

void PendingResponses::expire_requests(
    TimePoint now, const std::function<bool(std::uint64_t request_id)>& is_worker_silent) {
  for (auto next = requests_.begin(); next != requests_.end() && next->second.deadline <= now;) {
    const auto& [request_id, request] = *next++;
    if (!request.is_creation || is_worker_silent(request_id)) {
      send_response(request_id,
                    make_error_response(
                        {StatusCode::kUnavailable, "the worker that took the request is stalled"}));
    }
  }
}

}  // namespace tickwire
