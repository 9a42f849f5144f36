#include "cli/api_paging.h"

#include "cli/response_text.h"
#include "common/error.h"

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
    request.after_match_id = page.next_after_match_id;
    return !page.next_after_match_id.empty();
  });
}

ControlResponse fetch_all_pages(ApiConnection& api, ListWorkersRequest request) {
  return merge_pages(api, request, &WorkerPage::workers, [&](const WorkerPage& page) {
    request.cursor = page.next_cursor;
    return !page.next_cursor.empty();
  });
}

Status print_all_events(ApiConnection& api, ReadEventsRequest request, bool prints_json) {
  bool needs_comma = false;
  for (bool is_first_page = true;; is_first_page = false) {
    const ControlResponse response = api.call(request);
    TICKWIRE_RETURN_IF_ERROR(response.status);
    const auto& page = std::get<EventPage>(response.body);
    const bool is_final = page.is_last_page ||
                          (page.next_sequence <= request.first_sequence && request.wait_time == 0s);
    std::string text;
    if (prints_json) {
      text = is_first_page ? "{\n  \"events\": [" : "";
      for (const Json body = encode_response_body(response.body);
           const Json& event : body["events"]) {
        text += (std::exchange(needs_comma, true) ? ",\n    " : "\n    ") + format_json(event);
      }
      text += is_final ? fmt::format(
                             "\n  ],\n  \"is_last_page\": {},\n  \"may_lack_events\": {},\n"
                             "  \"result_revision\": {}\n}}\n",
                             page.is_last_page, page.may_lack_events, page.result_revision)
                       : "";
    } else {
      text = format_response(response.body);
      text.erase(0, is_first_page ? 0 : text.find('\n') + 1);  // The table's heading.
    }
    fmt::print("{}", text);
    std::fflush(stdout);
    if (is_final) {
      if (page.may_lack_events && !prints_json) {
        fmt::print(stderr, "warning: the events may be incomplete; see `match result`\n");
      }
      return {};
    }
    request.first_sequence = page.next_sequence;
  }
}

}  // namespace tickwire
