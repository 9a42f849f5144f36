#include "node/worker/primary_service.h"

#include <list>

#include "node/broadcast/broadcast_credential.h"
#include "node/services/event_page.h"
#include "node/services/token_issuer.h"
#include "node/worker/event_read_pacer.h"

namespace tickwire {
namespace {

using Outcome = ServeResponse::Outcome;

// After a longer stall, a token's client would probably time out before the match resumes.
constexpr Duration kMaxStallWithTokens = 3s;
// Beyond this count, a read is answered at once, and its node repeats it after kMaxHoldTime.
constexpr std::size_t kMaxHeldReadCount = 256;
constexpr Duration kHoldCheckInterval = 10ms;

MatchStatus get_match_status(const HostedMatch& match, const MatchRunner& runner, TimePoint now) {
  const Replica& replica = match.get_replica();
  const SeatTable& seats = runner.get_match().get_seat_table();
  std::vector<std::string> ready_standby_nodes;
  for (const ReplicaEndpoint& standby : replica.list_promotable_standbys()) {
    ready_standby_nodes.push_back(standby.worker.node);
  }
  MatchSummary summary = summarize_match(match.get_spec().match_id, replica.get_config());
  summary.desired_voter_count = static_cast<std::size_t>(replica.get_desired_voter_count());
  summary.free_seat_count = runner.get_match().count_free_seats();
  return {std::move(summary),
          MatchProgress{.replicated_tick = replica.get_replicated_tick(),
                        .saved_tick = replica.get_saved_tick(),
                        .player_count = seats.count_players(),
                        .spectator_count = seats.count_spectators(),
                        .snapshot_rate_limit =
                            std::min(match.get_snapshot_rate_limit(), match.get_spec().tick_rate),
                        .start_time = replica.get_start_time(),
                        .report_time = now,
                        .ready_standby_nodes = std::move(ready_standby_nodes),
                        .failure_tolerance = match.get_spec().failure_tolerance,
                        .is_degraded = replica.is_degraded()}};
}

PlayerList list_players(MatchRunner& runner, TimePoint now) {
  using State = PlayerStatus::State;
  const SeatTable& seats = runner.get_match().get_seat_table();
  PlayerList list{runner.get_match().get_tick()};
  for (PlayerIndex player = 0; const Seat& seat : seats.get_seats()) {
    if (seat.state == SeatState::kConnected) {
      list.players.push_back({seat.player_id, State::kConnected, player, seats.is_spectator(player),
                              runner.get_sessions().describe_link(player, now)});
    } else if (seat.state == SeatState::kDisconnected) {
      list.players.push_back(
          {seat.player_id, State::kDisconnected, player, seats.is_spectator(player)});
    }
    ++player;
  }
  for (const auto& [player_id, end_tick] : seats.get_reservations()) {
    if (const auto seat = seats.find_player(player_id);
        seats.has_reservation(player_id, list.tick + 1) && (!seat || seats.is_spectator(*seat))) {
      list.players.push_back({player_id});
    }
  }
  return list;
}

ControlResponse make_token_response(const IssueTokenRequest& request, const Replica& replica,
                                    WorkerContext& context) {
  Result<IssuedToken> token = issue_token(context, request, replica.get_config(),
                                          context.client_schema_hash, replica.get_last_tick());
  return token.is_ok() ? ControlResponse{.body = *std::move(token)}
                       : ControlResponse{token.get_status()};
}

ControlResponse make_broadcast_response(const MatchSpec& spec, const Keyring& keyring) {
  if (!spec.broadcast) {
    return {make_error(StatusCode::kFailedPrecondition,
                       R"(match "{}" was created without the setting "broadcast")", spec.match_id)};
  }
  return {.body = BroadcastPath{fmt::format(
              "{}{}/", kBroadcastPathPrefix,
              issue_broadcast_credential(keyring, {spec.match_id, spec.identity.incarnation}))}};
}

ControlResponse make_event_page(const Result<EventLog>& events, std::size_t limit) {
  if (!events.is_ok()) {
    return {events.get_status()};
  }
  EventPageBuilder builder(limit);
  EventSequence sequence = events->get_first_sequence();
  while (sequence < events->get_next_sequence() && builder.add_event(events->get_event(sequence))) {
    ++sequence;
  }
  return {.body = builder.take_page()};
}

std::size_t count_page_bytes(const ControlResponse& response) {
  std::size_t byte_count = 0;
  if (const auto* const page = std::get_if<EventPage>(&response.body)) {
    for (const SavedEvent& saved : page->events) {
      byte_count += EventPageBuilder::count_bytes(saved);
    }
  }
  return byte_count;
}

// Returns `outcome` with the record of `match`, which may be null, or kFinished if that is final.
ServeResponse make_unanswered_response(const HostedMatch* match, Outcome outcome) {
  if (match == nullptr || match->get_replica().get_revision() == 0) {
    return {outcome};
  }
  const MatchConfig& record = match->get_replica().get_config();
  return {.outcome = record.is_final() ? Outcome::kFinished : outcome, .record = record};
}

// A held read ends with the match, or when its replica can no longer answer it.
bool must_hold_read(const ReadEventsRequest& request, const HostedMatch* match) {
  return match != nullptr && match->is_primary() && match->find_match() != nullptr &&
         match->find_match()->get_event_log().count_saved_events(
             match->get_replica().get_saved_tick()) < request.first_sequence;
}

class RequestServer {
 public:
  RequestServer(WorkerContext& context, MatchTable& matches)
      : context_(context), matches_(matches) {}

