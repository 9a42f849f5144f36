#include "node/worker/request_router.h"

#include "node/archive/archive_requests.h"
#include "node/control/event_page_fetch.h"
#include "node/control/listing.h"
#include "node/control/match_scan.h"
#include "node/control/placement.h"
#include "node/control/spec_comparison.h"
#include "node/worker/primary_service.h"

namespace tickwire {
namespace {

constexpr Duration kRequestTimeout = 4500ms;
constexpr Duration kMinRetryDelay = 25ms;
constexpr Duration kMaxRetryDelay = 400ms;
constexpr Duration kQueryTimeout = 200ms;
// A relay, or a primary that asks its standbys first, needs two round trips. So a request that is
// this old gives its replica twice kQueryTimeout.
constexpr Duration kLongQueryDelay = 600ms;
// A request for a known match does not wait out an election of the store.
constexpr Duration kCachedRouteDelay = 100ms;
constexpr Duration kCommandTimeout = 2s;
// After this long without a primary, the status of a match is given from its record alone.
constexpr Duration kProgressTimeout = 500ms;
// A primary that asks for a repeat may have been replaced without knowing it.
constexpr std::size_t kAttemptsPerRead = 16;
// A load that gets its process killed would end every node in turn. One loss can be a node's fault.
constexpr std::size_t kMaxSilentCreatorCount = 2;
constexpr std::size_t kMaxOperationCount = 4096;

// Asks a worker for the members of a running match that it hosts or has cached.
struct FindMembersRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kFindMembers;
  using Response = std::optional<MatchSummary>;
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

// Returns the members that can relay a call from `caller` to `server`. Each attempt starts with
// another one. A match without an incarnation may run on a release that does not relay.
std::vector<Peer> list_relays(const MatchConfig* config, const WorkerEndpoint& caller,
                              const WorkerEndpoint& server, std::size_t attempt_count) {
  std::vector<Peer> relays;
  if (config == nullptr || config->incarnation == 0) {
    return relays;
  }
  for (const ReplicaEndpoint& member : get_members(*config)) {
    if (member.worker.machine != caller.machine && member.worker.machine != server.machine) {
      relays.push_back(to_peer(member.worker));
    }
  }
  if (attempt_count % 2 == 0) {
    std::ranges::reverse(relays);
  }
  return relays;
}

// RequestRouter::retry reports it as kUnavailable. For fetch_event_page, that code means a timeout.
Status make_no_primary_error(const std::string& match_id) {
  return make_error(StatusCode::kNotFound, R"(match "{}" has no working primary)", match_id);
}

// A primary serves only saved events, which never change, so its parts belong to one history.
void read_page_from_primary(WorkerContext& context, const WorkerEndpoint& primary,
                            const ReadEventsRequest& request, Duration call_timeout,
                            const std::vector<Peer>& relays, TimePoint deadline,
                            const Callback<Result<ServeRequest::Response>>& callback) {
  const auto read_part = [=, &context](std::size_t /*source_index*/, const ReadEventsRequest& part,
                                       const Callback<Result<ControlResponse>>& handle_part) {
    const auto handle_response = [=](Result<ServeRequest::Response> response) {
      if (response.is_ok() && response->has_value()) {
        handle_part(**std::move(response));
      } else {
        handle_part(response.is_ok() ? make_no_primary_error(part.match_id)
                                     : response.get_status());
      }
    };
    context.rpc.call(primary, ServeRequest{part}, {.timeout = call_timeout, .relays = relays},
                     handle_response);
  };
  fetch_event_page(context, request, {.read_part = read_part},
                   deadline - call_timeout - kMinRetryDelay,
                   [callback](Result<ControlResponse> page) {
                     page.is_ok() ? callback(ServeRequest::Response(*std::move(page)))
                                  : callback(page.get_status());
                   });
}

}  // namespace

struct RequestRouter::Operation {
  void request_created_match() {
    creation = std::get<CreateMatchRequest>(std::move(request));
    request = GetMatchRequest{creation->spec.match_id};
  }

