#include "runtime/process/layout_check.h"

#include <fmt/format.h>

#include "replication/consensus/voter_placement.h"

namespace tickwire {
namespace {

constexpr const char* kCheckName = "cluster_layout";

Finding describe_build_layout(const ClusterLayout& layout) {
  const LayoutTolerance single = compute_layout_tolerance(layout, kMaxStandbyCount, 1);
  const LayoutTolerance twofold = compute_layout_tolerance(layout, kMaxStandbyCount, 2);
  if (single.machine_count == 0) {
    return {Severity::kWarning, kCheckName,
            "no machine (one needs 3 machines that are not witness_only)"};
  }
  std::string text = "one machine";
  text += single.tolerates_zone_loss ? ", or of one zone" : "";
  if (twofold.machine_count < 2) {
    text += " (failure_tolerance = 2 needs 5 machines, of which 1 may be witness_only)";
  } else {
    text += "; with failure_tolerance = 2, of two machines";
    text +=
        single.tolerates_zone_loss && !twofold.tolerates_zone_loss ? " but not of every zone" : "";
  }
  const bool lacks_zone_tolerance = layout.voter_machines.size() > 1 && !single.tolerates_zone_loss;
  if (lacks_zone_tolerance) {
    text +=
        "; the loss of a zone can stop it. Run matches in three zones, or on two machines in each "
        "of two zones with a witness_only node in a third zone";
  }
  return {twofold.machine_count < 2 || lacks_zone_tolerance ? Severity::kWarning : Severity::kOk,
          kCheckName, text};
}

}  // namespace

Finding describe_cluster_layout(const NodeList& nodes) {
  const NodeList::DomainCounts& counts = nodes.get_voter_counts();
  const std::vector<std::string> builds = nodes.list_builds();
  Finding finding{builds.empty() ? Severity::kWarning : Severity::kOk, kCheckName,
                  fmt::format("{} machines in {} zones{}", counts.machine_count, counts.zone_count,
                              builds.empty() ? ". No machine hosts matches" : "")};
  for (const std::string& build : builds) {
    if (nodes.get_build_counts(build).machine_count == 0) {
      finding.severity = Severity::kWarning;
      finding.message += fmt::format(
          R"(. Build "{}" runs only on nodes of another version, whose `doctor` checks its layout)",
          build);
      continue;
    }
    const Finding part = describe_build_layout(nodes.get_layout(build));
    finding.severity = part.severity == Severity::kOk ? finding.severity : part.severity;
    finding.message += fmt::format(
        R"(. Build "{}" runs on {} machines, and a match plays on after the loss of {})", build,
        nodes.get_build_counts(build).machine_count, part.message);
  }
  return finding;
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
