#include "node/requests/creation.h"

#include <fmt/ranges.h>

#include "match/match_id.h"
#include "node/placement/replica_placer.h"
#include "node/requests/creation_publisher.h"
#include "node/requests/forwarding.h"
#include "node/requests/match_resolution.h"
#include "node/requests/spec_comparison.h"
#include "node/services/node_list.h"
#include "node/services/scatter_gather.h"
#include "node/services/spec_hash.h"
#include "replication/consensus/voter_placement.h"

namespace tickwire {
namespace {

// A load that gets its process killed would end every node in turn. One loss can be a node's fault.
constexpr std::size_t kMaxSilentCreatorCount = 2;
constexpr Duration kLayoutReadTimeout = 500ms;

bool is_build_registered(const StoredNodes& stored, const std::string& build) {
  return std::ranges::any_of(stored.nodes, [&](const StoredNode& node) {
    const Result<NodeRecord> record = decode_node_record(node.record);
    return node.state != RegistrationState::kDeregistered && record.is_ok() &&
           record->can_host_build(build);
  });
}

bool supports_failure_tolerance(const ClusterLayout& layout, const MatchSpec& spec) {
  return compute_layout_tolerance(layout, spec.standby_count, spec.failure_tolerance)
             .machine_count == spec.failure_tolerance;
}

// Includes the nodes that have failed, drained or run another build, because they may return.
ClusterLayout get_registered_layout(const StoredNodes& stored) {
  NodeList::Nodes nodes;
  for (const StoredNode& node : stored.nodes) {
    if (Result<NodeRecord> record = decode_node_record(node.record); record.is_ok()) {
      record->state = MembershipState::kActive;
      record->build.clear();
      record->versions = get_own_protocol_versions();
      nodes.push_back(std::make_shared<const NodeRecord>(*std::move(record)));
    }
  }
  return NodeList(std::move(nodes)).get_layout("");
}

class Creation : public std::enable_shared_from_this<Creation> {
  auto bind_method(auto method, auto... arguments) {
    return std::bind_front(method, shared_from_this(), std::move(arguments)...);
  }

 public:
  Creation(ServiceContext& context, MatchLocator& locator, ReplicaPlacer& placer,
           CreationPublisher& publisher, CreateMatchRequest request, OperationPointer operation,
           std::function<bool()> is_draining)
      : context_(context),
        locator_(locator),
        placer_(placer),
        publisher_(publisher),
        spec_(std::move(request.spec)),
        preferred_node_(std::move(request.preferred_node)),
        build_(spec_.build.empty() ? context.game.build : spec_.build),
        operation_(std::move(operation)),
        is_draining_(std::move(is_draining)) {}

  void start_attempt() {
    if (spec_.match_id.empty()) {
      publisher_.wait_until_available(operation_, bind_method(&Creation::probe_silent_creators));
    } else {
      resolve_match(context_, locator_, {.match_id = spec_.match_id, .is_creation = true},
                    bind_method(&Creation::handle_resolution));
    }
  }

 private:
  void schedule_retry(std::string cause) {
    operation_->schedule_retry(std::move(cause), bind_method(&Creation::start_attempt));
  }

  void handle_resolution(const ResolvedMatch& match) {
    if (match.state == ResolvedMatch::State::kAbsent) {
      probe_silent_creators();
    } else if (match.state == ResolvedMatch::State::kUnknown) {
      schedule_retry(match.error.get_message());
    } else {
      compare_spec(context_, spec_, match.record,
                   bind_method(&Creation::handle_comparison, match.record.incarnation));
    }
  }

  void handle_comparison(Incarnation incarnation, const Result<bool>& is_equal) {
    if (is_equal.get_status().get_code() == StatusCode::kAlreadyExists) {
      operation_->send_response({is_equal.get_status()});
    } else if (!is_equal.is_ok()) {
      schedule_retry(is_equal.get_status().get_message());
    } else if (*is_equal) {
      read_status({spec_.match_id, incarnation});
    } else {
      operation_->send_response({make_error(
          StatusCode::kAlreadyExists, R"(match "{}" exists with other settings)", spec_.match_id)});
    }
  }

