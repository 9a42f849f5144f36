// Fetches a page of events of a running match whose primary has not delivered it in one response. A
// throttled link drops the end of every large response, and a lossy one drops a datagram of most.
#pragma once

#include "node/replica/primary_calls.h"
#include "node/services/rpc.h"

namespace tickwire {

// Passes the replica's reply, or the error of the call, which is kUnavailable for a timeout.
using EventPartReader =
    std::function<void(const ReadEventsRequest&, Callback<Result<ServeResponse>>)>;

// Joins parts from each of `sources` in turn, which is safe because saved events never change. The
// last source is the primary, since only that knows where the saved events end. A timeout makes the
// parts smaller. `handle_progress` gets the incomplete page after each part that adds events.
// `callback` gets the complete page, or the primary's failure.
// `partial_page` is the progress of an earlier fetch for `request`, which this one continues.
void fetch_event_page(const ReadEventsRequest& request, std::vector<EventPartReader> sources,
                      Callback<EventPage> handle_progress, Callback<Result<ServeResponse>> callback,
                      EventPage partial_page = {});

}  // namespace tickwire
