#include "node/worker/primary_service.h"

#include <set>

#include "common/overloaded.h"
#include "node/archive/archive_calls.h"
#include "node/control/crash_report.h"
#include "node/control/event_page.h"
#include "node/worker/phase_verifier.h"
#include "transport/connect_token.h"

namespace tickwire {
namespace {

// After a longer stall, a replica may have been cut off while the match has moved or ended.
constexpr Duration kMaxStallWithTokens = 3s;

MatchStatus get_match_status(const HostedMatch& match, const MatchRunner& runner, TimePoint now) {
  const Replica& replica = match.get_replica();
  const SeatTable& seats = runner.get_match().get_seat_table();
  return {summarize_match(match.get_spec().match_id, replica.get_config()),
          MatchProgress{.replicated_tick = replica.get_replicated_tick(),
                        .saved_tick = replica.get_saved_tick(),
                        .player_count = seats.count_players(),
                        .spectator_count = seats.count_spectators(),
                        .snapshot_rate_limit =
                            std::min(match.get_snapshot_rate_limit(), match.get_spec().tick_rate),
                        .start_time = replica.get_start_time(),
                        .report_time = now}};
}

struct TokenAddresses {
  void add_worker(const WorkerEndpoint& worker) {
    addresses.push_back(worker.client_address);
    alternate_addresses.push_back(worker.alternate_client_address);
  }

  std::vector<Address> addresses;
  std::vector<std::optional<Address>> alternate_addresses;
};

// Returns the members' addresses, and those of other machines from kFirstFallbackAddressIndex on.
TokenAddresses list_token_addresses(const MatchConfig& config, const WorkerDirectory& directory) {
  constexpr std::size_t kFallbackAddressCount = 3;
  TokenAddresses list;
  std::set<std::string> machines;
  for (const ReplicaEndpoint& member : get_members(config)) {
    list.add_worker(member.worker);
    machines.insert(member.worker.machine);
  }
  for (const WorkerEndpoint& worker : directory.list_cached_workers(config.build)) {
    if (list.addresses.size() < kFirstFallbackAddressIndex + kFallbackAddressCount &&
        machines.insert(worker.machine).second) {
      while (list.addresses.size() < kFirstFallbackAddressIndex) {
        list.add_worker(config.primary.worker);
      }
      list.add_worker(worker);
    }
  }
  return list;
}

ControlResponse issue_token(const IssueTokenRequest& request, const MatchConfig& config,
                            const WorkerDirectory& directory, WorkerContext& context) {
  const WallTime now = context.io.get_wall_time();
  const TokenClaims claims{.match_id = request.match_id,
                           .player_id = request.player_id,
                           .player_data = request.player_data,
                           .is_spectator = request.is_spectator,
                           .build = config.build,
                           .schema_hash = context.schema_hash,
                           .issue_time = now,
                           .expiry_time = now + request.lifetime};
  const TokenAddresses list = list_token_addresses(config, directory);
  Result<std::string> token =
      issue_connect_token(*context.options.keyring, claims, list.addresses,
                          context.io.get_entropy(), list.alternate_addresses);
  if (!token.is_ok()) {
    return {token.get_status()};
  }
  return {.body = IssuedToken{*std::move(token), claims.expiry_time}};
}

void read_events(const ReadEventsRequest& request, MatchRunner& runner, Tick saved_tick,
                 const Callback<ServeRequest::Response>& respond) {
  const EventSequence saved_end =
      runner.get_match().get_event_log().count_saved_events(saved_tick) + 1;
  const EventSequence first = std::min(request.first_sequence, saved_end);
  runner.get_events().read_events(first, std::min(saved_end, first + request.limit),
                                  EventPageBuilder::kMaxPageBytes,
                                  [respond, limit = request.limit](const Result<EventLog>& events) {
                                    if (!events.is_ok()) {
                                      respond(ControlResponse{events.get_status()});
                                      return;
                                    }
                                    EventPageBuilder builder(limit);
                                    EventSequence sequence = events->get_first_sequence();
                                    while (sequence < events->get_next_sequence() &&
                                           builder.add_event(events->get_event(sequence))) {
                                      ++sequence;
                                    }
                                    respond(ControlResponse{.body = builder.take_page()});
                                  });
}

// Answers a request that changes nothing in a running match.
void answer_query(const ControlRequest& request, const HostedMatch& match, MatchRunner& runner,
                  TimePoint now, const Callback<ServeRequest::Response>& respond) {
  if (std::holds_alternative<GetMatchRequest>(request)) {
    respond(ControlResponse{.body = get_match_status(match, runner, now)});
  } else if (const auto* const events = std::get_if<ReadEventsRequest>(&request)) {
    read_events(*events, runner, match.get_replica().get_saved_tick(), respond);
  } else {
    respond(ControlResponse{make_error(StatusCode::kFailedPrecondition,
                                       R"(match "{}" is still running)", get_match_id(request))});
  }
}

// Extends the response to a GetMatchRequest, whose format must stay compatible with 0.3.0.
struct GetStatusRequest {
  struct Response {
    ServeRequest::Response response;
    std::vector<std::string> ready_standby_nodes;
    TICKWIRE_FIELDS(response, ready_standby_nodes)
  };