  void read_status(GetMatchRequest request, const std::optional<WorkerEndpoint>& creator = {}) {
    operation_->forbid_not_found();
    forward_request(context_, locator_, std::move(request), operation_, creator);
  }

  void probe_silent_creators() {
    if (silent_creators_.size() < kMaxSilentCreatorCount) {
      place_primary();
      return;
    }
    scatter_gather<Result<LoadReport>>(
        silent_creators_,
        [this](const WorkerEndpoint& worker, const auto& respond) {
          context_.rpc.call(worker, ProbeLoadRequest{}, {kPeerCallTimeout}, respond);
        },
        bind_method(&Creation::handle_probe_replies));
  }

  // A worker that answers was only slow or cut off, and so may be one that stays silent.
  void handle_probe_replies(const GatheredReplies<Result<LoadReport>>& replies) {
    const std::vector<WorkerEndpoint> workers = std::exchange(silent_creators_, {});
    std::vector<std::string> nodes;
    std::size_t stopped_count = 0;
    for (std::size_t index = 0; index < workers.size(); ++index) {
      if (!replies[index]->is_ok()) {
        silent_creators_.push_back(workers[index]);
        nodes.push_back(workers[index].node);
        stopped_count += context_.link.is_proven_gone(workers[index]) ? 1 : 0;
      }
    }
    if (stopped_count >= kMaxSilentCreatorCount) {
      operation_->send_response(
          {make_error(StatusCode::kInternal, "{} nodes stopped while loading the match: {}",
                      stopped_count, fmt::join(nodes, ", "))});
    } else if (nodes.size() >= kMaxSilentCreatorCount) {
      schedule_retry(fmt::format("the nodes that were creating the match do not answer: {}",
                                 fmt::join(nodes, ", ")));
    } else {
      place_primary();
    }
  }

  Result<MatchSpec> complete_spec() {
    MatchSpec spec = spec_;
    EntropySource& entropy = context_.io.get_entropy();
    // Each placement draws another id, so that no two matches ever share a generated one.
    if (spec.match_id.empty()) {
      spec.match_id =
          generate_match_id(context_.options.cluster_name, context_.io.get_wall_time(), entropy);
    }
    spec.build = build_;
    spec.seed = spec.seed == 0 ? entropy.draw_id() : spec.seed;
    if (build_ == context_.game.build) {
      TICKWIRE_RETURN_IF_ERROR(validate_match_spec(spec, context_.game));
    }
    if (context_.options.is_standalone) {
      spec.standby_count = 0;
    } else if (spec.standby_count == 0) {
      return make_error(StatusCode::kInvalidArgument,
                        "standby_count (0) must be from 1 to {}, except on a standalone node",
                        kMaxStandbyCount);
    }
    return spec;
  }

  void place_primary() {
    const Result<MatchSpec> spec = complete_spec();
    if (!spec.is_ok()) {
      operation_->send_response({spec.get_status()});
    } else if (spec->failure_tolerance > 1 && spec->standby_count > 0 && !has_checked_layout_ &&
               !supports_failure_tolerance(context_.nodes->get_layout(build_), *spec)) {
      context_.store.submit(StoreListNodes{}, bind_method(&Creation::check_layout, *spec),
                            kLayoutReadTimeout);
    } else if (!operation_->is_complete()) {
      placer_.place_primary({*spec, hash_spec(spec_), excluded_machines_,
                             bind_method(&Creation::handle_load_progress), preferred_node_},
                            bind_method(&Creation::handle_placement, spec->match_id));
    }
  }

