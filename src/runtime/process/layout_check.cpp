#include "runtime/process/layout_check.h"

#include <fmt/format.h>

namespace tickwire {
namespace {

constexpr const char* kCheckName = "cluster_layout";

// Returns "" if the matches of every build can fail over.
std::string describe_builds_without_failover(const NodeList& nodes) {
  std::string text;
  for (const std::string& build : nodes.list_builds()) {
    if (const std::size_t count = nodes.get_build_counts(build).machine_count; count < 3) {
      text +=
          fmt::format(R"(; build "{}" runs on {} machines, and needs 3 to play on after a failure)",
                      build, count);
    }
  }
  return text;
}

}  // namespace

Finding describe_cluster_layout(const NodeList& nodes) {
  const NodeList::DomainCounts& counts = nodes.get_voter_counts();
  std::string message =
      fmt::format("{} machines in {} zones: a match keeps its quorum after the loss of ",
                  counts.machine_count, counts.zone_count);
  if (counts.machine_count < 3) {
    return {Severity::kWarning, kCheckName, message + "no machine; use at least 3"};
  }
  message += counts.machine_count < 5
                 ? "one machine (two need 5 machines, of which 2 may be witness_only)"
                 : "two machines if it has five voters";
  if (counts.zone_count == 2) {
    message += ", but not always of a zone; add a witness_only node in a third zone";
  } else if (counts.zone_count > 2) {
    message += ", or of one zone";
  }
  const std::string build_warning = describe_builds_without_failover(nodes);
  const bool is_sufficient =
      counts.machine_count >= 5 && counts.zone_count != 2 && build_warning.empty();
  return {is_sufficient ? Severity::kOk : Severity::kWarning, kCheckName, message + build_warning};
}

Finding check_cluster_layout(const StoreOptions& store) {
  const Result<StoredNodes> stored =
      get_typed_response<StoreListNodes>(execute_store_request(store, StoreListNodes{}));
  if (!stored.is_ok()) {
    return {Severity::kError, kCheckName, stored.get_status().get_message()};
  }
  NodeList::Nodes nodes;
  for (const StoredNode& node : stored->nodes) {
    Result<NodeRecord> record = decode_node_record(node.record);
    if (node.state == RegistrationState::kLive && record.is_ok()) {
      nodes.push_back(std::make_shared<const NodeRecord>(*std::move(record)));
    }
  }
  return describe_cluster_layout(NodeList(std::move(nodes)));
}

}  // namespace tickwire
