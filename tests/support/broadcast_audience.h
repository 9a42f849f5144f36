// Viewers that follow one broadcast through a real nginx, and compare what they receive.
#pragma once

#include <fmt/format.h>
#include <xxhash.h>

#include <deque>

#include "client/demo/broadcast_cursor.h"
#include "local_cluster/local_cluster.h"
#include "local_cluster/port_reservation.h"
#include "support/nginx_server.h"

namespace tickwire::test {

class BroadcastCache {
 public:
  explicit BroadcastCache(const LocalCluster& cluster)
      : nginx_("broadcast.conf",
               {{"/var/cache/nginx/tickwire", "DIRECTORY/cache"},
                {R"((server 10\.[0-9.:]+ max_fails=0;\s*)+)", list_servers(cluster)},
                {"listen 8080", fmt::format("listen 127.0.0.1:{}", port_)}}) {}

  [[nodiscard]] std::string get_url() const { return fmt::format("http://127.0.0.1:{}", port_); }
  [[nodiscard]] const NginxServer& get_nginx() const { return nginx_; }

 private:
  static std::string list_servers(const LocalCluster& cluster) {
    std::string text;
    for (const LocalNode& node : cluster.get_nodes()) {
      text +=
          fmt::format("server {} max_fails=0;\n", node.api_url.substr(node.api_url.rfind('/') + 1));
    }
    return text;
  }

  PortReservation ports_;
  std::uint16_t port_ = *ports_.reserve_ports(1);
  NginxServer nginx_;
};

struct AudienceReport {
  std::map<BroadcastSegmentIndex, std::uint64_t> segment_hashes;
  std::size_t received_segment_count = 0;
  std::size_t received_byte_count = 0;
  std::size_t changed_segment_count = 0;
  std::size_t gap_count = 0;
  std::size_t failed_request_count = 0;
  std::size_t finished_viewer_count = 0;
  Duration max_segment_interval{};  // Between two segments of one viewer.
};

// Each viewer has a connection of its own, and verifies each segment's checksums.
class BroadcastAudience {
 public:
  BroadcastAudience(std::string url, std::size_t viewer_count)
      : url_(std::move(url)),
        viewers_(viewer_count),
        clients_((viewer_count + kViewersPerClient - 1) / kViewersPerClient),
        thread_([this](const std::stop_token& stop) {
          for (; !stop.stop_requested(); std::this_thread::sleep_for(20ms)) {
            submit_requests();
          }
        }) {}

  [[nodiscard]] AudienceReport get_report() const {
    const std::scoped_lock lock(mutex_);
    return report_;
  }

 private:
  static constexpr std::size_t kViewersPerClient = 16;  // The connections of an HttpClient.

  struct Viewer {
    std::mutex mutex;
    BroadcastCursor cursor;
    std::optional<TimePoint> segment_time;
  };

  void submit_requests() {
    for (std::size_t index = 0; index < viewers_.size(); ++index) {
      Viewer& viewer = viewers_[index];
      const std::scoped_lock lock(viewer.mutex);
      if (const std::optional<std::string> name =
              viewer.cursor.poll_request(read_monotonic_clock())) {
        clients_[index / kViewersPerClient].submit(
            {.url = url_ + *name, .timeout = 30s},
            [this, &viewer](const HttpReply& reply) { handle_reply(viewer, reply); });
      }
    }
  }

  void handle_reply(Viewer& viewer, const HttpReply& reply) {
    const std::scoped_lock viewer_lock(viewer.mutex);
    const TimePoint now = read_monotonic_clock();
    const int status_code = reply.transport_status.is_ok() ? reply.status_code : 0;
    const auto segment = viewer.cursor.handle_response(status_code, to_byte_span(reply.body), now);
    const std::uint64_t hash = XXH3_64bits(reply.body.data(), reply.body.size());
    const std::scoped_lock lock(mutex_);
    report_.failed_request_count +=
        !segment.is_ok() || status_code == 0 || status_code >= 500 ? 1 : 0;
    report_.finished_viewer_count += viewer.cursor.has_ended() ? 1 : 0;
    if (const auto received = segment.is_ok() ? *segment : std::nullopt) {
      ++report_.received_segment_count;
      report_.received_byte_count += reply.body.size();
      report_.gap_count += received->follows_gap ? 1 : 0;
      report_.changed_segment_count +=
          report_.segment_hashes.try_emplace(received->index, hash).first->second != hash ? 1 : 0;
      report_.max_segment_interval =
          std::max(report_.max_segment_interval,
                   now - std::exchange(viewer.segment_time, now).value_or(now));
    }
  }

  std::string url_;
  mutable std::mutex mutex_;
  AudienceReport report_;
  std::deque<Viewer> viewers_;
  std::deque<HttpClient> clients_;
  std::jthread thread_;
};

}  // namespace tickwire::test
