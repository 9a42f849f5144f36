#include "node/requests/forwarding.h"

#include "node/replica/primary_calls.h"
#include "node/requests/event_page_fetch.h"
#include "node/requests/results.h"
#include "node/services/retry_policy.h"
#include "node/services/token_issuer.h"

namespace tickwire {
namespace {

// After this long without the answer to a queued request, the voters are asked whether its primary
// still leads. One that is safe to repeat can follow a failover, so it asks sooner.
constexpr Duration kCommandCheckDelay = 2s;
constexpr Duration kRepeatableCommandCheckDelay = 500ms;
constexpr const char* kUnknownOutcomeText = "the request may or may not have been applied";
// A request that is this old has outlasted a failover. It then asks the voters before each attempt,
// accepts a status without progress, and has a longer timeout for a relay's or a quorum read's
// second round trip.
constexpr Duration kSlowRequestAge = 500ms;
constexpr RetryPolicy kHedgePolicy{.min_delay = 100ms, .max_delay = 400ms};

bool is_queued_for_tick(const ControlRequest& request) {
  return std::holds_alternative<SendCommandRequest>(request) ||
         std::holds_alternative<KickPlayerRequest>(request) ||
         std::holds_alternative<ReserveSeatsRequest>(request);
}

// False for a request that would have its effect again if it were sent twice.
bool is_repeatable(const ControlRequest& request) {
  const auto* const command = std::get_if<SendCommandRequest>(&request);
  return command != nullptr ? !command->command_id.empty()
                            : !std::holds_alternative<KickPlayerRequest>(request);
}

std::optional<MatchPhase> get_requested_phase(const ControlRequest& request) {
  if (std::holds_alternative<EndMatchRequest>(request)) {
    return MatchPhase::kEnded;
  }
  return std::holds_alternative<AbortMatchRequest>(request) ? std::optional(MatchPhase::kAborted)
                                                            : std::nullopt;
}

bool has_effect(const ControlRequest& request) {
  return is_queued_for_tick(request) || get_requested_phase(request);
}

std::optional<Incarnation> get_requested_incarnation(const ControlRequest& request) {
  return std::visit(
      [](const auto& fields) -> std::optional<Incarnation> {
        if constexpr (requires { fields.incarnation; }) {
          return fields.incarnation;
        } else {
          return std::nullopt;
        }
      },
      request);
}

ControlResponse issue_roster_tokens(ServiceContext& context, const ReserveSeatsRequest& request,
                                    const ServeResponse& reply) {
  const auto* const applied = std::get_if<AppliedTick>(&reply.response.body);
  if (applied == nullptr || !reply.record) {
    return {Status(StatusCode::kDataLoss, "the primary's response to a roster is malformed")};
  }
  RosterTokens roster;
  for (const auto& [player_id, player_data] : request.players) {
    Result<IssuedToken> token =
        issue_token(context, {request.match_id, player_id, player_data, false, request.lifetime},
                    *reply.record, reply.schema_hash, applied->tick);
    if (!token.is_ok()) {
      return {token.get_status()};
    }
    roster.tokens.push_back({player_id, std::move(token->token), token->expiry_time});
  }
  return {.body = std::move(roster)};
}

class Forwarding : public std::enable_shared_from_this<Forwarding> {
 public:
  Forwarding(ServiceContext& context, MatchLocator& locator, ControlRequest request,
             OperationPointer operation)
      : context_(context),
        locator_(locator),
        request_(std::move(request)),
        query_{get_match_id(request_), get_requested_incarnation(request_),
               is_result_request(request_)},
        operation_(std::move(operation)) {}

  void start_first_attempt(const std::optional<WorkerEndpoint>& creator,
                           std::optional<Incarnation> incarnation) {
    if (incarnation) {
      query_.incarnation = record_.incarnation = *incarnation;
    }
    if (std::holds_alternative<IssueTokenRequest>(request_) ||
        std::holds_alternative<AbortMatchRequest>(request_)) {
      schedule_standby_calls();
    }
    const auto cached = locator_.find_cached_record(query_.match_id, query_.incarnation);
    if (creator) {
      record_.primary.worker = *creator;
      call_primary();
    } else if (cached && !cached->config.is_final()) {
      record_ = cached->config;
      call_primary();
    } else {
      start_resolution();
    }
  }

