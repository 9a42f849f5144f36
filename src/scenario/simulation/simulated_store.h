// PostgreSQL as a node's client sees it: latency, failovers, timeouts, and writes that commit late.
// The production queries run on an in-memory database.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "scenario/scenario.h"
#include "scenario/simulation/event_queue.h"
#include "store/memory_store.h"
#include "tickwire/random.h"

namespace tickwire {

// What happens to one request, in addition to the store's latency and state.
struct StoreRequestFault {
  Duration request_delay{};
  Duration response_delay{};
  bool drops_request = false;
  bool drops_response = false;
  bool finds_locked_matches = false;  // Each report that does not wait for its lock is skipped.
};

class SimulatedStore {
 public:
  using Callback = std::function<void(Result<StoreResponse>)>;
  using Interceptor = std::function<StoreRequestFault(int node_index, const StoreRequest&)>;

  SimulatedStore(EventQueue& queue, int member_count, const SimulationSection& conditions,
                 std::uint64_t seed);

  // Calls `callback` once, later, as StoreClient does. `store_id` is as in `execute_sql_request`.
  void submit_request(int node_index, StoreRequest request, TimePoint send_time, Callback callback,
                      std::shared_ptr<std::uint64_t> store_id = std::make_shared<std::uint64_t>(),
                      Duration max_queue_time = kMaxStoreQueueTime);
  // For a request or a response that the network has dropped.
  void time_out_request(Callback callback);
  // Each round trip of a request takes `time`, in which it occupies one of its node's connections.
  void set_round_trip_time(Duration time) { round_trip_time_ = time; }

  // A commit needs the leader and a majority of the members.
  void set_member_state(int member_index, StoreMemberState state);
  void set_all_member_states(StoreMemberState state);
  // Returns the member that is the database's primary, or was last.
  [[nodiscard]] int get_leader_index() const { return leader_index_; }
  // Both functions see each request when it is submitted. An empty function removes the last one.
  void set_observer(std::function<void(const StoreRequest&)> observer) {
    observer_ = std::move(observer);
  }
  void set_interceptor(Interceptor interceptor) { interceptor_ = std::move(interceptor); }
  // The stored data, without any fault or latency.
  MemoryStore& get_data() { return data_; }
  [[nodiscard]] std::size_t get_attempt_count() const { return attempt_count_; }

 private:
  struct Attempt {
    int node_index = 0;
    StoreRequest request;
    std::shared_ptr<std::uint64_t> store_id;
    StoreRequestFault fault;
    Callback callback;                 // Empty once it has been called.
    Duration extra_round_trip_time{};  // Of all but the first. Known once the request has run.
    bool has_connection = false;
  };
  using AttemptPointer = std::shared_ptr<Attempt>;
  struct Client {
    std::deque<AttemptPointer> queue;
    int busy_connection_count = 0;
  };

  void start_queued_attempts(int node_index);
  void start_attempt(const AttemptPointer& attempt, TimePoint time);
  void finish_attempt(Attempt& attempt, Result<StoreResponse> response);
  void receive_attempt(const AttemptPointer& attempt);
  void execute_attempt(const AttemptPointer& attempt);
  Result<StoreResponse> execute_request(const Attempt& attempt);
  void answer_attempt(const AttemptPointer& attempt, Result<StoreResponse> response);
  [[nodiscard]] StoreMemberState get_leader_state() const;
  [[nodiscard]] bool has_majority() const;
  void promote_standby();
  void release_waiting_attempts();

  EventQueue& queue_;
  Random random_;
  Duration service_time_;  // Requests queue for this; the rest of their latency overlaps.
  double timeout_share_;
  Duration max_leg_time_;
  Duration round_trip_time_;
  std::map<int, Client> clients_;  // By node index. Used only with a round-trip time.
  MemoryStore data_;
  std::vector<StoreMemberState> members_;
  int leader_index_ = 0;
  TimePoint promotion_time_ = kNever;
  Timer promotion_timer_;
  TimePoint busy_until_;
  // Received by a leader that is paused or has no majority.
  std::vector<AttemptPointer> waiting_attempts_;
  std::function<void(const StoreRequest&)> observer_;
  Interceptor interceptor_;
  std::size_t attempt_count_ = 0;
};

}  // namespace tickwire
