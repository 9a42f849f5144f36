#include "cli/api_paging.h"

namespace tickwire {
namespace {

// `advance(page)` moves `request` past `page`, and returns whether another page follows.
template <class Page, class Item, class Request, class Function>
ControlResponse merge_pages(ApiConnection& api, const Request& request,
                            std::vector<Item> Page::* items, const Function& advance) {
  std::vector<Item> all_items;
  while (true) {
    ControlResponse response = api.call(request);
    if (!response.status.is_ok()) {
      return response;
    }
    Page& page = std::get<Page>(response.body);
    const bool has_more = advance(page);
    std::ranges::move(page.*items, std::back_inserter(all_items));
    if (!has_more) {
      page.*items = std::move(all_items);
      return response;
    }
  }
}

}  // namespace

ControlResponse fetch_all_pages(ApiConnection& api, ListMatchesRequest request) {
  return merge_pages(api, request, &MatchPage::matches, [&](const MatchPage& page) {
    request.after_match_id = page.matches.empty() ? "" : page.matches.back().match_id;
    return page.has_more && !page.matches.empty();
  });
}

ControlResponse fetch_all_pages(ApiConnection& api, ListWorkersRequest request) {
  return merge_pages(api, request, &WorkerPage::workers, [&](const WorkerPage& page) {
    request.cursor = page.next_cursor;
    return !page.next_cursor.empty();
  });
}

ControlResponse fetch_all_pages(ApiConnection& api, ReadEventsRequest request) {
  return merge_pages(api, request, &EventPage::events, [&](const EventPage& page) {
    request.first_sequence = page.events.empty() ? 0 : page.events.back().event.sequence + 1;
    return !page.is_last_page && !page.events.empty();
  });
}

}  // namespace tickwire