 private:
  using Outcome = ServeResponse::Outcome;
  using State = ResolvedMatch::State;

  auto bind_method(auto method) { return std::bind_front(method, shared_from_this()); }
  [[nodiscard]] bool is_slow() const { return operation_->get_elapsed_time() >= kSlowRequestAge; }

  void start_resolution() {
    resolve_match(context_, locator_, query_, bind_method(&Forwarding::route_request));
  }

  void route_request(const ResolvedMatch& match) {
    const bool is_status_request = std::holds_alternative<GetMatchRequest>(request_);
    if (operation_->is_complete()) {
      return;
    }
    if (match.state == State::kUnknown || match.state == State::kAbsent) {
      operation_->respond_or_retry(bind_method(&Forwarding::start_resolution), {match.error});
    } else if (is_status_request &&
               (match.state != State::kRunning ||
                (match.is_current && is_slow() && match.record.primary == record_.primary))) {
      answer_status_request(match);
    } else if (match.state == State::kRunning) {
      record_ = match.record;
      reachable_voters_ = match.reachable_voters;
      call_primary();
    } else if (is_result_request(request_)) {
      operation_->set_build(match.record.build);
      serve_result_request(context_, request_, match, operation_,
                           bind_method(&Forwarding::start_resolution));
    } else if (match.state == State::kFinished) {
      answer_from_final_record(match.record);
    } else {
      operation_->send_response({make_error(
          StatusCode::kUnavailable,
          R"(match "{}" is unresolved, because a majority of its voters is down or cut off)",
          query_.match_id)});
    }
  }

  void answer_status_request(const ResolvedMatch& match) {
    MatchSummary summary = summarize_match(query_.match_id, match.record);
    if (match.state == State::kUnresolved) {
      summary.phase = MatchPhase::kUnresolved;
    }
    summary.is_result_acknowledged =
        match.lookup && match.lookup->match && match.lookup->match->is_acknowledged;
    summary.is_acknowledgement_known = match.lookup || match.state == State::kRunning;
    operation_->send_response({.body = MatchStatus{std::move(summary)}});
  }

  void answer_from_final_record(const MatchConfig& record) {
    if (get_requested_phase(request_) == record.phase) {
      operation_->send_response(
          {.body = AppliedTick{
               std::max(record.min_tick, record.complete_position.value_or(LogPosition()).tick)}});
      return;
    }
    const bool may_be_applied = is_queued_for_tick(request_) && operation_->may_take_effect();
    operation_->send_response(
        {make_error(StatusCode::kFailedPrecondition, R"(match "{}" is over ({}){})",
                    query_.match_id, to_string(record.phase),
                    may_be_applied ? "; the request may have been applied before that" : "")});
  }

  // A standby without a primary serves these requests too, so they need not wait for the primary's
  // timeout. The calls run beside the attempts, which also find the outcome of an abort.
  void schedule_standby_calls() {
    context_.scheduler.run_after(kHedgePolicy.get_mean_delay(operation_->get_elapsed_time()),
                                 bind_method(&Forwarding::call_standbys));
  }

  void call_standbys() {
    if (operation_->is_complete()) {
      return;
    }
    for (const ReplicaEndpoint& standby : record_.standbys) {
      call_replica(standby.worker, request_, [operation = operation_](Result<ServeResponse> reply) {
        if (reply.is_ok() && reply->outcome == Outcome::kAnswered &&
            reply->response.status.is_ok()) {
          operation->send_response(std::move(reply->response));
        }
      });
    }
    schedule_standby_calls();
  }

  void call_primary() {
    operation_->set_build(record_.build);
    const auto* const events = std::get_if<ReadEventsRequest>(&request_);
    // The first attempt may go to a cached primary that has failed, and must give up on it quickly.
    if (++attempt_count_ > 1 && events != nullptr) {
      fetch_event_page(*events, list_event_sources(), bind_method(&Forwarding::keep_partial_page),
                       bind_method(&Forwarding::handle_reply), partial_page_);
    } else if (is_queued_for_tick(request_)) {
      // A call to a failed primary has an unknown outcome, so a harmless one goes first. Its
      // quorum read also excludes a primary whose match the other voters have aborted.
      call_replica(record_.primary.worker, GetMatchRequest{query_.match_id},
                   bind_method(&Forwarding::handle_probe_reply));
    } else {
      call_replica(record_.primary.worker, request_, bind_method(&Forwarding::handle_reply));
    }
  }

