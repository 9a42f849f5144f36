// Bounds the time for which an API request waits for a worker that may never answer.
#pragma once

#include <functional>
#include <map>

#include "common/time.h"
#include "runtime/http/http_server.h"

namespace tickwire {

// Not thread-safe. Request ids must increase with time.
class PendingResponses {
 public:
  // A creation may wait for its game to load, so it expires only while its worker is silent.
  void add_request(std::uint64_t request_id, HttpResponder responder, bool is_creation,
                   TimePoint now);
  // Does nothing if the request has expired.
  void send_response(std::uint64_t request_id, HttpResponse response);
  // Answers the requests whose timeout has passed with status 503.
  void expire_requests(TimePoint now,
                       const std::function<bool(std::uint64_t request_id)>& is_worker_silent);

 private:
  struct Request {
    HttpResponder responder;
    TimePoint deadline;
    bool is_creation = false;
  };

  std::map<std::uint64_t, Request> requests_;
};

}  // namespace tickwire
