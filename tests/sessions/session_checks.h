// Measurements and expectations that several session tests share.
#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "common/histogram.h"
#include "support/session_cluster.h"
#include "transport/packet_type.h"

namespace tickwire::test {

inline MatchSpec make_spec(double ball_count, double event_interval_ticks = 5) {
  MatchSpec spec = make_test_spec();
  spec.parameters = {{"ball_count", ball_count},
                     {"event_interval_ticks", event_interval_ticks},
                     {"relevance", std::string("all")}};
  return spec;
}

// Stops the inputs of `client`, lets the lanes drain, and compares both ends.
inline void expect_complete_history(SessionCluster& cluster, SessionClient& client) {
  client.submits_inputs = false;
  cluster.run_for(1s);
  cluster.is_saving = false;
  cluster.run_for(1s);
  EXPECT_TRUE(client.is_connected());
  EXPECT_EQ(client.undecodable_count, 0);
  EXPECT_EQ(client.events, cluster.list_expected_events(client));
  EXPECT_EQ(client.connection.get_stats().unacknowledged_input_count, 0);
  std::vector<std::pair<InputSequence, Input>> submitted;
  std::vector<std::pair<InputSequence, Input>> applied;
  submitted.reserve(client.inputs.size());
  for (const auto& [sequence, input] : client.inputs) {
    submitted.emplace_back(sequence, input.input);
  }
  for (const auto& [tick, entry] : cluster.applied_inputs[client.get_player()]) {
    if (!entry.command && entry.sequence >= client.connection.get_admission()->first_input) {
      applied.emplace_back(entry.sequence, entry.input);
    }
  }
  EXPECT_EQ(applied, submitted);
  cluster.is_saving = true;
}

// Returns the milliseconds from submission to tick of the inputs submitted since `start_time`.
inline Histogram measure_input_delays(SessionCluster& cluster, const SessionClient& client,
                                      TimePoint start_time) {
  Histogram delays;
  for (const auto& [tick, entry] : cluster.applied_inputs[client.get_player()]) {
    const TimePoint submit_time = client.inputs.at(entry.sequence).time;
    if (submit_time >= start_time) {
      delays.record(to_milliseconds(cluster.get_tick_time(tick) - submit_time));
    }
  }
  return delays;
}

// Runs for `duration`, and returns the age of the newest view at each step, in milliseconds.
inline Histogram measure_view_ages(SessionCluster& cluster, const SessionClient& client,
                                   Duration duration) {
  Histogram ages;
  cluster.run_until(
      [&] {
        ages.record(to_milliseconds(cluster.now - cluster.get_tick_time(client.views.back().tick)));
        return false;
      },
      duration);
  return ages;
}

struct DownlinkTraffic {
  std::size_t snapshot_count = 0;
  std::size_t datagram_count = 0;
  std::size_t byte_count = 0;
};

// Runs for `duration`, and returns what the replicas send to `destination`.
inline DownlinkTraffic measure_downlink(SessionCluster& cluster, const Address& destination,
                                        Duration duration) {
  DownlinkTraffic traffic;
  cluster.observe_downlink = [&](const SessionReplica& /*replica*/, const RecordedDatagram& sent) {
    if (sent.destination == destination) {
      traffic.snapshot_count += is_snapshot_start(sent.bytes) ? 1 : 0;
      ++traffic.datagram_count;
      traffic.byte_count += sent.bytes.size();
    }
  };
  cluster.run_for(duration);
  cluster.observe_downlink = nullptr;
  return traffic;
}

inline DisconnectReason wait_for_disconnect(SessionCluster& cluster, const SessionClient& client,
                                            Duration timeout = 1s) {
  cluster.run_until([&] { return client.connection.get_state() == ConnectionState::kDisconnected; },
                    timeout);
  return client.connection.get_disconnect_reason();
}

inline bool drop_all(const Address& /*server*/, ByteSpan /*datagram*/) { return true; }

}  // namespace tickwire::test
