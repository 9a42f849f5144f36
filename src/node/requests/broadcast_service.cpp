#include "node/requests/broadcast_service.h"

#include <algorithm>
#include <ranges>

namespace tickwire {
namespace {

using Outcome = SegmentResponse::Outcome;

// Longer than a segment, so a cache that collapses its requests sends one for each segment.
constexpr Duration kMaxHoldTime = kBroadcastSegmentDuration + 1s;
constexpr std::size_t kMaxReadCount = 512;
constexpr Duration kLastSegmentFetchTime = 10s;
// A new replica's node asks for the earlier segments for this long, and again after a failure.
constexpr Duration kBackfillTimeout = 10s;
constexpr Duration kBackfillRetryInterval = 1s;
constexpr Duration kBackfillSegmentInterval = 10ms;

}  // namespace

BroadcastService::BroadcastService(ServiceContext& context, MatchLocator& locator)
    : context_(context), fetcher_(context, locator, store_) {
  context_.messages.subscribe<SavedSegmentMessage>(
      std::bind_front(&BroadcastService::handle_saved_segment, this));
  context_.messages.subscribe<AbortedBroadcastMessage>(
      [this](const AbortedBroadcastMessage& message) {
        min_stop_time_ =
            std::max(min_stop_time_, context_.get_now() + message.delay + kLastSegmentFetchTime);
      });
  context_.messages.subscribe<MissingSegmentsMessage>([this](
                                                          const MissingSegmentsMessage& message) {
    continue_backfill(message.broadcast, message.end_index, context_.get_now() + kBackfillTimeout);
  });
}

void BroadcastService::handle_request(SegmentRequest request, Callback<SegmentResponse> respond) {
  if (read_count_ >= kMaxReadCount) {
    respond({Outcome::kUnavailable});
    return;
  }
  ++read_count_;
  // Requests for segments far ahead must not take the capacity that the others need.
  const Duration hold_time = read_count_ <= kMaxReadCount / 2 ? kMaxHoldTime : 0s;
  continue_read({std::move(request), context_.get_now() + hold_time,
                 [this, respond = std::move(respond)](SegmentResponse response) {
                   --read_count_;
                   respond(std::move(response));
                 }});
}

void BroadcastService::continue_read(const Read& read) {
  const auto& [broadcast, index] = read.request;
  const StoredSegment* const stored = index ? store_.find_segment(broadcast, *index) : nullptr;
  if (stored == nullptr) {
    fetcher_.fetch_catalog(broadcast,
                           std::bind_front(&BroadcastService::answer_from_catalog, this, read));
  } else if (stored->release_time <= context_.get_now()) {
    read.respond({Outcome::kFound, stored->segment.bytes});
  } else {
    defer_read(read, stored->release_time, Outcome::kPending);
  }
}

// Neither an outcome nor its time depends on a segment whose delay has not passed, except for the
// time at which that segment is due.
void BroadcastService::answer_from_catalog(const Read& read, const SegmentCatalog& catalog) {
  const TimePoint now = context_.get_now();
  const auto& segments = catalog.segments;
  const auto newest =
      std::ranges::find_if(segments | std::views::reverse,
                           [now](const auto& entry) { return entry.second.release_time <= now; });
  const bool has_released_segment = newest.base() != segments.begin();
  const BroadcastSegmentIndex index =
      read.request.index.value_or(has_released_segment ? newest->first : 0);
  const bool is_released = has_released_segment && index <= newest->first;
  const TimePoint retry_time = now + SegmentFetcher::kMaxCatalogAge;
  if (const auto entry = segments.find(index); entry != segments.end()) {
    if (entry->second.release_time > now) {
      defer_read(read, entry->second.release_time, Outcome::kPending);
      return;
    }
    fetcher_.fetch_segment(read.request.broadcast, index, entry->second,
                           [this, read, retry_time](std::shared_ptr<const Bytes> bytes) {
                             bytes ? read.respond({Outcome::kFound, std::move(bytes)})
                                   : defer_read(read, retry_time, Outcome::kUnavailable);
                           });
  } else if (is_released && catalog.is_complete) {
    read.respond({Outcome::kExpired});
  } else if (!is_released && newest.base() == segments.end() &&
             (catalog.is_match_over || (has_released_segment && newest->second.is_last))) {
    read.respond({Outcome::kEnded});
  } else if (catalog.has_majority) {
    defer_read(read, retry_time, is_released ? Outcome::kExpired : Outcome::kPending);
  } else {
    defer_read(read, retry_time, Outcome::kUnavailable);
  }
}

void BroadcastService::defer_read(const Read& read, TimePoint time, Outcome timeout_outcome) {
  if (context_.get_now() >= read.deadline) {
    read.respond({timeout_outcome});
  } else {
    context_.scheduler.run_at(std::min(time, read.deadline), [this, read] { continue_read(read); });
  }
}

void BroadcastService::handle_saved_segment(const SavedSegmentMessage& message) {
  const TimePoint release_time = context_.get_now() + message.delay;
  store_.add_segment(message.broadcast, {message.segment, release_time});
  if (message.segment.is_last) {
    min_stop_time_ = std::max(min_stop_time_, release_time + kLastSegmentFetchTime);
  }
}

// Newest first, because those are needed for longest.
void BroadcastService::continue_backfill(const BroadcastId& broadcast,
                                         BroadcastSegmentIndex end_index, TimePoint deadline) {
  const auto schedule_step = [this, broadcast, end_index](Duration delay, TimePoint step_deadline) {
    if (context_.get_now() < step_deadline) {
      context_.scheduler.run_after(
          delay, std::bind_front(&BroadcastService::continue_backfill, this, broadcast, end_index,
                                 step_deadline));
    }
  };
  fetcher_.fetch_catalog(broadcast, [=, this](const SegmentCatalog& catalog) {
    for (const auto& [index, located] : catalog.segments | std::views::reverse) {
      const bool is_about_to_expire =
          located.release_time + kSegmentRetention < context_.get_now() + kBackfillRetryInterval;
      if (index < end_index && !is_about_to_expire &&
          store_.find_segment(broadcast, index) == nullptr) {
        fetcher_.fetch_segment(broadcast, index, located, [=, this](const auto& /*bytes*/) {
          store_.find_segment(broadcast, index) != nullptr
              ? schedule_step(kBackfillSegmentInterval, context_.get_now() + kBackfillTimeout)
              : schedule_step(kBackfillRetryInterval, deadline);
        });
        return;
      }
    }
    if (!catalog.is_complete || store_.find_segment(broadcast, end_index - 1) == nullptr) {
      schedule_step(kBackfillRetryInterval, deadline);
    }
  });
}

}  // namespace tickwire
