// Bounds the time for which an API request waits for a worker that may never answer.
#pragma once

#include <map>

#include "common/time.h"
#include "runtime/http/http_server.h"

namespace tickwire {

// Not thread-safe. Request ids must increase with time.
class PendingResponses {
 public:
  void add_request(std::uint64_t request_id, HttpResponder responder, TimePoint now);
  // Does nothing if the request has expired.
  void send_response(std::uint64_t request_id, HttpResponse response);
  // Answers the requests whose timeout has passed with status 503.
  void expire_requests(TimePoint now);

 private:
  struct Request {
    HttpResponder responder;
    TimePoint deadline;
  };

  std::map<std::uint64_t, Request> requests_;
};

}  // namespace tickwire