  void serve_call(const ServeRequest& call, const Callback<ServeResponse>& respond) {
    HostedMatch* const match = find_serving_replica(call);
    if (Status status = validate_control_request(call.request); !status.is_ok()) {
      respond({Outcome::kAnswered, {std::move(status)}});
    } else if (match == nullptr || match->find_match() == nullptr) {
      respond({Outcome::kNotPrimary});
    } else if (const auto* const events = std::get_if<ReadEventsRequest>(&call.request);
               events != nullptr && events->wait_time > 0s &&
               held_reads_.size() < kMaxHeldReadCount && must_hold_read(*events, match)) {
      hold_read(*events, *match, respond);
    } else if (call.accepts_standby && match->get_replica().get_role() == ReplicaRole::kStandby &&
               std::holds_alternative<ReadEventsRequest>(call.request)) {
      serve_standby_events(std::get<ReadEventsRequest>(call.request), *match, respond);
    } else {
      serve_request(call.request, *match, respond);
    }
  }

 private:
  struct HeldRead {
    ReadEventsRequest request;
    Incarnation incarnation = 0;
    ReplicaId replica_id = 0;
    TimePoint end_time;
    Callback<ServeResponse> respond;
  };

  void hold_read(ReadEventsRequest request, const HostedMatch& match,
                 const Callback<ServeResponse>& respond) {
    const TimePoint end_time =
        context_.get_now() + std::min(std::exchange(request.wait_time, 0s), kMaxHoldTime);
    if (held_reads_.empty()) {
      context_.scheduler.run_after(kHoldCheckInterval, [this] { check_held_reads(); });
    }
    held_reads_.push_back({std::move(request), match.get_spec().identity.incarnation,
                           match.get_id(), end_time, respond});
  }

  void check_held_reads() {
    std::erase_if(held_reads_, [this](const HeldRead& read) {
      if (context_.get_now() < read.end_time &&
          must_hold_read(read.request, matches_.find_replica(read.replica_id))) {
        return false;
      }
      serve_call({read.request, read.incarnation}, read.respond);
      return true;
    });
    if (!held_reads_.empty()) {
      context_.scheduler.run_after(kHoldCheckInterval, [this] { check_held_reads(); });
    }
  }

  [[nodiscard]] HostedMatch* find_serving_replica(const ServeRequest& call) const {
    const std::string& match_id = get_match_id(call.request);
    if (HostedMatch* const active = matches_.find_match(match_id, call.incarnation)) {
      return active;
    }
    const auto finished = std::ranges::find_if(matches_.get_matches(), [&](const auto& match) {
      return match->get_replica().get_role() == ReplicaRole::kFinished &&
             match->is_replica_of(match_id, call.incarnation);
    });
    return finished == matches_.get_matches().end() ? nullptr : finished->get();
  }

