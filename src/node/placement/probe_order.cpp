#include "node/placement/probe_order.h"

#include <algorithm>
#include <span>
#include <tuple>

#include "common/entropy.h"

namespace tickwire {
namespace {

// Only the first probes prefer a better zone, so that a lost zone cannot hide the live workers.
constexpr std::size_t kZonePreferenceCount = 16;
// Only the first probes prefer a low load, so that a burst does not follow one outdated report.
constexpr std::size_t kLoadPreferenceCount = 4;

bool is_allowed(const NodeRecord& node, const PlacementConstraints& constraints) {
  return node.can_host_build(constraints.build) && !constraints.is_node_excluded(node.get_name()) &&
         !constraints.has_retained_machine(node.control_plane.machine);
}

ZoneOverlap get_worst_zone_overlap(const PlacementConstraints& constraints) {
  ZoneOverlap overlap = ZoneOverlap::kNone;
  for (std::size_t index = 1; index < constraints.retained_workers.size(); ++index) {
    overlap = std::max(
        overlap, constraints.get_zone_overlap(constraints.retained_workers[index].zone, index));
  }
  return overlap;
}

// Moves the `count` targets with the lowest keys to the front, and keeps the order of the others.
void move_best_to_front(std::vector<ProbeTarget>& targets, std::size_t count, const auto& get_key) {
  for (auto first = targets.begin(); first != targets.end() && count > 0; ++first, --count) {
    const auto best = std::ranges::min_element(first, targets.end(), {}, get_key);
    std::rotate(first, best, best + 1);
  }
}

void move_preferred_to_front(const NodeList& nodes, const PlacementConstraints& constraints,
                             std::vector<ProbeTarget>& targets) {
  const NodeRecord* const node = nodes.find_node(constraints.preferred_node);
  if (node == nullptr || !node->is_active() || !is_allowed(*node, constraints) ||
      constraints.failed_machines.contains(node->get_machine())) {
    return;
  }
  std::erase_if(targets,
                [&](const ProbeTarget& target) { return target.worker->node == node->get_name(); });
  for (const WorkerRecord& worker : node->workers) {
    targets.insert(targets.begin(), {.worker = &worker.endpoint, .is_preferred = true});
  }
}

}  // namespace

bool PlacementConstraints::has_retained_machine(const std::string& machine) const {
  return std::ranges::count(retained_workers, machine, &WorkerEndpoint::machine) > 0;
}

ZoneOverlap PlacementConstraints::get_zone_overlap(const std::string& zone,
                                                   std::size_t worker_count) const {
  const auto workers = std::span(retained_workers).first(worker_count);
  const auto worker = std::ranges::find(workers, zone, &WorkerEndpoint::zone);
  if (worker == workers.end()) {
    return ZoneOverlap::kNone;
  }
  return worker == workers.begin() ? ZoneOverlap::kWithPrimary : ZoneOverlap::kWithStandby;
}

bool PlacementConstraints::is_node_excluded(const std::string& name) const {
  return std::ranges::count(excluded_nodes, name) > 0;
}

std::vector<ProbeTarget> order_probe_targets(const NodeList& nodes,
                                             const PlacementConstraints& constraints,
                                             std::uint64_t seed) {
  Random random(seed);
  std::vector<ProbeTarget> targets;
  // By the three flags of a target. Bounds the work on a tick thread in a large cluster.
  std::array<std::size_t, 8> class_sizes{};
  const ZoneOverlap worst_overlap = get_worst_zone_overlap(constraints);
  for (const NodeRecord* node : nodes.shuffle_nodes(random.draw_bits())) {
    if (class_sizes[0] == kMaxProbeCount) {
      break;
    }
    if (!is_allowed(*node, constraints)) {
      continue;
    }
    // A machine that has failed may be idle by now, or the only one of its zone. Its answer to the
    // probe shows that it is back, and a learner that is optional must prove itself anyway.
    ProbeTarget target{
        .has_machine_failed =
            !constraints.is_optional() && constraints.failed_machines.contains(node->get_machine()),
        .zone_overlap = constraints.get_zone_overlap(node->control_plane.zone,
                                                     constraints.retained_workers.size())};
    const bool is_better_zone =
        target.zone_overlap < std::max(worst_overlap, ZoneOverlap::kWithStandby);
    for (const WorkerRecord& worker : node->workers) {
      target.worker = &worker.endpoint;
      target.load = node->is_active() ? worker.load : LoadLevel::kUnavailable;
      const std::size_t class_index = (target.has_machine_failed ? 4 : 0) +
                                      (target.is_reported_full() ? 2 : 0) +
                                      (is_better_zone ? 0 : 1);
      const bool is_suitable =
          constraints.max_load
              ? !target.is_reported_full() &&
                    (is_better_zone || node->control_plane.zone == constraints.replaced_zone)
              : class_index == 0 || !constraints.requires_better_zone;
      if (class_sizes[class_index] < kMaxProbeCount && is_suitable &&
          std::ranges::count(constraints.excluded_workers, worker.endpoint.id) == 0) {
        ++class_sizes[class_index];
        targets.push_back(target);
        std::swap(targets.back(), targets[random.draw_bits() % targets.size()]);
      }
    }
  }
  const auto get_class = [](const ProbeTarget& target) {
    return std::pair(target.is_reported_full(), target.has_machine_failed);
  };
  std::ranges::stable_sort(targets, {}, get_class);
  move_best_to_front(targets, kZonePreferenceCount, [&](const ProbeTarget& target) {
    return std::pair(get_class(target), target.zone_overlap);
  });
  move_best_to_front(targets, kLoadPreferenceCount, [&](const ProbeTarget& target) {
    return std::tuple(get_class(target), target.zone_overlap, target.load);
  });
  move_preferred_to_front(nodes, constraints, targets);
  targets.resize(std::min(targets.size(), kMaxProbeCount));
  return targets;
}

}  // namespace tickwire
