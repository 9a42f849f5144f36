// Fetches all pages of a listing.
#pragma once

#include "cli/api_options.h"

namespace tickwire {

ControlResponse fetch_all_pages(ApiConnection& api, ListMatchesRequest request);
ControlResponse fetch_all_pages(ApiConnection& api, ListWorkersRequest request);

// Prints each page as it arrives, because a match may have millions of events. For a running match,
// these are the events that are saved so far. After an error the output is incomplete.
Status print_all_events(ApiConnection& api, ReadEventsRequest request, bool prints_json);

}  // namespace tickwire