  void serve_request(const ControlRequest& request, HostedMatch& match,
                     const Callback<ServeResponse>& respond) {
    const Replica& replica = match.get_replica();
    const Match& state = *match.find_match();
    MatchRunner* const runner = match.find_leading_runner();
    const auto* const command = std::get_if<SendCommandRequest>(&request);
    if (auto repeat = command != nullptr
                          ? find_command_response(state, *command, replica.get_saved_tick())
                          : std::nullopt) {
      respond({Outcome::kAnswered, *std::move(repeat)});
    } else if (!match.is_active() || (runner != nullptr && state.is_over()) ||
               (match.is_primary() && state.get_abort())) {
      // The replica follows this only if rule O2 has blocked the end for long.
      if (std::holds_alternative<AbortMatchRequest>(request) && runner != nullptr &&
          !state.get_abort() && replica.get_saved_tick() == replica.get_last_tick()) {
        match.abort_match("the backend aborted the match");
      }
      respond(make_unanswered_response(&match, Outcome::kFinishing));
    } else if (const auto* const token = std::get_if<IssueTokenRequest>(&request)) {
      serve_token(*token, match, respond);
    } else if (const auto* const abort = std::get_if<AbortMatchRequest>(&request)) {
      serve_abort(*abort, match, respond);
    } else if (std::holds_alternative<IssueBroadcastPathRequest>(request)) {
      respond({Outcome::kAnswered,
               make_broadcast_response(match.get_spec(), *context_.options.keyring)});
    } else if (runner == nullptr) {
      respond(make_unanswered_response(&match, Outcome::kNotPrimary));
    } else if (command != nullptr) {
      runner->get_backend_queue().add_request(*command, respond);
    } else if (const auto* const kick = std::get_if<KickPlayerRequest>(&request)) {
      runner->get_backend_queue().add_request(*kick, respond);
    } else if (const auto* const roster = std::get_if<ReserveSeatsRequest>(&request)) {
      runner->get_backend_queue().add_request(
          *roster, [respond, record = replica.get_config(),
                    schema_hash = context_.client_schema_hash](ServeResponse response) {
            if (response.outcome == Outcome::kAnswered) {
              response.record = record;
              response.schema_hash = schema_hash;
            }
            respond(std::move(response));
          });
    } else if (std::holds_alternative<EndMatchRequest>(request)) {
      const Status status = runner->get_backend_queue().request_end();
      respond(status.is_ok() ? make_unanswered_response(&match, Outcome::kFinishing)
                             : ServeResponse{Outcome::kAnswered, {status}});
    } else {
      serve_query(request, match, respond);
    }
  }

  void serve_abort(const AbortMatchRequest& request, HostedMatch& match,
                   const Callback<ServeResponse>& respond) const {
    const Replica& replica = match.get_replica();
    const bool can_abort = replica.get_role() == ReplicaRole::kPrimary ||
                           replica.may_resume_match(24h, context_.get_now());
    if (can_abort) {
      match.abort_match(fmt::format("the backend aborted the match{}{}",
                                    request.reason.empty() ? "" : ": ", request.reason));
    }
    respond(
        make_unanswered_response(&match, can_abort ? Outcome::kFinishing : Outcome::kNotPrimary));
  }

  // `match` calls the callback of `confirm_record` before it is destroyed.
  void serve_query(const ControlRequest& request, HostedMatch& match,
                   const Callback<ServeResponse>& respond) {
    match.confirm_record([this, request, respond, &match](bool is_confirmed) {
      if (MatchRunner* const runner = match.find_leading_runner();
          is_confirmed && runner != nullptr) {
        answer_query(request, match, *runner, respond);
      } else {
        respond(make_unanswered_response(&match, Outcome::kNotPrimary));
      }
    });
  }

  // Answers a request that changes nothing in a running match.
  void answer_query(const ControlRequest& request, HostedMatch& match, MatchRunner& runner,
                    const Callback<ServeResponse>& respond) {
    const TimePoint now = context_.get_now();
    if (std::holds_alternative<GetMatchRequest>(request)) {
      respond({Outcome::kAnswered, {.body = get_match_status(match, runner, now)}});
    } else if (std::holds_alternative<ListPlayersRequest>(request)) {
      respond({Outcome::kAnswered, {.body = list_players(runner, now)}});
    } else if (const auto* const events = std::get_if<ReadEventsRequest>(&request)) {
      read_events(*events, match, respond);
    } else {
      respond({Outcome::kAnswered,
               {make_error(StatusCode::kFailedPrecondition, R"(match "{}" is still running)",
                           get_match_id(request))}});
    }
  }

  void read_events(const ReadEventsRequest& request, const HostedMatch& match,
                   const Callback<ServeResponse>& respond) {
    const EventSequence saved_end = match.find_match()->get_event_log().count_saved_events(
                                        match.get_replica().get_saved_tick()) +
                                    1;
    const EventSequence first = std::min(request.first_sequence, saved_end);
    const EventSequence end = std::min(saved_end, first + request.limit);
    if (request.result_revision.value_or(0) != 0) {
      // The match was unresolved, and may have replaced the unsaved events of that revision.
      respond({Outcome::kAnswered,
               {make_error(StatusCode::kFailedPrecondition,
                           R"(match "{}" is running, so it has no result_revision {})",
                           request.match_id, *request.result_revision)}});
    } else if (first == end) {
      respond({Outcome::kAnswered, {.body = EventPage()}});
    } else {
      read_pacer_.submit_read(
          std::bind_front(&RequestServer::read_page, this, match.get_id(), first, end, respond));
    }
  }

