// Faults of the path between the nodes and the store, and the outcome of a drain.
#pragma once

#include <map>

#include "node/control_plane/drain_status.h"
#include "node/result_fixture.h"

namespace tickwire::test {

struct StorePath {
  Duration one_way_delay{};
  double kbit_s = 1e6;    // Of each node's uploads together.
  double loss_share = 0;  // Of the requests. A connection would recover most lost packets sooner.
};

class UploadTest : public ResultTest {
 protected:
  static constexpr Duration kDrainTimeout = 30s;  // The default of drain_timeout_s.

  static std::size_t count_page_bytes(const StoreRequest& request) {
    std::size_t byte_count = 0;
    if (const auto* const batch = std::get_if<StoreUploadCopies>(&request)) {
      for (const StoreUploadCopy& upload : batch->uploads) {
        for (const UploadPage& page : upload.pages) {
          byte_count += page.events.size();
        }
      }
    }
    return byte_count;
  }

  // Other requests still arrive.
  void block_uploads() {
    cluster->get_store().set_interceptor([](int /*node_index*/, const StoreRequest& request) {
      return StoreRequestFault{.drops_request = count_page_bytes(request) > 0};
    });
  }

  // A node's uploads queue. One that reaches its timeout is aborted, as its connection would be.
  void set_store_path(const StorePath& path) {
    cluster->get_store().set_interceptor([this, path](int node_index, const StoreRequest& request) {
      StoreRequestFault fault{path.one_way_delay, path.one_way_delay,
                              random_.draw_bool(path.loss_share)};
      if (const std::size_t byte_count = count_page_bytes(request); byte_count > 0) {
        sent_bytes[node_index] += byte_count;
        const TimePoint now = cluster->get_time();
        const TimePoint end_time =
            std::max(queue_end_times_[node_index], now) +
            from_milliseconds(8.0 * static_cast<double>(byte_count) / path.kbit_s);
        queue_end_times_[node_index] = std::min(end_time, now + kStoreSilenceTimeout);
        fault.request_delay += end_time - now;
        fault.drops_request |= end_time > now + kStoreSilenceTimeout;
      }
      return fault;
    });
  }

  // Each storm adds about 60 kB to the result of "m".
  void emit_storms(int storm_count) {
    for (int storm = 0; storm < storm_count; ++storm) {
      call<AppliedTick>(SendCommandRequest{"m", make_event_storm_command(2500)});
      cluster->run_for(100ms);
    }
  }

  // The store has the final record afterwards, and no event. Uploads stay blocked.
  void end_match_without_upload() {
    block_uploads();
    submit_end_request(0);
    cluster->run_for(1s);
    ASSERT_EQ(read_record().phase, MatchPhase::kEnded);
    ASSERT_FALSE(has_complete_result("m"));
  }

  bool has_complete_result(const std::string& match_id) {
    return !get_store_data().execute(StoreGetMatch{match_id})->result.may_lack_events;
  }

  static std::string get_file_name(const SimulatedNode& node) {
    return list_outbox_files(node.get_disk())->at(0).get_name();
  }

  // Ends each of the stopping `nodes` when a real process would, and returns their exit statuses.
  // `read_results` is the backend. It runs once the remaining nodes wait only for it, and every
  // result is acknowledged afterwards. Otherwise it runs after the exits.
  std::vector<Status> wait_for_exits(const std::vector<SimulatedNode*>& nodes, Duration timeout,
                                     const std::function<void()>& read_results = {}) {
    const TimePoint start_time = cluster->get_time();
    const TimePoint deadline = start_time + kDrainTimeout;
    std::vector<Status> statuses(nodes.size());
    const auto have_exited = [&] {
      for (std::size_t index = 0; index < nodes.size(); ++index) {
        if (nodes[index]->is_running()) {
          const ControlPlaneStats stats = nodes[index]->get_control_plane_stats();
          statuses[index] = check_uploads(stats);
          const MachineClock& clock = nodes[index]->get_clock();
          if (has_drain_timed_out(stats, clock.to_local(deadline),
                                  clock.to_local(cluster->get_time()))) {
            EXPECT_FALSE(statuses[index].is_ok()) << "a replica or a voter has not moved";
            nodes[index]->shut_down();
          }
        }
      }
      return std::ranges::none_of(nodes, &SimulatedNode::is_running);
    };
    if (read_results) {
      const auto is_waiting = [&](const SimulatedNode* node) {
        return !node->is_running() || awaits_only_backend(*node);
      };
      cluster->run_until([&] { return have_exited() || std::ranges::all_of(nodes, is_waiting); },
                         timeout);
      read_results();
      if (!have_exited()) {
        acknowledge_all_results();
      }
    }
    EXPECT_TRUE(cluster->run_until(have_exited, start_time + timeout - cluster->get_time()) &&
                cluster->get_time() <= start_time + timeout);
    return statuses;
  }

  std::vector<Status> drain_nodes(const std::vector<SimulatedNode*>& nodes, Duration timeout,
                                  const std::function<void()>& read_results = {}) {
    std::ranges::for_each(nodes, &SimulatedNode::start_drain);
    return wait_for_exits(nodes, timeout, read_results);
  }
  Status drain_node(SimulatedNode& node, Duration timeout,
                    const std::function<void()>& read_results = {}) {
    return drain_nodes({&node}, timeout, read_results).front();
  }

  std::map<int, std::size_t> sent_bytes;  // Of pages, by node index. Needs `set_store_path`.

 private:
  void acknowledge_all_results() {
    const Result<StoredMatches> page = get_store_data().execute(StoreListMatches{"", 1000});
    for (const StoredMatch& row : page->matches) {
      EXPECT_TRUE(!row.record.is_final() ||
                  get_store_data().execute(StoreAcknowledge{row.match_id}).is_ok());
    }
  }

  // The delay lets other nodes verify their copies first.
  bool awaits_only_backend(const SimulatedNode& node) {
    const ControlPlaneStats stats = node.get_control_plane_stats();
    return stats.unacknowledged_result_count > 0 && stats.pending_upload_count == 0 &&
           node.get_clock().to_local(cluster->get_time()) > stats.last_upload_time + 500ms;
  }

  std::map<int, TimePoint> queue_end_times_;
  Random random_{1};
};

MATCHER(is_success, "") {
  *result_listener << arg.get_message();
  return arg.is_ok();
}

MATCHER(requires_disk, "") {
  *result_listener << arg.get_message();
  return arg.get_code() == StatusCode::kUnavailable &&
         arg.get_message().find("keep this node's disk") != std::string::npos;
}

}  // namespace tickwire::test