  static constexpr RpcMethod kMethod = RpcMethod::kGetStatus;
  std::string match_id;
  TICKWIRE_FIELDS(match_id)
};

class RequestServer {
 public:
  RequestServer(WorkerContext& context, const WorkerDirectory& directory, MatchTable& matches)
      : context_(context),
        directory_(directory),
        matches_(matches),
        verifier_(context, directory, matches) {}

  void serve_call(const ServeRequest& call, const Callback<ServeRequest::Response>& respond) {
    HostedMatch* const match = matches_.find_match(get_match_id(call.request));
    MatchRunner* const runner = match == nullptr ? nullptr : match->find_leading_runner();
    // After its last frame a match is about to be recorded as ended, and the caller will see that.
    // After kUnavailable it asks this worker again, and spares the store.
    const bool is_over = runner != nullptr && runner->get_match().is_over();
    if (is_over && !is_command(call.request)) {
      respond(ControlResponse{make_unrecorded_end_error(get_match_id(call.request))});
    } else if (Status status = validate_control_request(call.request); !status.is_ok()) {
      respond(ControlResponse{std::move(status)});
    } else if (const auto* const token = std::get_if<IssueTokenRequest>(&call.request)) {
      serve_token(*token, respond);
    } else if (runner == nullptr || is_over) {
      respond(std::nullopt);
    } else {
      // A queued request needs no verification, because its response waits for its tick's release.
      const auto enqueue = [&](const auto& queued) {
        runner->get_backend_queue().add_request(queued, respond);
      };
      std::visit(Overloaded{[&](const SendCommandRequest& command) { enqueue(command); },
                            [&](const KickPlayerRequest& kick) { enqueue(kick); },
                            [&](const EndMatchRequest& end) { enqueue(end); },
                            [&](const auto&) { serve_query(call.request, *match, respond); }},
                 call.request);
    }
  }

  void serve_status(const GetStatusRequest& request,
                    const Callback<GetStatusRequest::Response>& respond) {
    std::vector<std::string> nodes;
    if (const HostedMatch* const match = matches_.find_match(request.match_id)) {
      for (const Successor& successor : match->get_replica().list_successors(context_.get_now())) {
        nodes.push_back(successor.endpoint.worker.node);
      }
    }
    serve_call({GetMatchRequest{request.match_id}},
               [nodes, respond](ServeRequest::Response response) {
                 respond({std::move(response), nodes});
               });
  }

 private:
  void serve_query(const ControlRequest& request, const HostedMatch& match,
                   const Callback<ServeRequest::Response>& respond) {
    verify_running(match, [this, request, respond, id = match.get_id()](bool is_running) {
      HostedMatch* const primary = matches_.find_replica(id);
      MatchRunner* const runner = primary == nullptr ? nullptr : primary->find_leading_runner();
      if (runner != nullptr && is_running) {
        answer_query(request, *primary, *runner, context_.get_now(), respond);
      } else {
        respond(std::nullopt);
      }
    });
  }

  // A token grants no seat, so it needs no working primary. Its client then waits at the replicas
  // while the failover completes.
  [[nodiscard]] const Replica* find_token_issuer(const std::string& match_id) const {
    const HostedMatch* const match = matches_.find_match(match_id);
    return match != nullptr &&
                   match->get_replica().may_resume_match(kMaxStallWithTokens, context_.get_now())
               ? &match->get_replica()
               : nullptr;
  }

