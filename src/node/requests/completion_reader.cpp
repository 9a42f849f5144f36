#include "node/requests/completion_reader.h"

#include "common/error.h"
#include "node/requests/results.h"
#include "node/services/response_limits.h"
#include "store/completion_feed.h"

namespace tickwire {
namespace {

constexpr Duration kPollInterval = 10ms;
constexpr Duration kRetryDelay = 250ms;
// A deposed primary of the store still shows its old head, but cannot confirm a read.
constexpr Duration kRefreshInterval = 2s;

}  // namespace

void CompletionReader::Waiter::finish(const Status& status) {
  respond(status.is_ok() ? ControlResponse{.body = std::move(page)} : ControlResponse{status});
}

void CompletionReader::handle_request(const ReadCompletionsRequest& request,
                                      Callback<ControlResponse> respond) {
  const Key key{request.cursor, request.includes_acknowledged, request.limit,
                request.wait_time > 0s ? 0 : ++last_unshared_id_};
  if (waiters_.add_waiter(key, {context_.get_now() + request.wait_time,
                                std::move(respond),
                                {.next_cursor = request.cursor},
                                last_read_number_})) {
    start_read(key);
  }
}

void CompletionReader::start_read(const Key& key) {
  if (waiters_.has_waiters(key)) {
    context_.store.submit(
        StoreReadCompletions{key.cursor, key.includes_acknowledged, key.limit,
                             context_.last_heartbeat},
        std::bind_front(&CompletionReader::handle_page, this, key, ++last_read_number_),
        kRequestTimeout);
  } else {
    waiters_.take_group(key);
  }
}

void CompletionReader::handle_page(const Key& key, std::uint64_t read_number,
                                   const Result<StoredCompletions>& stored) {
  Key next_key = key;
  std::vector<Completion> completions;
  if (stored.is_ok()) {
    next_key.cursor = stored->next_cursor;
    for (const auto& [match, result] : stored->entries) {
      completions.push_back({summarize_row(match), std::nullopt});
      if (result) {
        completions.back().result = describe_result(match, *result);
      }
    }
  }
  const bool may_wait = stored.is_ok() ? completions.empty() && !stored->has_restarted
                                       : stored.get_status().get_code() == StatusCode::kUnavailable;
  const std::size_t page_bytes = serialize(completions).size();
  std::size_t copied_bytes = 0;
  bool is_new_group = false;
  bool needs_new_read = false;
  for (auto& [id, waiter] : waiters_.take_group(key)) {
    // A read that started before the request may show what was acknowledged in between.
    if (read_number <= waiter.last_stale_read && !completions.empty()) {
      needs_new_read |= waiters_.return_waiter(key, id, std::move(waiter));
      continue;
    }
    waiter.page = {{}, next_key.cursor, stored.is_ok() && stored->has_restarted};
    if (may_wait && !waiters_.has_expired(waiter)) {
      is_new_group |= waiters_.return_waiter(next_key, id, std::move(waiter));
    } else if (copied_bytes >= kMaxUnwrittenResponseBytes) {
      waiter.finish(make_error(StatusCode::kResourceExhausted,
                               "{} other requests read this page of {} bytes at this node",
                               copied_bytes / page_bytes, page_bytes));
    } else {
      waiter.page.completions = completions;
      copied_bytes += page_bytes;
      waiter.finish(stored.get_status());
    }
  }
  if (needs_new_read) {
    start_read(key);
  }
  if (!is_new_group) {
    return;
  }
  waiters_.set_idle(next_key, stored.get_status());
  // The cursor of a full store is beyond its head, which then does not tell when to read.
  if (!stored.is_ok() || next_key.cursor.head_index == kPendingHeadIndex) {
    context_.scheduler.run_after(kRetryDelay, [this, next_key] { start_read(next_key); });
    return;
  }
  if (idle_keys_.empty()) {
    idle_head_ = next_key.cursor;
    includes_acknowledged_ = false;
    refresh_time_ = context_.get_now() + kRefreshInterval;
  } else if (idle_head_ != next_key.cursor) {
    idle_head_.reset();
  }
  includes_acknowledged_ |= key.includes_acknowledged;
  idle_keys_.push_back(next_key);
  if (!std::exchange(is_polling_, true)) {
    poll_head();
  }
}

void CompletionReader::poll_head() {
  context_.scheduler.run_after(kPollInterval, [this] {
    context_.store.submit(StoreGetFeedHead{includes_acknowledged_},
                          std::bind_front(&CompletionReader::handle_head, this));
  });
}

void CompletionReader::handle_head(const Result<FeedHead>& head) {
  if (head.is_ok() && head->end_cursor == idle_head_ && !head->has_due_entry &&
      context_.get_now() < refresh_time_) {
    poll_head();
    return;
  }
  is_polling_ = false;
  for (const Key& key : std::exchange(idle_keys_, {})) {
    start_read(key);
  }
}

}  // namespace tickwire
