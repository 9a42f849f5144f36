// Fetches a page of events from other workers, in parts if the whole page does not arrive. A
// throttled link drops the end of every large response, and a lossy one drops a datagram of most.
#pragma once

#include "node/services/worker_context.h"

namespace tickwire {

struct EventPageSources {
  // Passes the source's response, or the error of the call, which is kUnavailable for a timeout.
  using ReadFunction = std::function<void(std::size_t source_index, const ReadEventsRequest&,
                                          const Callback<Result<ControlResponse>>&)>;

  std::size_t count = 1;  // All must have the same events.
  ReadFunction read_part;
};

// Requests the whole page from source 0. Only after a timeout does it request smaller parts and
// join them, changing the source after each failure. Passes an error if all sources in a row fail
// to send one event. No part is requested after `deadline`, so the page can then be incomplete. It
// is neither empty nor the last page in that case.
void fetch_event_page(WorkerContext& context, const ReadEventsRequest& request,
                      EventPageSources sources, TimePoint deadline,
                      Callback<Result<ControlResponse>> callback);

}  // namespace tickwire
