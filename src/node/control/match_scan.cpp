#include "node/control/match_scan.h"

#include <xxhash.h>

#include <memory>

#include "replication/match_config.h"

namespace tickwire {
namespace {

constexpr std::uint64_t kMatchesPerBoundary = 512;
constexpr std::string_view kBoundaryKeyPrefix = "boundaries/";
constexpr std::string_view kBoundaryKeyRangeEnd = "boundaries0";

std::string get_boundary_key(std::string_view match_id) {
  return std::string(kBoundaryKeyPrefix).append(match_id);
}

std::string get_next_key(const std::string& key) { return key + '\0'; }

class MatchScan : public std::enable_shared_from_this<MatchScan> {
 public:
  MatchScan(WorkerContext& context, std::size_t limit, StorePriority priority,
            std::function<void(const StoreResponse&)> callback)
      : context_(context), limit_(limit), priority_(priority), callback_(std::move(callback)) {}

  void read_next_range(const std::string& after_match_id) {
    list_keys(get_boundary_key(after_match_id), std::string(kBoundaryKeyRangeEnd), 1,
              [=, this](const std::vector<StoreEntry>& boundaries) {
                if (boundaries.empty()) {
                  read_last_range(after_match_id);
                } else {
                  read_bounded_range(after_match_id, boundaries.front());
                }
              });
  }

 private:
  using EntryHandler = std::function<void(const std::vector<StoreEntry>&)>;

  void read_last_range(const std::string& after_match_id) {
    read_records(after_match_id, std::string(kMatchKeyRangeEnd), [this] { callback_(result_); });
  }

  void read_bounded_range(const std::string& after_match_id, const StoreEntry& boundary) {
    const std::string last_match_id = boundary.key.substr(kBoundaryKeyPrefix.size());
    const std::string last_key = get_match_key(last_match_id);
    read_records(after_match_id, get_next_key(last_key), [=, this] {
      if (result_.entries.size() == limit_) {
        callback_(result_);
        return;
      }
      if (result_.entries.empty() || result_.entries.back().key != last_key) {
        context_.store.submit(make_delete_request(boundary));
      }
      read_next_range(last_match_id);
    });
  }

  void read_records(const std::string& after_match_id, std::string end_key,
                    std::function<void()> continuation) {
    list_keys(
        get_match_key(after_match_id), std::move(end_key), limit_ - result_.entries.size(),
        [this, continuation = std::move(continuation)](const std::vector<StoreEntry>& records) {
          result_.entries.insert(result_.entries.end(), records.begin(), records.end());
          continuation();
        });
  }

  // Ends the scan if the store does not answer.
  void list_keys(const std::string& after_key, std::string end_key, std::size_t limit,
                 EntryHandler handle_entries) {
    context_.store.submit({.kind = StoreRequest::Kind::kList,
                           .key = get_next_key(after_key),
                           .range_end = std::move(end_key),
                           .limit = limit,
                           .priority = priority_},
                          [self = shared_from_this(), handle_entries = std::move(handle_entries)](
                              const StoreResponse& response, TimePoint) {
                            if (response.is_answered) {
                              handle_entries(response.entries);
                            } else {
                              self->callback_(response);
                            }
                          });
  }

  WorkerContext& context_;
  std::size_t limit_;
  StorePriority priority_;
  std::function<void(const StoreResponse&)> callback_;
  StoreResponse result_{.is_answered = true};
};

}  // namespace

bool is_scan_boundary(std::string_view match_id) {
  return XXH3_64bits(match_id.data(), match_id.size()) % kMatchesPerBoundary == 0;
}

void add_scan_boundary(WorkerContext& context, const std::string& match_id) {
  if (is_scan_boundary(match_id)) {
    context.store.submit({.kind = StoreRequest::Kind::kCompareAndSwap,
                          .key = get_boundary_key(match_id),
                          .priority = StorePriority::kMaintenance});
  }
}

void scan_match_records(WorkerContext& context, const std::string& after_match_id,
                        std::size_t limit, StorePriority priority,
                        std::function<void(const StoreResponse&)> callback) {
  std::make_shared<MatchScan>(context, limit, priority, std::move(callback))
      ->read_next_range(after_match_id);
}

}  // namespace tickwire
