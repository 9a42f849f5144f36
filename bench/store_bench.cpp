// Loads three etcd members with the store clients of a fleet, each with its own dispatcher and
// connections. journal/zone-loss.md has the results. Run it with --help for the options.
#include <CLI/CLI.hpp>
#include <random>
#include <thread>

#include "common/histogram.h"
#include "local_cluster/local_certificates.h"
#include "local_cluster/local_etcd.h"
#include "node/services/store_dispatcher.h"
#include "runtime/etcd/etcd_client.h"
#include "runtime/http/json_mapping.h"
#include "runtime/system/system.h"
#include "support/session_replica.h"

namespace tickwire {
namespace {

using Kind = StoreRequest::Kind;

constexpr std::size_t kMemberCount = 3;
constexpr std::size_t kRecordBytes = 1200;
constexpr std::size_t kWorkerRecordBytes = 250;
constexpr std::size_t kWorkerRecordCount = 400;
constexpr std::size_t kListLimit = 32;
constexpr Duration kConnectionTime = 8s;
constexpr Duration kThroughputTime = 4s;
constexpr Duration kZoneLossTimeout = 20s;
// The survivors' failure detectors expire within this time of each other.
constexpr Duration kDetectionSpread = 50ms;

struct Options {
  std::filesystem::path directory = "store_bench_data";
  std::size_t client_count = 267;
  int takeover_count = 5;
  int queue_depth = 0;
  bool uses_tls = false;
  EtcdOptions etcd;
};

// One worker of a node. All but its EtcdClient runs on the main thread.
class Client final : public test::SessionIo {
 public:
  Client(std::size_t index, const EtcdOptions& options, Scheduler& scheduler)
      : SessionIo(index + 1),
        dispatcher_(*this, scheduler, {.member_count = options.endpoints.size()}),
        etcd_(options) {
    etcd_.start_probes();
  }

  void submit_store_attempt(std::uint64_t id, StoreAttempt attempt) override {
    ++attempt_count;
    etcd_.submit(std::move(attempt), [this, id](const StoreResponse& response) {
      tasks_.push([=, this] { dispatcher_.handle_response(id, response); });
    });
  }

  // Repeats `request` until it is answered, as a replica does.
  void execute_request(const StoreRequest& request, const std::function<void()>& callback) {
    dispatcher_.submit(request, [=, this](const StoreResponse& response, TimePoint) {
      response.is_answered ? callback() : execute_request(request, callback);
    });
  }

  // Bypasses the dispatcher. Sends `request` again after each response, until `end_time`.
  void repeat_attempt(const std::function<StoreAttempt()>& make_attempt, TimePoint end_time) {
    etcd_.submit(make_attempt(), [=, this](const StoreResponse& response) {
      tasks_.push([=, this, is_answered = response.is_answered] {
        if (read_monotonic_clock() < end_time) {
          answer_count += is_answered ? 1 : 0;
          repeat_attempt(make_attempt, end_time);
        }
      });
    });
  }

  void run_tasks() {
    for (const std::function<void()>& task : tasks_.take_all()) {
      task();
    }
  }

  std::size_t attempt_count = 0;
  std::size_t answer_count = 0;

 private:
  StoreDispatcher dispatcher_;
  Mailbox<std::function<void()>> tasks_;
  EtcdClient etcd_;
};

StoreRequest make_write(std::string key, StorePriority priority, std::size_t size = kRecordBytes) {
  return {.kind = Kind::kCompareAndSwap,
          .key = std::move(key),
          .value = std::string(size, 'v'),
          .priority = priority};
}

Json summarize_times(const Histogram& times_ms) {
  return {{"count", times_ms.get_count()},
          {"p50_ms", times_ms.get_percentile(0.5)},
          {"max_ms", times_ms.get_max()}};
}

class Fleet {
 public:
  explicit Fleet(const Options& options) : options_(options) {
    const TimePoint ready_time = read_monotonic_clock() + kConnectionTime;
    for (std::size_t index = 0; index < options.client_count; ++index) {
      clients_.push_back(std::make_unique<Client>(index, options.etcd, scheduler_));
      run_until(read_monotonic_clock() + 10ms);
    }
    for (std::size_t index = 0; index < kWorkerRecordCount; ++index) {
      clients_[index % clients_.size()]->execute_request(
          make_write(fmt::format("worker/{}", index), StorePriority::kMaintenance,
                     kWorkerRecordBytes),
          [] {});
    }
    run_until(ready_time);
  }

  Json measure() { return options_.queue_depth > 0 ? measure_throughput() : measure_zone_loss(); }

 private:
  Json measure_throughput() {
    const TimePoint end_time = read_monotonic_clock() + kThroughputTime;
    for (const auto& client : clients_) {
      for (int index = 0; index < options_.queue_depth; ++index) {
        client->repeat_attempt(
            [this] {
              return StoreAttempt{make_write(make_key(), {}), key_count_ % kMemberCount, 2s};
            },
            end_time);
      }
    }
    run_until(end_time);
    return {{"writes_per_s", sum_counts(&Client::answer_count) / to_seconds(kThroughputTime)}};
  }