  // Without the store, the cluster may only be incomplete for now, and the match starts degraded.
  void check_layout(const MatchSpec& spec, const Result<StoredNodes>& nodes) {
    has_checked_layout_ = true;
    if (!nodes.is_ok() || supports_failure_tolerance(get_registered_layout(*nodes), spec)) {
      place_primary();
      return;
    }
    operation_->send_response(
        {Status(StatusCode::kFailedPrecondition,
                "failure_tolerance (2) needs 5 machines, of which at most 1 is witness_only")});
  }

  bool handle_load_progress() {
    const Status error(StatusCode::kUnavailable, "the game is still loading");
    // Otherwise each further creator would extend the request for as long as the store fails.
    if (!has_waited_for_store_) {
      operation_->set_timeout_cause(error.get_message());
      operation_->set_deadline(std::min(context_.get_now() + kRequestTimeout,
                                        operation_->get_start_time() + kMaxCreationTime));
    }
    if (is_draining_()) {
      operation_->send_response({error});
    }
    return !operation_->is_complete();
  }

  void handle_placement(const std::string& match_id, const PlacementResult& placement) {
    const WorkerEndpoint& worker = placement.replica.worker;
    switch (placement.outcome) {
      case PlacementResult::Outcome::kHosted:
        operation_->record_possible_effect();
        if (placement.record) {
          publisher_.publish_record(
              {match_id, placement.record->revision, placement.record->config}, operation_,
              bind_method(&Creation::read_status, GetMatchRequest{match_id}, worker));
        } else {
          read_status({match_id}, worker);
        }
        break;
      case PlacementResult::Outcome::kUnknown:
        operation_->record_possible_effect();
        if (std::ranges::count(silent_creators_, worker) == 0) {
          silent_creators_.push_back(worker);
          excluded_machines_.push_back(worker.machine);
        }
        schedule_retry(placement.status.get_message());
        break;
      case PlacementResult::Outcome::kRegistering:
        // Another machine may reach the store.
        operation_->record_possible_effect();
        has_waited_for_store_ = true;
        excluded_machines_.push_back(worker.machine);
        schedule_retry(placement.status.get_message());
        break;
      case PlacementResult::Outcome::kUnknownBuild:
        // The cached list may be older than the build's first node.
        context_.store.submit(StoreListNodes{}, bind_method(&Creation::handle_node_list,
                                                            placement.status.get_message()));
        break;
      case PlacementResult::Outcome::kRefused:
        // If another creation has taken the id, the next attempt compares the settings.
        if (placement.status.get_code() == StatusCode::kAlreadyExists) {
          schedule_retry(placement.status.get_message());
        } else {
          operation_->respond_or_retry(bind_method(&Creation::start_attempt), {placement.status});
        }
        break;
    }
  }

  void handle_node_list(const std::string& cause, const Result<StoredNodes>& nodes) {
    if (nodes.is_ok() && !is_build_registered(*nodes, build_)) {
      operation_->send_response({Status(StatusCode::kInvalidArgument, cause)});
    } else {
      schedule_retry(cause + "; this node's list from the store may be outdated");
    }
  }

  ServiceContext& context_;
  MatchLocator& locator_;
  ReplicaPlacer& placer_;
  CreationPublisher& publisher_;
  MatchSpec spec_;  // As requested.
  std::string preferred_node_;
  std::string build_;
  OperationPointer operation_;
  std::function<bool()> is_draining_;
  std::vector<WorkerEndpoint>
      silent_creators_;  // They gave no outcome, and have not answered since.
  std::vector<std::string> excluded_machines_;
  bool has_waited_for_store_ = false;
  bool has_checked_layout_ = false;
};

}  // namespace

void start_creation(ServiceContext& context, MatchLocator& locator, ReplicaPlacer& placer,
                    CreationPublisher& publisher, CreateMatchRequest request,
                    OperationPointer operation, std::function<bool()> is_draining) {
  std::make_shared<Creation>(context, locator, placer, publisher, std::move(request),
                             std::move(operation), std::move(is_draining))
      ->start_attempt();
}

}  // namespace tickwire
