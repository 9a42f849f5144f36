#include "node/requests/request_router.h"

#include "node/requests/creation.h"
#include "node/requests/forwarding.h"
#include "node/requests/listing.h"
#include "node/requests/match_resolution.h"
#include "node/requests/spec_comparison.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxOperationCount = 4096;

std::optional<MatchLocation> to_location(const ResolvedMatch& match) {
  if (match.state == ResolvedMatch::State::kUnknown) {
    return std::nullopt;
  }
  if (match.state == ResolvedMatch::State::kAbsent) {
    return MatchLocation{.refusal = DisconnectReason::kMatchNotFound};
  }
  // The members of a finished match may still have events for the client.
  MatchLocation location{.replicas = get_members(match.record)};
  if (match.record.is_final()) {
    location.refusal = match.record.phase == MatchPhase::kEnded ? DisconnectReason::kMatchEnded
                                                                : DisconnectReason::kMatchAborted;
  }
  return location;
}

}  // namespace

RequestRouter::RequestRouter(ServiceContext& context, MatchLocator& locator)
    : context_(context), locator_(locator), placer_(context) {
  serve_spec_comparisons(context_);
  context_.messages.subscribe<MatchLocationRequest>(
      std::bind_front(&RequestRouter::locate_match, this));
}

void RequestRouter::handle_request(ControlRequest request, Callback<ControlResponse> respond) {
  Status status = validate_control_request(request);
  const bool is_waiting = get_wait_time(request) > 0s;
  std::size_t& count = is_waiting ? waiting_count_ : operation_count_;
  if (status.is_ok() && count >= (is_waiting ? kMaxLongPollCount : kMaxOperationCount)) {
    status = make_error(StatusCode::kResourceExhausted, "this node has {} requests {}", count,
                        is_waiting ? "with wait_s" : "in progress");
  }
  if (!status.is_ok()) {
    respond({std::move(status)});
    return;
  }
  ++count;
  Callback<ControlResponse> finish = [&count,
                                      respond = std::move(respond)](ControlResponse response) {
    --count;
    respond(std::move(response));
  };
  if (const auto* const completions = std::get_if<ReadCompletionsRequest>(&request)) {
    completions_.handle_request(*completions, std::move(finish));
  } else if (const auto* const events = std::get_if<ReadEventsRequest>(&request)) {
    events_.handle_request(*events, std::move(finish));
  } else {
    start_operation(std::move(request), std::move(finish));
  }
}

void RequestRouter::finish_waits() {
  const Status status(StatusCode::kUnavailable, "the node is stopping; use another");
  completions_.finish_requests(status);
  events_.finish_requests(status);
}

void RequestRouter::start_operation(ControlRequest request, Callback<ControlResponse> respond) {
  if (const auto* const creation = std::get_if<CreateMatchRequest>(&request);
      creation != nullptr && !creation->players.empty()) {
    respond = std::bind_front(&RequestRouter::reserve_seats, this,
                              ReserveSeatsRequest{"", creation->players, creation->token_lifetime},
                              std::move(respond));
  }
  const auto operation = std::make_shared<Operation>(context_, std::move(respond));
  operation->schedule_timeout();
  if (const auto* const matches = std::get_if<ListMatchesRequest>(&request)) {
    lister_.list_matches(*matches, operation);
  } else if (const auto* const workers = std::get_if<ListWorkersRequest>(&request)) {
    list_workers(context_, *workers, operation);
  } else if (auto* const creation = std::get_if<CreateMatchRequest>(&request)) {
    start_creation(context_, locator_, placer_, publisher_, std::move(*creation), operation,
                   [this] { return is_draining_; });
  } else {
    forward_request(context_, locator_, std::move(request), operation);
  }
}

void RequestRouter::reserve_seats(ReserveSeatsRequest roster,
                                  const Callback<ControlResponse>& respond,
                                  ControlResponse response) {
  const auto* const created = std::get_if<MatchStatus>(&response.body);
  if (created == nullptr || created->summary.phase == MatchPhase::kEnded ||
      created->summary.phase == MatchPhase::kAborted) {
    respond(std::move(response));
    return;
  }
  const auto operation = std::make_shared<Operation>(
      context_, [respond, status = *created](ControlResponse reply) mutable {
        if (auto* const tokens = std::get_if<RosterTokens>(&reply.body)) {
          status.tokens = std::move(tokens->tokens);
          status.summary.free_seat_count.reset();  // It is from before the reservations.
          reply.body = std::move(status);
        }
        respond(std::move(reply));
      });
  operation->record_possible_effect();
  operation->forbid_not_found();
  operation->schedule_timeout();
  roster.match_id = created->summary.match_id;
  forward_request(context_, locator_, std::move(roster), operation, created->summary.primary.worker,
                  created->summary.incarnation);
}

void RequestRouter::locate_match(const MatchLocationRequest& request) {
  const auto respond = [this, request](const ResolvedMatch& match) {
    context_.messages.send_to_worker(request.worker_index,
                                     MatchLocationResponse{request.lookup_id, to_location(match)});
  };
  // An outcome never changes, so the tokens of a finished match need only one read of the store.
  if (const auto cached = locator_.find_cached_record(request.match_id, request.incarnation);
      cached && cached->is_final()) {
    respond({.state = ResolvedMatch::State::kFinished, .record = cached->config});
  } else {
    resolve_match(context_, locator_, {request.match_id, request.incarnation}, respond);
  }
}

}  // namespace tickwire
