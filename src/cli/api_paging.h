// Fetches all pages of a listing, and returns them as one.
#pragma once

#include "cli/api_options.h"

namespace tickwire {

ControlResponse fetch_all_pages(ApiConnection& api, ListMatchesRequest request);
ControlResponse fetch_all_pages(ApiConnection& api, ListWorkersRequest request);
// For a running match, these are the events that are saved so far.
ControlResponse fetch_all_pages(ApiConnection& api, ReadEventsRequest request);

}  // namespace tickwire
