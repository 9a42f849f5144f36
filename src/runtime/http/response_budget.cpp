#include "runtime/http/response_budget.h"

#include "common/error.h"

namespace tickwire {
namespace {

// The limit of connections bounds the responses up to this size.
constexpr std::size_t kMaxUncountedBytes = 4096;

}  // namespace

std::shared_ptr<void> ResponseBudget::reserve_bytes(ControlResponse& response) const {
  const auto& body = response.body;
  const bool is_feed_page = std::holds_alternative<CompletionPage>(body);
  if (!is_feed_page && !std::holds_alternative<EventPage>(body) &&
      !std::holds_alternative<MatchPage>(body) && !std::holds_alternative<MatchResult>(body)) {
    return nullptr;
  }
  const std::size_t byte_count = serialize(response).size();
  if (byte_count <= kMaxUncountedBytes) {
    return nullptr;
  }
  const std::shared_ptr<Counter>& counter = is_feed_page ? feed_bytes_ : other_bytes_;
  const std::size_t previous_bytes = counter->fetch_add(byte_count);
  std::shared_ptr<void> reservation(
      counter.get(), [counter, byte_count](void* /*counter*/) { *counter -= byte_count; });
  if (previous_bytes < kMaxUnwrittenResponseBytes) {
    return reservation;
  }
  response = {make_error(StatusCode::kResourceExhausted,
                         "this node has {} bytes of responses that their clients have yet to read",
                         previous_bytes)};
  return nullptr;
}

}  // namespace tickwire