  // For each match that it takes over, a worker has also lost a standby of two of its own.
  Json measure_zone_loss() {
    const double earlier_attempt_count = sum_counts(&Client::attempt_count);
    start_time_ = read_monotonic_clock();
    Random random(1);
    for (const auto& client : clients_) {
      const Duration delay = from_seconds(random.draw_real(0, to_seconds(kDetectionSpread)));
      scheduler_.run_at(start_time_ + delay, [this, &client = *client] { lose_zone(client); });
    }
    const std::size_t match_count = 3 * clients_.size() * options_.takeover_count;
    run_until(start_time_ + kZoneLossTimeout,
              [&] { return repair_times_ms_.get_count() == match_count; });
    return {{"takeovers", summarize_times(takeover_times_ms_)},
            {"repairs", summarize_times(repair_times_ms_)},
            {"attempt_count", sum_counts(&Client::attempt_count) - earlier_attempt_count}};
  }

  void lose_zone(Client& client) {
    const auto add_standby = [this, &client] {
      client.execute_request(make_write(make_key(), StorePriority::kMaintenance),
                             [this] { record_time(repair_times_ms_); });
    };
    const auto take_over = [=, this, &client] {
      client.execute_request(make_write(make_key(), StorePriority::kFailover), [=, this] {
        record_time(takeover_times_ms_);
        add_standby();
      });
    };
    for (int index = 0; index < options_.takeover_count; ++index) {
      client.execute_request({.key = make_key(), .priority = StorePriority::kFailover}, take_over);
    }
    for (int index = 0; index < 2 * options_.takeover_count; ++index) {
      client.execute_request(make_write(make_key(), StorePriority::kMembership), add_standby);
    }
    client.execute_request(
        {.kind = Kind::kList, .key = "worker/", .range_end = "worker0", .limit = kListLimit},
        [] {});
  }

  void run_until(TimePoint end_time, const std::function<bool()>& is_done = {}) {
    for (TimePoint now; (now = read_monotonic_clock()) < end_time && !(is_done && is_done());) {
      scheduler_.set_now(now);
      for (const auto& client : clients_) {
        client->run_tasks();
      }
      while (scheduler_.get_next_deadline() <= now) {
        scheduler_.run_next_timer();
      }
      std::this_thread::sleep_for(200us);
    }
  }

  void record_time(Histogram& times_ms) const {
    times_ms.record(to_milliseconds(read_monotonic_clock() - start_time_));
  }
  std::string make_key() { return fmt::format("match/{}", ++key_count_); }
  [[nodiscard]] double sum_counts(std::size_t Client::* count) const {
    double sum = 0;
    for (const auto& client : clients_) {
      sum += static_cast<double>((*client).*count);
    }
    return sum;
  }

  const Options& options_;
  Scheduler scheduler_{read_monotonic_clock()};
  std::size_t key_count_ = 0;
  TimePoint start_time_;
  Histogram takeover_times_ms_;
  Histogram repair_times_ms_;
  std::vector<std::unique_ptr<Client>> clients_;
};

std::unique_ptr<LocalEtcd> start_etcd(Options& options) {
  check(std::filesystem::create_directories(options.directory), "--directory exists already");
  LocalEtcdOptions etcd_options{.directory = options.directory, .member_count = kMemberCount};
  if (options.uses_tls) {
    for (const auto& [name, issuer] : {std::pair("ca", ""), {"etcd", "ca"}, {"client", "ca"}}) {
      check(create_local_certificate(options.directory, name, issuer).is_ok(),
            "cannot create a certificate");
    }
    etcd_options.tls = get_local_tls_files(options.directory, "ca", "etcd");
    options.etcd.tls = get_local_tls_files(options.directory, "ca", "client");
  }
  std::unique_ptr<LocalEtcd> etcd = *LocalEtcd::start(etcd_options);
  options.etcd.endpoints = etcd->get_endpoints();
  return etcd;
}

void run_benchmark(Options options) {
  if (!options.etcd.endpoints.empty()) {
    fmt::print("{}\n", Fleet(options).measure().dump());
    return;
  }
  const std::unique_ptr<LocalEtcd> etcd = start_etcd(options);
  const auto sum_etcd_usage = [&] {
    ProcessUsage sum;
    for (const RestartableProcess& member : etcd->get_members()) {
      sum.cpu_time += member.get_usage().cpu_time;
      sum.resident_bytes += member.get_usage().resident_bytes;
    }
    return sum;
  };
  Fleet fleet(options);
  const Duration earlier_cpu_time = sum_etcd_usage().cpu_time;
  Json result = fleet.measure();
  result["etcd_cpu_s"] = to_seconds(sum_etcd_usage().cpu_time - earlier_cpu_time);
  result["etcd_rss_mib_per_member"] = (sum_etcd_usage().resident_bytes >> 20) / kMemberCount;
  fmt::print("{}\n", result.dump());
}

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  tickwire::Options options;
  options.etcd.key_prefix = fmt::format("/store_bench/{}/", std::random_device()());
  CLI::App app("Sends the requests of a zone's loss to three etcd members that it starts.");
  app.add_option("--directory", options.directory, "A new directory for etcd's data and logs");
  app.add_option("--endpoints", options.etcd.endpoints, "Use these members instead")
      ->delimiter(',');
  app.add_option("--ca-file", options.etcd.tls.ca_file);
  app.add_option("--certificate-file", options.etcd.tls.certificate_file);
  app.add_option("--key-file", options.etcd.tls.key_file);
  app.add_option("--clients", options.client_count, "Workers that survive")
      ->check(CLI::PositiveNumber);
  app.add_option("--takeovers", options.takeover_count, "Takeovers per worker")
      ->check(CLI::PositiveNumber);
  app.add_option("--queue-depth", options.queue_depth,
                 "Measure the throughput instead, with this many writes in flight per worker");
  app.add_flag("--tls", options.uses_tls, "Use https and client certificates");
  CLI11_PARSE(app, argc, argv);
  tickwire::run_benchmark(options);
}