  void read_page(ReplicaId replica_id, EventSequence first, EventSequence end,
                 const Callback<ServeResponse>& respond, bool is_admitted) {
    if (!is_admitted) {
      respond(
          {Outcome::kAnswered,
           {Status(StatusCode::kUnavailable, "the match's worker has too many reads of events")}});
      return;
    }
    HostedMatch* const match = matches_.find_replica(replica_id);
    if (match == nullptr || match->find_events() == nullptr) {
      read_pacer_.finish_read(0);
      respond({Outcome::kNotPrimary});
      return;
    }
    constexpr EventSequence kMaxSmallPageEventCount = 64;
    if (end - first > kMaxSmallPageEventCount) {
      match->announce_transfer();
    }
    match->find_events()->read_events(
        first, end, EventPageBuilder::kMaxPageBytes, [=, this](const Result<EventLog>& events) {
          ControlResponse response = make_event_page(events, end - first);
          read_pacer_.finish_read(count_page_bytes(response));
          respond({Outcome::kAnswered, std::move(response)});
        });
  }

  // The confirmation excludes a match that has finished and been acknowledged.
  void serve_standby_events(const ReadEventsRequest& request, HostedMatch& match,
                            const Callback<ServeResponse>& respond) {
    match.confirm_record([this, request, respond, &match](bool is_confirmed) {
      is_confirmed&& match.find_events() != nullptr ? read_events(request, match, respond)
                                                    : respond({Outcome::kNotPrimary});
    });
  }

  // A token grants no seat, so it needs no working primary. Its client then waits at the replicas
  // while the failover completes. A kick in a tick that its issuer lacks would revoke it.
  void serve_token(const IssueTokenRequest& request, HostedMatch& match,
                   const Callback<ServeResponse>& respond) {
    const auto may_resume = [this, &match] {
      return match.get_replica().may_resume_match(kMaxStallWithTokens, context_.get_now());
    };
    const auto answer = [=, this, &match](bool is_confirmed) {
      respond(is_confirmed && may_resume() && !match.get_replica().may_lack_frames()
                  ? ServeResponse{Outcome::kAnswered,
                                  make_token_response(request, match.get_replica(), context_)}
                  : make_unanswered_response(&match, Outcome::kNotPrimary));
    };
    may_resume() ? match.confirm_record(answer) : answer(false);
  }

  WorkerContext& context_;
  MatchTable& matches_;
  std::list<HeldRead> held_reads_;
  EventReadPacer read_pacer_{context_.scheduler};
};

}  // namespace

void serve_primary_requests(WorkerContext& context, MatchTable& matches) {
  context.rpc.serve<ReadHistoryRequest>(
      [&matches](const ReadHistoryRequest& request,
                 const Callback<ReadHistoryRequest::Response>& respond) {
        HostedMatch* const match = matches.find_replica(request.replica_id);
        answer_history_request(match == nullptr ? nullptr : match->find_events(), request, respond);
      });
  context.rpc.serve<ReadLevelOutcomeRequest>(
      [&matches](const ReadLevelOutcomeRequest& request,
                 const Callback<ReadLevelOutcomeRequest::Response>& respond) {
        const HostedMatch* const match = matches.find_replica(request.replica_id);
        respond(match == nullptr ? std::nullopt : match->find_level_outcome(request.level));
      });
  context.rpc.serve<ReadFinalLogRequest>(
      [&matches](const ReadFinalLogRequest& request,
                 const Callback<ReadFinalLogRequest::Response>& respond) {
        const HostedMatch* const match = matches.find_replica(request.replica_id);
        respond(read_final_log(match == nullptr ? nullptr : &match->get_replica(), request.offset));
      });
  context.rpc.serve<OfferHistoryRequest>(
      [&matches](const OfferHistoryRequest& request, const Callback<EventSequence>& respond) {
        HostedMatch* const match = matches.find_replica(request.replica_id);
        const ReplicaEvents* const events = match == nullptr ? nullptr : match->find_events();
        if (events == nullptr || events->has_history()) {
          respond(0);
          return;
        }
        respond(events->get_missing_range().second);
        match->add_history_source(request.holder);
      });
  const auto server = std::make_shared<RequestServer>(context, matches);
  context.rpc.serve<ServeRequest>(std::bind_front(&RequestServer::serve_call, server));
}

}  // namespace tickwire