  void serve_token(const IssueTokenRequest& request,
                   const Callback<ServeRequest::Response>& respond) {
    if (find_token_issuer(request.match_id) == nullptr) {
      respond(std::nullopt);
      return;
    }
    verify_running(*matches_.find_match(request.match_id),
                   [this, request, respond](bool is_running) {
                     if (const Replica* const issuer = find_token_issuer(request.match_id);
                         issuer != nullptr && is_running) {
                       respond(issue_token(request, issuer->get_config(), directory_, context_));
                     } else {
                       respond(std::nullopt);
                     }
                   });
  }

  // Calls `callback` at once for a primary that replicates on time.
  void verify_running(const HostedMatch& match, const Callback<bool>& callback) {
    const Replica& replica = match.get_replica();
    // After a long pause, the time of a tick is that of a shifted schedule.
    const Tick tick = replica.get_replicated_tick();
    const Duration lag =
        context_.get_now() -
        std::min(replica.get_tick_time(tick), tick == 0 ? kNever : replica.get_release_time());
    if (replica.get_role() == ReplicaRole::kPrimary && lag <= context_.options.failure_timeout) {
      callback(true);
      return;
    }
    verifier_.verify_running(
        match.get_spec().match_id, replica.get_config(),
        [this, callback, id = match.get_id(),
         last_tick = replica.get_last_tick()](bool is_running) {
          // The release of a tick that ran after the request also shows that the match was running.
          const HostedMatch* const verified = matches_.find_replica(id);
          callback(is_running || (verified != nullptr &&
                                  verified->get_replica().get_replicated_tick() > last_tick));
        });
  }

  WorkerContext& context_;
  const WorkerDirectory& directory_;
  MatchTable& matches_;
  PhaseVerifier verifier_;
};

}  // namespace

void serve_primary_requests(WorkerContext& context, const WorkerDirectory& directory,
                            MatchTable& matches) {
  serve_crash_reports(context);
  context.rpc.serve<ReadHistoryRequest>(
      [&matches](const ReadHistoryRequest& request,
                 const Callback<ReadHistoryRequest::Response>& respond) {
        HostedMatch* const match = matches.find_replica(request.replica_id);
        answer_history_request(match == nullptr ? nullptr : match->find_events(), request, respond);
      });
  context.rpc.serve<ReadFinalLogRequest>(
      [&matches](const ReadFinalLogRequest& request,
                 const Callback<ReadFinalLogRequest::Response>& respond) {
        const HostedMatch* const match = matches.find_replica(request.replica_id);
        respond(read_final_log(match == nullptr ? nullptr : &match->get_replica(), request.offset));
      });
  context.rpc.serve<AreEventsDurableRequest>(
      [&matches](const AreEventsDurableRequest& request, const Callback<bool>& respond) {
        HostedMatch* const match = matches.find_replica(request.replica_id);
        if (match != nullptr) {
          match->add_history_source(request.holder);
        }
        respond(match != nullptr && match->get_replica().has_durable_standby(request.first_event));
      });
  const auto server = std::make_shared<RequestServer>(context, directory, matches);
  context.rpc.serve<ServeRequest>(std::bind_front(&RequestServer::serve_call, server));
  context.rpc.serve<GetStatusRequest>(std::bind_front(&RequestServer::serve_status, server));
}

void fetch_match_status(Rpc& rpc, const WorkerEndpoint& worker, const std::string& match_id,
                        CallOptions options, Callback<Result<ServeRequest::Response>> callback) {
  rpc.call(worker, GetStatusRequest{match_id}, options,
           [callback = std::move(callback)](Result<GetStatusRequest::Response> answer) {
             if (!answer.is_ok()) {
               callback(answer.get_status());
               return;
             }
             auto* const status =
                 answer->response ? std::get_if<MatchStatus>(&answer->response->body) : nullptr;
             if (status != nullptr && status->progress) {
               status->progress->ready_standby_nodes = std::move(answer->ready_standby_nodes);
             }
             callback(std::move(answer->response));
           });
}

}  // namespace tickwire
