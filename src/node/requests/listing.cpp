#include "node/requests/listing.h"

#include "node/directory/node_health.h"
#include "node/services/scatter_gather.h"

namespace tickwire {
namespace {

// The workers of one node that are in a page.
struct WorkerRange {
  const NodeRecord* node = nullptr;
  std::size_t first_index = 0;
  std::size_t end_index = 0;
};

// A cursor is the node's name and the worker's index, which has this many digits.
constexpr std::size_t kIndexDigitCount = 4;

std::string format_worker_index(std::size_t index) {
  return fmt::format("{:0{}}", index, kIndexDigitCount);
}

// Returns the ranges, and the cursor of the next page.
std::pair<std::vector<WorkerRange>, std::string> select_workers(const NodeList& nodes,
                                                                const ListWorkersRequest& request) {
  const std::size_t name_size =
      std::max(request.cursor.size(), kIndexDigitCount) - kIndexDigitCount;
  const std::pair first_key(request.cursor.substr(0, name_size), request.cursor.substr(name_size));
  std::vector<WorkerRange> ranges;
  std::size_t worker_count = 0;
  for (const auto& node : nodes.get_nodes()) {
    for (std::size_t index = 0; index < node->workers.size(); ++index) {
      if (std::pair(node->get_name(), format_worker_index(index)) < first_key) {
        continue;
      }
      if (worker_count++ == request.limit) {
        return {std::move(ranges), node->get_name() + format_worker_index(index)};
      }
      if (ranges.empty() || ranges.back().node != node.get()) {
        ranges.push_back({node.get(), index});
      }
      ranges.back().end_index = index + 1;
    }
  }
  return {std::move(ranges), ""};
}

}  // namespace

void list_workers(ServiceContext& context, const ListWorkersRequest& request,
                  const OperationPointer& operation) {
  using Statuses = std::vector<WorkerStatus>;
  const auto [ranges, next_cursor] = select_workers(*context.nodes, request);
  scatter_gather<Statuses>(
      ranges,
      [&](const WorkerRange& range, const Callback<Statuses>& respond) {
        fetch_worker_statuses(context, *range.node, [range, respond](Statuses statuses) {
          statuses.resize(range.end_index);
          statuses.erase(statuses.begin(),
                         statuses.begin() + static_cast<std::ptrdiff_t>(range.first_index));
          respond(std::move(statuses));
        });
      },
      [operation, cursor = next_cursor](GatheredReplies<Statuses> replies) {
        WorkerPage page{.next_cursor = cursor};
        for (std::optional<Statuses>& statuses : replies) {
          std::ranges::move(*statuses, std::back_inserter(page.workers));
        }
        operation->send_response({.body = std::move(page)});
      });
}

}  // namespace tickwire
