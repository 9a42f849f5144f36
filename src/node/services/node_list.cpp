#include "node/services/node_list.h"

#include <algorithm>
#include <unordered_set>

#include "common/entropy.h"
#include "common/error.h"
#include "replication/messages.h"
#include "transport/peer/peer_datagram.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kRecordFormatVersion = 1;

NodeList::DomainCounts count_domains(const NodeList::Nodes& nodes, const auto& is_counted) {
  std::size_t worker_count = 0;
  std::unordered_set<std::string_view> machines;
  std::unordered_set<std::string_view> zones;
  for (const auto& node : nodes) {
    if (node->is_active() && is_counted(*node)) {
      worker_count += node->workers.size();
      machines.insert(node->get_machine());
      zones.insert(node->get_zone());
    }
  }
  return {worker_count, machines.size(), zones.size()};
}

ZoneSizes count_machines_by_zone(const NodeList::Nodes& nodes, const auto& is_counted) {
  ZoneSizes sizes;
  std::unordered_set<std::string_view> machines;
  for (const auto& node : nodes) {
    if (node->state != MembershipState::kDraining && is_counted(*node) &&
        machines.insert(node->get_machine()).second) {
      ++sizes[node->get_zone()];
    }
  }
  return sizes;
}

std::string_view get_node_name(const std::shared_ptr<const NodeRecord>& node) {
  return node->get_name();
}

}  // namespace

ProtocolVersions get_own_protocol_versions() {
  return {kPeerFormatVersion, replication::kProtocolVersion};
}

bool NodeRecord::has_worker(WorkerId id) const {
  return control_plane.id == id || std::ranges::any_of(workers, [&](const WorkerRecord& worker) {
           return worker.endpoint.id == id;
         });
}

Bytes encode_node_record(const NodeRecord& record) {
  Bytes bytes;
  ByteWriter writer(bytes);
  write_values(writer, kRecordFormatVersion, record);
  if (record.versions != kImpliedProtocolVersions) {
    write_values(writer, record.versions);
  }
  return bytes;
}

Result<NodeRecord> decode_node_record(ByteSpan bytes) {
  ByteReader reader(bytes);
  std::uint8_t version = 0;
  read_values(reader, version);
  if (version != kRecordFormatVersion) {
    return make_error(StatusCode::kDataLoss, "the node record has format version {}, not {}",
                      version, kRecordFormatVersion);
  }
  NodeRecord record;
  read_values(reader, record);
  if (!reader.is_ok() || record.workers.empty()) {
    return Status(StatusCode::kDataLoss, "the node record is truncated, or has no worker");
  }
  read_values(reader, record.versions);
  if (!reader.is_ok()) {
    record.versions = kImpliedProtocolVersions;
  }
  return record;
}

NodeList::NodeList(Nodes nodes) : nodes_(std::move(nodes)) {
  if (!std::ranges::is_sorted(nodes_, {}, get_node_name)) {
    std::ranges::sort(nodes_, {}, get_node_name);
  }
  zone_sizes_ = count_machines_by_zone(nodes_, [](const NodeRecord&) { return true; });
  voter_counts_ = count_domains(nodes_, [](const NodeRecord&) { return true; });
  for (const auto& node : nodes_) {
    if (!node->is_witness_only && !build_counts_.contains(node->build)) {
      const auto can_host = [&](const NodeRecord& other) {
        return other.can_host_build(node->build);
      };
      build_counts_[node->build] = count_domains(nodes_, can_host);
      build_zone_sizes_[node->build] = count_machines_by_zone(nodes_, can_host);
    }
  }
}

NodeList::NodeList(Nodes nodes, const NodeList& previous)
    : nodes_(std::move(nodes)),
      voter_counts_(previous.voter_counts_),
      zone_sizes_(previous.zone_sizes_),
      build_zone_sizes_(previous.build_zone_sizes_),
      build_counts_(previous.build_counts_) {}

const NodeRecord* NodeList::find_node(std::string_view name) const {
  const auto node = std::ranges::lower_bound(nodes_, name, {}, get_node_name);
  return node != nodes_.end() && (*node)->get_name() == name ? node->get() : nullptr;
}

// std::shuffle differs between standard libraries, and the simulator must not.
std::vector<const NodeRecord*> NodeList::shuffle_nodes(std::uint64_t seed) const {
  Random random(seed);
  std::vector<const NodeRecord*> nodes;
  nodes.reserve(nodes_.size());
  for (const auto& node : nodes_) {
    nodes.push_back(node.get());
    std::swap(nodes.back(), nodes[random.draw_int(0, static_cast<int>(nodes.size()) - 1)]);
  }
  return nodes;
}

NodeList::DomainCounts NodeList::get_build_counts(std::string_view build) const {
  const auto entry = build_counts_.find(build);
  return entry != build_counts_.end() ? entry->second : DomainCounts{};
}

ClusterLayout NodeList::get_layout(std::string_view build) const {
  const auto entry = build_zone_sizes_.find(build);
  return {zone_sizes_, entry != build_zone_sizes_.end() ? entry->second : ZoneSizes()};
}

bool NodeList::has_incompatible_node(std::string_view build) const {
  return std::ranges::any_of(nodes_, [&](const auto& node) {
    return !node->is_witness_only && !node->can_host_build(build);
  });
}

std::vector<std::string> NodeList::list_builds() const {
  std::vector<std::string> builds;
  builds.reserve(build_counts_.size());
  for (const auto& [build, counts] : build_counts_) {
    builds.push_back(build);
  }
  return builds;
}

}  // namespace tickwire