  // The primary's link also carries the replication, so one standby supplies what it has.
  std::vector<EventPartReader> list_event_sources() {
    std::vector<EventPartReader> sources;
    const auto add_source = [&](const ReplicaEndpoint& replica, bool accepts_standby) {
      sources.emplace_back(
          [self = shared_from_this(), worker = replica.worker, accepts_standby](
              const ReadEventsRequest& part, Callback<Result<ServeResponse>> callback) {
            if (!self->operation_->is_complete()) {
              self->call_replica(worker, part, std::move(callback), accepts_standby);
            }
          });
    };
    if (!record_.standbys.empty()) {
      add_source(record_.standbys[attempt_count_ % record_.standbys.size()], true);
    }
    add_source(record_.primary, false);
    return sources;
  }

  void keep_partial_page(EventPage page) {
    if (page.events.size() > partial_page_.events.size()) {
      partial_page_ = page;
      operation_->set_timeout_response({.body = std::move(page)});
    }
  }

  void call_replica(const WorkerEndpoint& worker, const ControlRequest& request,
                    Callback<Result<ServeResponse>> callback, bool accepts_standby = false) {
    Duration timeout = is_slow() ? 2 * std::max(kPeerCallTimeout, context_.options.failure_timeout)
                                 : kPeerCallTimeout;
    if (is_queued_for_tick(request)) {
      timeout = kRequestTimeout - operation_->get_elapsed_time();
    }
    const auto* const events = std::get_if<ReadEventsRequest>(&request);
    const Duration hold_time = events != nullptr ? events->wait_time : 0s;
    context_.rpc.call(worker, ServeRequest{request, record_.incarnation, accepts_standby},
                      {hold_time + timeout, !has_effect(request), list_relays(worker), hold_time},
                      std::move(callback));
  }

  // Returns the voters on other machines. Those that have answered this node come first, and
  // otherwise each attempt starts with another one.
  [[nodiscard]] std::vector<Peer> list_relays(const WorkerEndpoint& server) const {
    const std::vector<VoterEndpoint> voters = record_.list_voters();
    std::vector<Peer> relays;
    for (std::size_t index = 0; index < voters.size(); ++index) {
      const WorkerEndpoint& worker = voters[(index + attempt_count_) % voters.size()].worker;
      if (worker.machine != context_.options.endpoint.machine && worker.machine != server.machine) {
        relays.push_back(to_peer(worker));
      }
    }
    std::ranges::stable_partition(relays, [this](const Peer& relay) {
      return std::ranges::count(reachable_voters_, relay.id, &Peer::id) > 0;
    });
    return relays;
  }

  void handle_probe_reply(const Result<ServeResponse>& reply) {
    if (!reply.is_ok() || reply->outcome != Outcome::kAnswered) {
      handle_unserved_call(reply);
    } else if (!operation_->is_complete()) {
      send_queued_request();
    }
  }

  // The request waits for its tick and for the disks. A repeat would only wait behind it, so there
  // is none while the same primary leads.
  void send_queued_request() {
    operation_->set_timeout_cause(kUnknownOutcomeText);
    queued_attempt_ = attempt_count_;
    call_replica(
        record_.primary.worker, request_,
        [self = shared_from_this(), attempt = attempt_count_](Result<ServeResponse> reply) {
          if (self->queued_attempt_ == attempt) {
            self->queued_attempt_.reset();
            self->handle_reply(std::move(reply));
          }
        });
    context_.scheduler.run_after(
        is_repeatable(request_) ? kRepeatableCommandCheckDelay : kCommandCheckDelay,
        std::bind_front(bind_method(&Forwarding::check_queued_request), attempt_count_));
  }

