// What the nodes of a cluster know about each other.
#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/endpoints.h"
#include "replication/cluster_layout.h"
#include "tickwire/status.h"

namespace tickwire {

// Coarse, because every node reads every change. Only a hint: a worker admits by its current load.
enum class LoadLevel : std::uint8_t {
  kLow,
  kHigh,
  kFull,         // The worker would refuse another match like those that it hosts.
  kUnavailable,  // The worker takes no new match whatever its load, for lack of disk for example.
};

struct WorkerRecord {
  WorkerEndpoint endpoint;
  LoadLevel load = LoadLevel::kLow;
  TICKWIRE_FIELDS(endpoint, load)
  bool operator==(const WorkerRecord&) const = default;
};

enum class MembershipState : std::uint8_t {
  kActive,
  kCordoned,
  kDraining,
  kDeregistered,  // The node has stopped, or has other cluster keys. Never in a NodeList.
};

// The versions that the replicas of a match must share.
struct ProtocolVersions {
  std::uint8_t peer_datagram = 0;
  std::uint8_t replication = 0;
  TICKWIRE_FIELDS(peer_datagram, replication)
  bool operator==(const ProtocolVersions&) const = default;
};

// Those of a node record that states none.
inline constexpr ProtocolVersions kImpliedProtocolVersions{2, 6};
[[nodiscard]] ProtocolVersions get_own_protocol_versions();

// One run of a node.
struct NodeRecord {
  WorkerEndpoint control_plane;  // Its id identifies the run.
  std::uint64_t sequence = 0;    // Increases with each change during the run.
  std::string build;
  std::vector<WorkerRecord> workers;  // By index. Never empty.
  bool is_witness_only = false;
  MembershipState state = MembershipState::kActive;
  ProtocolVersions versions = get_own_protocol_versions();  // Follows the other fields.

  [[nodiscard]] const std::string& get_name() const { return control_plane.node; }
  [[nodiscard]] const std::string& get_machine() const { return control_plane.machine; }
  [[nodiscard]] const std::string& get_zone() const { return control_plane.zone; }
  [[nodiscard]] bool is_active() const { return state == MembershipState::kActive; }
  // False for a node that cannot replicate with this program.
  [[nodiscard]] bool can_host_build(std::string_view match_build) const {
    return !is_witness_only && build == match_build && versions == get_own_protocol_versions();
  }
  // `id` may also be that of the control plane.
  [[nodiscard]] bool has_worker(WorkerId id) const;

  TICKWIRE_FIELDS(control_plane, sequence, build, workers, is_witness_only, state)
  bool operator==(const NodeRecord&) const = default;
};

// The form in the store, on disk and between nodes: a format version and the fields. A reader
// ignores trailing bytes, so a later release can append fields without a new version.
[[nodiscard]] Bytes encode_node_record(const NodeRecord& record);
Result<NodeRecord> decode_node_record(ByteSpan bytes);

// Immutable, so threads share it. It includes the local node, unless that has deregistered. A node
// that has failed stays listed for about ten minutes, and absence from the list is no evidence that
// a node has stopped.
class NodeList {
 public:
  using Nodes = std::vector<std::shared_ptr<const NodeRecord>>;
  struct DomainCounts {
    std::size_t worker_count = 0;
    std::size_t machine_count = 0;
    std::size_t zone_count = 0;
  };

  NodeList() = default;
  // Requires distinct names.
  explicit NodeList(Nodes nodes);
  // `nodes` are those of `previous`, in its order, and differ at most in their loads.
  NodeList(Nodes nodes, const NodeList& previous);

  // Sorted by name.
  [[nodiscard]] const Nodes& get_nodes() const { return nodes_; }
  // Returns null if there is none.
  [[nodiscard]] const NodeRecord* find_node(std::string_view name) const;
  // Returns all nodes in an order that depends only on `seed`. The list owns them.
  [[nodiscard]] std::vector<const NodeRecord*> shuffle_nodes(std::uint64_t seed) const;

  // Over the active nodes of all builds, including those that are witnesses only.
  [[nodiscard]] const DomainCounts& get_voter_counts() const { return voter_counts_; }
  // Over the nodes that are not draining.
  [[nodiscard]] ClusterLayout get_layout(std::string_view build) const;
  // Over the active nodes that can host `build`.
  [[nodiscard]] DomainCounts get_build_counts(std::string_view build) const;
  // True if a node hosts matches, but cannot host those of this program with `build`.
  [[nodiscard]] bool has_incompatible_node(std::string_view build) const;
  // Returns the builds that any node can host, sorted.
  [[nodiscard]] std::vector<std::string> list_builds() const;

 private:
  Nodes nodes_;
  DomainCounts voter_counts_;
  ZoneSizes zone_sizes_;
  std::map<std::string, ZoneSizes, std::less<>> build_zone_sizes_;
  std::map<std::string, DomainCounts, std::less<>> build_counts_;
};

}  // namespace tickwire
