// Fetches a page of events from a primary, in parts if the whole page does not arrive. A throttled
// link drops the end of every large response, and a lossy one drops a datagram of most.
#pragma once

#include "node/replica/primary_calls.h"
#include "node/services/rpc.h"

namespace tickwire {

// Passes the primary's reply, or the error of the call, which is kUnavailable for a timeout.
using EventPartReader =
    std::function<void(const ReadEventsRequest&, Callback<Result<ServeResponse>>)>;

// Requests the whole page. Only after a timeout does it request smaller parts and join them, which
// is safe because saved events never change. Passes the last failure if not even one event arrives.
// No part is requested after `deadline`, so the page can then be short, but not empty.
void fetch_event_page(const Scheduler& scheduler, const ReadEventsRequest& request,
                      EventPartReader read_part, TimePoint deadline,
                      Callback<Result<ServeResponse>> callback);

}  // namespace tickwire
