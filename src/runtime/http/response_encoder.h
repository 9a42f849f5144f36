// Queues the responses to the backend for the thread that encodes them.
#pragma once

#include "node/services/control.h"
#include "runtime/http/http_server.h"
#include "runtime/system/mailbox.h"

namespace tickwire {

// A full page of events takes several milliseconds, so other responses pass the queued pages.
class ResponseEncoder {
 public:
  struct Entry {
    ControlResponse response;
    HttpResponder responder;
    TimePoint deadline;  // A large page that is still queued then is replaced with kUnavailable.
    std::shared_ptr<void> reservation;  // See ResponseBudget.
  };

  // Thread-safe.
  void add_response(Entry entry);
  // Encodes and sends at least the responses that were queued before the call.
  void encode_responses();

 private:
  Mailbox<Entry> large_pages_;
  Mailbox<Entry> other_responses_;
};

}  // namespace tickwire