  void check_queued_request(std::size_t attempt) {
    if (queued_attempt_ != attempt || operation_->is_complete()) {
      return;
    }
    resolve_match(context_, locator_, {query_.match_id, record_.incarnation},
                  [this, self = shared_from_this(), attempt](const ResolvedMatch& match) {
                    if (queued_attempt_ != attempt) {
                      return;
                    }
                    if (match.state == State::kUnknown ||
                        (match.state == State::kRunning &&
                         match.record.primary.worker.id == record_.primary.worker.id)) {
                      operation_->schedule_retry(
                          kUnknownOutcomeText,
                          std::bind_front(bind_method(&Forwarding::check_queued_request), attempt));
                    } else {
                      queued_attempt_.reset();
                      handle_reply(Status(StatusCode::kUnavailable,
                                          "the primary stopped leading before it answered"));
                    }
                  });
  }

  void handle_reply(Result<ServeResponse> reply) {
    const Outcome outcome = reply.is_ok() ? reply->outcome : Outcome::kUnknown;
    if ((outcome == Outcome::kUnknown && has_effect(request_)) ||
        (outcome == Outcome::kFinishing && get_requested_phase(request_))) {
      operation_->record_possible_effect();
      query_.incarnation = record_.incarnation;  // No other match with this id may get a repeat.
    }
    if (const auto* const roster = std::get_if<ReserveSeatsRequest>(&request_);
        roster != nullptr && outcome == Outcome::kAnswered && reply->response.status.is_ok()) {
      operation_->send_response(issue_roster_tokens(context_, *roster, *reply));
    } else if (outcome == Outcome::kAnswered && is_repeatable(request_)) {
      operation_->respond_or_retry(bind_method(&Forwarding::start_resolution),
                                   std::move(reply->response));
    } else if (outcome == Outcome::kAnswered) {
      operation_->send_response(std::move(reply->response));
    } else if (outcome == Outcome::kUnknown && !is_repeatable(request_)) {
      operation_->send_response({make_error(StatusCode::kUnavailable, "{}; {}",
                                            describe_unserved_call(reply), kUnknownOutcomeText)});
    } else {
      handle_unserved_call(reply);
    }
  }

  void handle_unserved_call(const Result<ServeResponse>& reply) {
    const Outcome outcome = reply.is_ok() ? reply->outcome : Outcome::kUnknown;
    const bool needs_row =
        is_result_request(request_) || std::holds_alternative<GetMatchRequest>(request_);
    if (outcome == Outcome::kFinished && reply->record && !needs_row) {
      answer_from_final_record(*reply->record);
    } else if (outcome == Outcome::kFinishing && !is_slow()) {
      operation_->schedule_retry(describe_unserved_call(reply),
                                 bind_method(&Forwarding::call_primary));
    } else if (attempt_count_ == 1) {
      operation_->set_timeout_cause(describe_unserved_call(reply));
      start_resolution();
    } else {
      operation_->schedule_retry(describe_unserved_call(reply),
                                 bind_method(&Forwarding::start_resolution));
    }
  }

  [[nodiscard]] std::string describe_unserved_call(const Result<ServeResponse>& reply) const {
    if (!reply.is_ok()) {
      return reply.get_status().get_message();
    }
    if (reply->outcome == Outcome::kUnknown) {
      return reply->response.status.get_message();
    }
    return fmt::format(
        R"(match "{}" {})", query_.match_id,
        reply->outcome == Outcome::kNotPrimary
            ? "has no working primary"
            : "has run its last tick, but its voters have not recorded the outcome yet");
  }

  ServiceContext& context_;
  MatchLocator& locator_;
  ControlRequest request_;
  MatchQuery query_;
  OperationPointer operation_;
  MatchConfig record_;  // Its primary gets the current attempt.
  std::vector<Peer> reachable_voters_;
  std::size_t attempt_count_ = 0;
  std::optional<std::size_t> queued_attempt_;  // The attempt whose request waits at the primary.
  EventPage partial_page_;
};

}  // namespace

void forward_request(ServiceContext& context, MatchLocator& locator, ControlRequest request,
                     OperationPointer operation, const std::optional<WorkerEndpoint>& creator,
                     std::optional<Incarnation> incarnation) {
  std::make_shared<Forwarding>(context, locator, std::move(request), std::move(operation))
      ->start_first_attempt(creator, incarnation);
}

}  // namespace tickwire
