// Builds records and copies, and sends typed requests to any of the stores.
#pragma once

#include <fmt/format.h>

#include "match/event_log.h"
#include "store/store.h"
#include "support/runtime_fixture.h"

namespace tickwire::test {

// Its replicas have the ids 1 to 3, and are on "node-1" to "node-3".
inline MatchConfig make_record(MatchPhase phase = MatchPhase::kRunning,
                               Incarnation incarnation = 7) {
  MatchConfig record;
  record.incarnation = incarnation;
  record.build = "test";
  record.term = 1;
  record.primary = {1, {.node = "node-1"}};
  record.standbys = {{2, {.node = "node-2"}}, {3, {.node = "node-3"}}};
  record.phase = phase;
  return record;
}

// A log of `term` in which tick N has event N.
inline ResultCopy make_copy(ReplicaId replica_id, Term term, Tick last_tick, Tick saved_tick) {
  return {.replica_id = replica_id,
          .position = {term, last_tick},
          .saved_tick = saved_tick,
          .event_count = last_tick,
          .saved_event_count = saved_tick,
          .events = {1, last_tick + 1}};
}

inline ResultCopy make_final_copy(ReplicaId replica_id, Tick last_tick) {
  ResultCopy copy = make_copy(replica_id, 1, last_tick, last_tick);
  copy.is_over = true;
  copy.result = std::string("winner\0\xff", 8);
  return copy;
}

// Each payload names the event's sequence and `term`.
inline UploadPage make_page(SequenceInterval range, Term term = 1, std::size_t payload_bytes = 0) {
  EventLog events(range.first);
  for (EventSequence sequence = range.first; sequence < range.end; ++sequence) {
    std::string payload = fmt::format("{}@{}", sequence, term);
    payload.resize(std::max(payload.size(), payload_bytes));
    events.append({.tick = sequence, .payload = to_byte_span(payload)}, {});
  }
  return {range.end - range.first, events.save_all()};
}

class StoreTest : public DirectoryTest {
 protected:
  virtual Result<StoreResponse> execute(const StoreRequest& request) = 0;

  // Throws after an error.
  template <class Request>
  Request::Response call(const Request& request) {
    auto response = get_typed_response<Request>(execute(request));
    if (!response.is_ok()) {
      throw std::runtime_error(response.get_status().get_message());
    }
    return *std::move(response);
  }

  StatusCode get_code(const StoreRequest& request) {
    return execute(request).get_status().get_code();
  }

  MatchReceipt report_match(const MatchReport& report) {
    return call(StoreReportMatches{{report}}).at(0);
  }

  // Uploads what the store asks for, two events at a time. Returns the number of events sent.
  std::size_t upload_copy(const MatchConfig& record, const ResultCopy& copy,
                          const std::string& match_id = "m") {
    const MatchReport report{
        .match_id = match_id, .revision = 2, .record = record, .copies = {copy}};
    std::size_t event_count = 0;
    for (auto next = report_match(report).next_events.at(0); next;) {
      const UploadPage page =
          make_page({*next, std::min(*next + 2, copy.events.end)}, copy.position.term);
      event_count += page.event_count;
      next = call(StoreUploadCopy{report, *next, {page}}).next_events.at(0);
    }
    return event_count;
  }

  std::vector<std::string> read_payloads(const StoreReadEvents& request = {"m"}) {
    std::vector<std::string> payloads;
    for (const StoredEvent& stored : call(request).events) {
      payloads.emplace_back(to_string_view(stored.event.payload));
    }
    return payloads;
  }

  StoredMatch get_match(const std::string& match_id = "m") {
    std::optional<StoredMatch> match = call(StoreGetMatch{match_id}).match;
    return match ? *match : throw std::runtime_error("the store lacks match " + match_id);
  }
  StoredResult get_result() { return call(StoreGetMatch{"m"}).result; }

  const MatchConfig running = make_record();
  const MatchConfig ended = make_record(MatchPhase::kEnded);
  const MatchConfig aborted = make_record(MatchPhase::kAborted);
};

}  // namespace tickwire::test
