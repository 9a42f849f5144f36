#include "scenario/simulation/simulated_backend.h"

#include "scenario/check/content_hash.h"
#include "scenario/simulation/random_duration.h"

namespace tickwire {
namespace {

constexpr Duration kMaxPollInterval = 400ms;
constexpr Duration kRequestTimeout = 4s;

}  // namespace

void SimulatedBackend::poll_result(const std::string& match_id) {
  if (const auto [entry, is_new] = polls_.try_emplace(match_id); is_new) {
    entry->second.match_id = match_id;
    start_read(entry->second);
  }
}

void SimulatedBackend::acknowledge_result(const std::string& match_id, TimePoint deadline) {
  poll_result(match_id);
  polls_.at(match_id).acknowledgement_deadline = deadline;
}

void SimulatedBackend::send_request(Poll& poll, ControlRequest request, Handler handler) {
  const auto respond = [this, &poll, handler,
                        is_answered = std::make_shared<bool>()](const ControlResponse& response) {
    if (!std::exchange(*is_answered, true)) {
      (this->*handler)(poll, response);
    }
  };
  cluster_.submit_request(random_.draw_int(0, cluster_.get_node_count() - 1), std::move(request),
                          respond);
  cluster_.get_queue().post(cluster_.get_time() + kRequestTimeout, [respond] {
    respond({.status = {StatusCode::kUnavailable, "the request has timed out"}});
  });
}

void SimulatedBackend::start_read(Poll& poll) {
  poll.read = {};
  poll.read.interval.start = cluster_.get_time();
  send_request(poll, GetResultRequest{poll.match_id}, &SimulatedBackend::handle_result);
}

void SimulatedBackend::handle_result(Poll& poll, const ControlResponse& response) {
  if (!response.status.is_ok()) {
    finish_read(poll, response.status);
    return;
  }
  poll.read.result = std::get<MatchResult>(response.body);
  request_next_page(poll);
}

void SimulatedBackend::request_next_page(Poll& poll) {
  send_request(poll,
               ReadEventsRequest{.match_id = poll.match_id,
                                 .first_sequence = poll.read.event_hashes.size() + 1,
                                 .result_revision = poll.read.result->result_revision},
               &SimulatedBackend::handle_page);
}

void SimulatedBackend::handle_page(Poll& poll, const ControlResponse& response) {
  if (!response.status.is_ok()) {
    finish_read(poll, response.status);
    return;
  }
  ResultRead& read = poll.read;
  const auto& page = std::get<EventPage>(response.body);
  for (const SavedEvent& saved : page.events) {
    read.event_hashes.push_back(
        hash_event(saved.event.tick, saved.event.type, saved.event.payload));
    read.saved_event_count += saved.event.tick <= read.result->saved_tick ? 1 : 0;
  }
  if (page.is_last_page) {
    finish_read(poll, {});
  } else if (page.events.empty()) {
    finish_read(poll, {StatusCode::kUnavailable, "the events have no last page"});
  } else {
    request_next_page(poll);
  }
}

void SimulatedBackend::finish_read(Poll& poll, const Status& status) {
  const TimePoint now = cluster_.get_time();
  poll.read.status = status;
  poll.read.interval.end = now;
  BackendHistory& history = histories_[poll.match_id];
  history.reads.push_back(poll.read);
  if (status.is_ok() && poll.read.result->phase == MatchPhase::kUnresolved &&
      poll.read.saved_event_count < poll.read.event_hashes.size()) {
    request_unsaved_events(poll);
  }
  if (is_stopped_ || !status.is_ok() || !poll.acknowledgement_deadline ||
      (now < *poll.acknowledgement_deadline && !has_all_copies(*poll.read.result))) {
    schedule_read(poll);
    return;
  }
  history.acknowledgement.start = std::min(history.acknowledgement.start, now);
  history.acknowledged_read = poll.read;
  send_request(poll,
               AcknowledgeResultRequest{.match_id = poll.match_id,
                                        .result_revision = poll.read.result->result_revision},
               &SimulatedBackend::handle_acknowledgement);
}

// Continues like a follower of the running match, which names no revision.
void SimulatedBackend::request_unsaved_events(const Poll& poll) {
  BackendHistory& history = histories_[poll.match_id];
  cluster_.submit_request(
      static_cast<int>(history.reads.size()) % cluster_.get_node_count(),
      ReadEventsRequest{.match_id = poll.match_id,
                        .first_sequence = poll.read.saved_event_count + 1,
                        .is_read_only = true},
      [&history, revision = poll.read.result->result_revision](const ControlResponse& response) {
        if (const auto* const page = std::get_if<EventPage>(&response.body);
            page != nullptr && page->result_revision == revision && !page->events.empty()) {
          history.unsaved_event = page->events.front().event.sequence;
        }
      });
}

void SimulatedBackend::handle_acknowledgement(Poll& poll, const ControlResponse& response) {
  BackendHistory& history = histories_[poll.match_id];
  if (response.status.is_ok() && history.acknowledgement.end == kNever) {
    history.acknowledgement.end = cluster_.get_time();
    history.acknowledged_revision = poll.read.result->result_revision;
    history.acknowledged_phase = poll.read.result->phase;
  }
  schedule_read(poll);
}

void SimulatedBackend::schedule_read(Poll& poll) {
  if (is_stopped_) {
    polls_.erase(polls_.find(poll.match_id));
    return;
  }
  cluster_.get_queue().post(cluster_.get_time() + draw_duration(random_, {}, kMaxPollInterval),
                            [this, &poll] { start_read(poll); });
}

}  // namespace tickwire
