#include "node/control/worker_scan.h"

namespace tickwire {

WorkerScan::WorkerScan(WorkerContext& context, const std::string& build)
    : context_(context),
      range_(WorkerKeyRange::of_build(build)),
      start_key_(range_.make_key(context.io.get_entropy().draw_id())),
      next_key_(start_key_) {}

void WorkerScan::fill_page(Page page, Callback<Page> callback) {
  const std::size_t limit = kPageSize - page.size();
  context_.store.submit(
      {.kind = StoreRequest::Kind::kList,
       .key = next_key_,
       .range_end = has_wrapped_ ? start_key_ : range_.make_end_key(),
       .limit = limit,
       .priority = StorePriority::kInteractive},
      [this, self = shared_from_this(), limit, page = std::move(page),
       callback = std::move(callback)](const StoreResponse& response, TimePoint) mutable {
        for (const StoreEntry& entry : response.entries) {
          if (Result<WorkerRecord> record = parse_worker_record(entry.value); record.is_ok()) {
            page.push_back(std::move(record->endpoint));
          }
        }
        if (response.entries.size() == limit) {
          next_key_ = response.entries.back().key + '\0';
        } else if (response.is_answered && !std::exchange(has_wrapped_, true)) {
          next_key_ = range_.make_key(0);
          fill_page(std::move(page), std::move(callback));
          return;
        } else {
          is_finished_ = true;
        }
        callback(std::move(page));
      });
}

}  // namespace tickwire