  std::uint64_t request_id = 0;
  ControlRequest request;
  TimePoint start_time;
  TimePoint deadline = start_time + kRequestTimeout;
  std::size_t attempt_count = 0;
  Status last_error{StatusCode::kUnavailable, "no node answered"};
  std::optional<WorkerEndpoint>
      busy_primary;  // It has answered the last attempt with kUnavailable.
  std::vector<ReplicaEndpoint> cached_members;  // Of a running match, before its record was read.
  std::optional<CreateMatchRequest> creation;   // The original request, once its match exists.
  std::map<WorkerId, WorkerEndpoint> silent_creators;  // They gave no outcome of the creation.
  bool may_take_effect = false;      // An attempt may have been applied, or may still be.
  bool is_of_older_release = false;  // The match has another build, and no incarnation.
  bool is_finished = false;
};

RequestRouter::RequestRouter(WorkerContext& context, WorkerDirectory& directory,
                             const MatchTable& matches, ArchiveManager& archives,
                             MatchSweeper& sweeper)
    : context_(context),
      directory_(directory),
      sweeper_(sweeper),
      machine_(matches.get_machine_traffic()),
      configs_(context, matches),
      holders_(context, directory, matches, archives) {
  serve_spec_hashes(context_);
  context_.rpc.serve<FindMembersRequest>(
      [this](const FindMembersRequest& request,
             const Callback<FindMembersRequest::Response>& respond) {
        const MatchConfig* const cached = configs_.find_config(request.match_id);
        respond(cached != nullptr && cached->phase == MatchPhase::kRunning
                    ? std::optional(summarize_match(request.match_id, *cached))
                    : std::nullopt);
      });
}

void RequestRouter::handle_request(std::uint64_t request_id, ControlRequest request) {
  Status status = validate_control_request(request);
  if (status.is_ok() && operation_count_ >= kMaxOperationCount) {
    status = make_error(StatusCode::kResourceExhausted, "this node has {} requests in progress",
                        operation_count_);
  }
  if (!status.is_ok()) {
    context_.io.complete_control_request(request_id, {std::move(status)});
    return;
  }
  ++operation_count_;
  const auto operation =
      std::make_shared<Operation>(Operation{request_id, std::move(request), context_.get_now()});
  schedule_timeout(operation);
  if (std::holds_alternative<IssueTokenRequest>(operation->request)) {
    schedule_token_hedge(operation);
  }
  start_attempt(operation);
}

void RequestRouter::schedule_timeout(const OperationPointer& operation) {
  context_.scheduler.run_at(operation->deadline, [this, weak = std::weak_ptr(operation)] {
    const OperationPointer unfinished = weak.lock();
    if (unfinished && context_.get_now() < unfinished->deadline) {
      schedule_timeout(unfinished);
    } else if (unfinished) {
      finish(unfinished, {unfinished->last_error});
    }
  });
}

// Any member issues a token during a failover. Asked in turn, each failed one would cost a timeout.
void RequestRouter::schedule_token_hedge(const OperationPointer& operation) {
  const Duration delay =
      std::max((context_.get_now() - operation->start_time) / 8, kCachedRouteDelay);
  context_.scheduler.run_after(delay, [this, operation] {
    if (operation->is_finished) {
      return;
    }
    const MatchConfig* const cached = configs_.find_config(get_match_id(operation->request));
    if (cached != nullptr && cached->phase == MatchPhase::kRunning) {
      for (const ReplicaEndpoint& member : get_members(*cached)) {
        query_worker(operation, member.worker);
      }
    }
    schedule_token_hedge(operation);
  });
}

void RequestRouter::start_attempt(const OperationPointer& operation) {
  if (operation->is_finished) {
    return;
  }
  const std::string& match_id = get_match_id(operation->request);
  const MatchConfig* const cached = configs_.find_config(match_id);
  if (cached != nullptr && cached->phase == MatchPhase::kRunning) {
    operation->cached_members = get_members(*cached);
  }
  const bool is_first_attempt = operation->attempt_count++ == 0;
  const auto busy_primary = std::exchange(operation->busy_primary, std::nullopt);
  const auto finish_listing = [this, operation](ControlResponse response) {
    finish_or_retry(operation, std::move(response));
  };
  if (const auto* const matches = std::get_if<ListMatchesRequest>(&operation->request)) {
    list_matches(context_, *matches, finish_listing);
  } else if (const auto* const workers = std::get_if<ListWorkersRequest>(&operation->request)) {
    list_workers(context_, *workers, finish_listing);
  } else if (std::holds_alternative<CreateMatchRequest>(operation->request)) {
    start_creation(operation);
  } else if (busy_primary && operation->attempt_count % kAttemptsPerRead != 0) {
    call_replica(operation, *busy_primary);
  } else if (is_first_attempt && cached != nullptr && !is_command(operation->request) &&
             cached->phase == MatchPhase::kRunning) {
    call_replica(operation, cached->primary.worker);
  } else {
    read_and_route(operation, cached != nullptr && cached->phase == MatchPhase::kRunning);
  }
}

void RequestRouter::read_and_route(const OperationPointer& operation, bool has_cached_members) {
  const auto route_once =
      [this, operation, is_routed = std::make_shared<bool>()](const Result<StoredConfig>& stored) {
        if (!std::exchange(*is_routed, true)) {
          route_request(operation, stored);
        }
      };
  configs_.read_config(get_match_id(operation->request), route_once);
  if (has_cached_members) {
    context_.scheduler.run_after(kCachedRouteDelay,
                                 [route_once] { route_once(StoreResponse().get_status()); });
  } else {
    context_.scheduler.run_after(kCachedRouteDelay,
                                 [this, operation] { query_all_workers(operation); });
  }
}

// Finds a match that this worker does not know without the store, if another worker of its machine
// knows it or the cluster is small. Any replica issues a token at once. Other requests use the
// members in their next attempt.
void RequestRouter::query_all_workers(const OperationPointer& operation) {
  if (operation->is_finished || configs_.find_config(get_match_id(operation->request)) != nullptr) {
    return;
  }
  for (const WorkerEndpoint& worker : directory_.list_workers_of_all_builds()) {
    query_worker(operation, worker);
  }
  for (const WorkerEndpoint& sibling : machine_.list_siblings()) {
    context_.rpc.call(sibling, FindMembersRequest{get_match_id(operation->request)},
                      {kQueryTimeout}, [this](const Result<FindMembersRequest::Response>& summary) {
                        if (summary.is_ok() && summary->has_value()) {
                          configs_.add_summary(**summary);
                        }
                      });
  }
}

// Runs beside the operation's attempts, so an error is ignored.
void RequestRouter::query_worker(const OperationPointer& operation, const WorkerEndpoint& worker) {
  const std::string& match_id = get_match_id(operation->request);
  const bool is_token_request = std::holds_alternative<IssueTokenRequest>(operation->request);
  const ServeRequest query{is_token_request ? operation->request : GetMatchRequest{match_id}};
  const auto handle_response = [this, operation](Result<ServeRequest::Response> response) {
    if (!response.is_ok() || !*response || !(*response)->status.is_ok()) {
      return;
    }
    if (const auto* const status = std::get_if<MatchStatus>(&(*response)->body)) {
      configs_.add_summary(status->summary);
    } else {
      finish(operation, **std::move(response));
    }
  };
  context_.rpc.call(worker, query, {kQueryTimeout}, handle_response);
}

void RequestRouter::retry(const OperationPointer& operation, const Status& error) {
  operation->last_error = {StatusCode::kUnavailable, error.get_message()};
  // Each attempt reads the store, whose slowness may be the cause.
  const Duration delay =
      std::clamp((context_.get_now() - operation->start_time) / 4, kMinRetryDelay, kMaxRetryDelay);
  context_.scheduler.run_after(context_.draw_delay(delay),
                               [this, operation] { start_attempt(operation); });
}

void RequestRouter::finish(const OperationPointer& operation, ControlResponse response) {
  // These two codes promise that nothing has changed.
  if (const StatusCode code = response.status.get_code();
      operation->may_take_effect &&
      (code == StatusCode::kResourceExhausted || code == StatusCode::kInvalidArgument)) {
    response.status =
        make_error(StatusCode::kUnavailable,
                   "an earlier attempt may still take effect; the last one was refused: {}",
                   response.status.get_message());
  }
  if (!std::exchange(operation->is_finished, true)) {
    --operation_count_;
    if (operation->is_of_older_release && response.status.get_code() == StatusCode::kUnavailable) {
      response.status = make_error(StatusCode::kUnavailable,
                                   "{}; the match is from a Tickwire version before 0.4.0, and a "
                                   "node of 0.2.0 answers only its own version",
                                   response.status.get_message());
    }
    context_.io.complete_control_request(operation->request_id, std::move(response));
  }
}

void RequestRouter::finish_or_retry(const OperationPointer& operation, ControlResponse response) {
  if (response.status.get_code() == StatusCode::kUnavailable) {
    retry(operation, response.status);
  } else {
    finish(operation, std::move(response));
  }
}

// The search for a holder runs beside the read of the record, so it adds no round trip.
void RequestRouter::start_creation(const OperationPointer& operation) {
  struct Lookup {
    std::optional<Status> not_found;
    std::optional<bool> has_holder;
  };
  const std::string match_id = get_match_id(operation->request);
  const auto lookup = std::make_shared<Lookup>();
  const auto create_unless_held = [=, this] {
    if (lookup->not_found && lookup->has_holder) {
      create_match(operation,
                   *lookup->has_holder ? make_missing_record_error(match_id) : *lookup->not_found);
    }
  };
  configs_.read_config(match_id, [=, this](const Result<StoredConfig>& existing) {
    if (existing.get_status().get_code() == StatusCode::kNotFound) {
      lookup->not_found = existing.get_status();
      create_unless_held();
    } else {
      create_match(operation, existing);
    }
  });
  holders_.find_holder_before_creation(match_id, [=](const FindPrimaryRequest::Response& holder) {
    lookup->has_holder = holder.has_value();
    create_unless_held();
  });
}

void RequestRouter::create_match(const OperationPointer& operation,
                                 const Result<StoredConfig>& existing) {
  const MatchSpec& spec = std::get<CreateMatchRequest>(operation->request).spec;
  if (existing.get_status().get_code() == StatusCode::kNotFound) {
    operation->silent_creators.size() < kMaxSilentCreatorCount ? place_primary(operation)
                                                               : probe_silent_creators(operation);
  } else if (!existing.is_ok()) {
    retry(operation, existing.get_status());
  } else {
    compare_spec(context_, directory_, spec, existing->config,
                 [this, operation, existing](const Result<bool>& is_equal) {
                   if (!is_equal.is_ok()) {
                     retry(operation, is_equal.get_status());
                   } else if (*is_equal) {
                     operation->request_created_match();
                     route_request(operation, existing);
                   } else {
                     finish(operation, {make_error(StatusCode::kAlreadyExists,
                                                   R"(match "{}" exists with other settings)",
                                                   get_match_id(operation->request))});
                   }
                 });
  }
}

// A worker that answers was only slow or cut off.
void RequestRouter::probe_silent_creators(const OperationPointer& operation) {
  const auto pending_count = std::make_shared<std::size_t>(operation->silent_creators.size());
  for (const auto& [worker_id, worker] : operation->silent_creators) {
    const auto handle_response = [=, this, id = worker_id](
                                     const Result<FindPrimaryRequest::Response>& response) {
      if (response.is_ok()) {
        operation->silent_creators.erase(id);
      }
      if (--*pending_count > 0) {
        return;
      }
      if (operation->silent_creators.size() < kMaxSilentCreatorCount) {
        place_primary(operation);
      } else {
        finish(operation,
               {make_error(StatusCode::kInternal, R"({} nodes stopped while loading match "{}")",
                           operation->silent_creators.size(), get_match_id(operation->request))});
      }
    };
    context_.rpc.call(worker, FindPrimaryRequest{get_match_id(operation->request)}, {kQueryTimeout},
                      handle_response);
  }
}

void RequestRouter::place_primary(const OperationPointer& operation) {
  const MatchSpec& requested = std::get<CreateMatchRequest>(operation->request).spec;
  ReplicaDescription primary{.spec = requested,
                             .is_primary = true,
                             .is_new_match = true,
                             .spec_hash = hash_spec(requested)};
  MatchSpec& spec = primary.spec;
  spec.build = spec.build.empty() ? context_.game.build : spec.build;
  spec.seed = spec.seed == 0 ? context_.io.get_entropy().draw_id() : spec.seed;
  Status status =
      spec.build == context_.game.build ? validate_match_spec(spec, context_.game) : Status();
  if (context_.options.is_standalone) {
    spec.standby_count = 0;
  } else if (spec.standby_count == 0) {
    status = make_error(StatusCode::kInvalidArgument,
                        "standby_count (0) must be from 1 to {}, except on a standalone node",
                        kMaxStandbyCount);
  }
  if (!status.is_ok() || operation->is_finished) {
    finish(operation, {std::move(status)});
    return;
  }
  place_replica(
      context_, directory_, std::move(primary), {},
      [this, operation](const Result<ReplicaEndpoint>& replica) {
        const StatusCode code = replica.get_status().get_code();
        if (replica.is_ok()) {
          add_scan_boundary(context_, get_match_id(operation->request));
          operation->request_created_match();
          operation->start_time = context_.get_now();
          operation->may_take_effect = true;
          call_replica(operation, replica->worker);
        } else if (code == StatusCode::kUnavailable || code == StatusCode::kAlreadyExists) {
          retry(operation, replica.get_status());
        } else {
          finish(operation, {replica.get_status()});
        }
      },
      [this, operation] {
        operation->last_error = {StatusCode::kUnavailable, "the game is still loading"};
        operation->deadline = std::min(context_.get_now() + kRequestTimeout,
                                       operation->start_time + kMaxCreationTime);
        if (!waits_for_loads_) {
          finish(operation, {operation->last_error});
        }
        return !operation->is_finished;
      },
      [operation](const WorkerEndpoint& worker) {
        operation->may_take_effect = true;
        operation->silent_creators.emplace(worker.id, worker);
      });
}

void RequestRouter::route_request(const OperationPointer& operation,
                                  const Result<StoredConfig>& stored) {
  const std::string match_id = get_match_id(operation->request);
  operation->is_of_older_release = stored.is_ok() && stored->config.incarnation == 0 &&
                                   stored->config.build != context_.game.build;
  if (stored.get_status().get_code() == StatusCode::kUnavailable) {
    // Healthy matches play through a store outage. One of the last known members probably leads.
    const MatchConfig* const cached = configs_.find_config(match_id);
    if (cached == nullptr) {
      retry(operation, stored.get_status());
      return;
    }
    const std::vector<ReplicaEndpoint> members = get_members(*cached);
    call_replica(operation, members[(operation->attempt_count - 1) % members.size()].worker);
  } else if (stored.get_status().get_code() == StatusCode::kNotFound && operation->creation) {
    // The match may have been lost with its record.
    operation->request = *std::exchange(operation->creation, std::nullopt);
    retry(operation, make_missing_record_error(match_id));
  } else if (stored.get_status().get_code() == StatusCode::kNotFound) {
    check_for_lost_copy(context_, match_id, stored.get_status(),
                        std::bind_front(&RequestRouter::search_primary, this, operation));
  } else if (!stored.is_ok()) {
    finish(operation, {stored.get_status()});
  } else if (stored->config.phase != MatchPhase::kRunning) {
    serve_finished_match(operation, *stored);
  } else if (operation->attempt_count == 1 ||
             context_.get_now() - operation->start_time < kProgressTimeout) {
    call_replica(operation, stored->config.primary.worker);
  } else {
    sweeper_.check_match(match_id, *stored);
    // The creator may not know yet that its write has committed. It would then not restore a lost
    // record, so only a primary can confirm a creation in the first term. The primary of an earlier
    // release's record may not know the call.
    const bool may_be_unstarted =
        operation->creation && stored->config.term == 1 && stored->config.incarnation != 0;
    if (std::holds_alternative<GetMatchRequest>(operation->request) && !may_be_unstarted) {
      finish(operation, {.body = MatchStatus{summarize_match(match_id, stored->config)}});
    } else {
      call_replica(operation, stored->config.primary.worker);
    }
  }
}

// A match whose record has been lost keeps running, and its primary or the holder of a copy will
// restore the record. So ask the workers before answering with `not_found`.
void RequestRouter::search_primary(const OperationPointer& operation, const Status& not_found) {
  const std::string match_id = get_match_id(operation->request);
  holders_.find_holder(match_id, operation->cached_members,
                       [=, this](const FindPrimaryRequest::Response& holder) {
                         if (holder) {
                           call_replica(operation, *holder);
                           return;
                         }
                         configs_.confirm_absence(match_id, not_found, [=, this](Status status) {
                           // The absence can stay uncertain for seconds, which must not delay a
                           // drain.
                           waits_for_loads_ ? finish_or_retry(operation, {std::move(status)})
                                            : finish(operation, {std::move(status)});
                         });
                       });
}

void RequestRouter::call_replica(const OperationPointer& operation, const WorkerEndpoint& worker) {
  if (operation->is_finished) {
    return;
  }
  const auto callback =
      std::bind_front(&RequestRouter::handle_replica_response, this, operation, worker);
  const std::string& match_id = get_match_id(operation->request);
  const MatchConfig* const cached = configs_.find_config(match_id);
  const std::vector<Peer> relays =
      list_relays(cached, context_.options.endpoint, worker, operation->attempt_count);
  const Duration timeout = context_.get_now() < operation->start_time + kLongQueryDelay
                               ? kQueryTimeout
                               : 2 * kQueryTimeout;
  if (std::holds_alternative<GetMatchRequest>(operation->request) && cached != nullptr &&
      cached->incarnation != 0) {
    fetch_match_status(context_.rpc, worker, match_id, {.timeout = timeout, .relays = relays},
                       callback);
    return;
  }
  // The first attempt may go to a cached primary that has failed, and must give up on it quickly.
  if (const auto* const events = std::get_if<ReadEventsRequest>(&operation->request);
      events != nullptr && operation->attempt_count > 1) {
    read_page_from_primary(context_, worker, *events, timeout, relays, operation->deadline,
                           callback);
    return;
  }
  // A retransmission of `end` must not be queued while the refusal of its first copy is in transit.
  const bool is_repeatable = !is_command(operation->request);
  const bool is_end = std::holds_alternative<EndMatchRequest>(operation->request);
  context_.rpc.call(worker, ServeRequest{operation->request},
                    {is_repeatable ? timeout : kCommandTimeout, is_repeatable && !is_end, relays},
                    callback);
}

void RequestRouter::handle_replica_response(const OperationPointer& operation,
                                            const WorkerEndpoint& worker,
                                            Result<std::optional<ControlResponse>> response) {
  const bool is_repeatable = !is_command(operation->request);
  const bool is_end = std::holds_alternative<EndMatchRequest>(operation->request);
  if (response.is_ok() && response->has_value()) {
    ControlResponse& answer = **response;
    if (is_repeatable && answer.status.get_code() == StatusCode::kUnavailable) {
      operation->may_take_effect |= is_end;
      operation->busy_primary = worker;
      retry(operation, answer.status);
    } else {
      finish(operation, std::move(answer));
    }
  } else if (response.is_ok()) {
    retry(operation, make_no_primary_error(get_match_id(operation->request)));
  } else if (is_repeatable) {
    operation->may_take_effect |= is_end;
    retry(operation, response.get_status());
  } else {
    finish(operation,
           {make_error(StatusCode::kUnavailable, "{}; the request may or may not have been applied",
                       response.get_status().get_message())});
  }
}

void RequestRouter::serve_finished_match(const OperationPointer& operation,
                                         const StoredConfig& stored) {
  const std::string& match_id = get_match_id(operation->request);
  if (std::holds_alternative<GetMatchRequest>(operation->request)) {
    finish(operation, {.body = MatchStatus{summarize_match(match_id, stored.config)}});
  } else if (std::holds_alternative<EndMatchRequest>(operation->request) &&
             stored.config.phase == MatchPhase::kEnded) {
    finish(operation, {.body = AppliedTick{stored.config.min_tick}});
  } else if (is_archive_request(operation->request)) {
    serve_archive_request(context_, operation->request, stored, operation->attempt_count,
                          operation->deadline,
                          std::bind_front(&RequestRouter::finish_or_retry, this, operation));
  } else {
    finish(operation, {make_error(StatusCode::kFailedPrecondition, R"(match "{}" is over ({}))",
                                  match_id, to_string(stored.config.phase))});
  }
}

void RequestRouter::locate_match(
    const std::string& match_id,
    std::function<void(std::optional<MatchLocation>, TimePoint)> respond) {
  configs_.read_config(
      match_id, [this, match_id, respond = std::move(respond)](const Result<StoredConfig>& stored) {
        if (stored.get_status().get_code() == StatusCode::kNotFound) {
          const auto handle_absence = [this, respond](const Status& status) {
            respond(status.get_code() == StatusCode::kNotFound
                        ? std::optional(MatchLocation{.refusal = DisconnectReason::kMatchNotFound})
                        : std::nullopt,
                    context_.get_now());
          };
          holders_.find_holder(match_id, {}, [=, this](const FindPrimaryRequest::Response& holder) {
            holder ? handle_absence(make_missing_record_error(match_id))
                   : configs_.confirm_absence(match_id, stored.get_status(), handle_absence);
          });
          return;
        }
        std::optional<MatchLocation> location;
        if (stored.is_ok()) {
          // The members of a finished match may still have events for the client.
          location = {.replicas = get_members(stored->config)};
          if (stored->config.phase != MatchPhase::kRunning) {
            location->refusal = stored->config.phase == MatchPhase::kEnded
                                    ? DisconnectReason::kMatchEnded
                                    : DisconnectReason::kMatchAborted;
          }
        }
        respond(std::move(location), context_.get_now());
      });
}

}  // namespace tickwire
