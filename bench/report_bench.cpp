// Sends a region's match reports to a local PostgreSQL primary and its synchronous standby, over
// connections with a delay. Each node reports as its outbox does: one batch at a time, every match
// periodically, and each change of a record at once. docs/store.md has the results.
#include <CLI/CLI.hpp>
#include <condition_variable>
#include <deque>
#include <random>
#include <set>

#include "common/histogram.h"
#include "local_cluster/local_postgres.h"
#include "node/voting/voter_registry.h"
#include "runtime/sql/store_client.h"
#include "runtime/sql/store_connector.h"
#include "runtime/system/temporary_directory.h"
#include "store/sql_store.h"
#include "store_records.h"

namespace tickwire {
namespace {

constexpr std::size_t kVoterCount = 5;
constexpr std::size_t kZoneCount = 3;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kSampleInterval = 100ms;

struct Options {
  std::size_t node_count = 200;
  std::size_t match_count = 4000;
  double change_rate = 10;
  double round_trip_ms = 4;
  std::size_t slow_node_count = 0;
  double slow_round_trip_ms = 100;
  bool loses_zone = false;
  int duration_s = 12;
};

class DelayedConnection final : public SqlConnection {
 public:
  DelayedConnection(SqlConnection& connection, Duration round_trip_time)
      : connection_(connection), round_trip_time_(round_trip_time) {}

  [[nodiscard]] SqlDialect get_dialect() const override { return connection_.get_dialect(); }
  [[nodiscard]] bool is_full() const override { return connection_.is_full(); }
  Status begin_transaction() override { return connection_.begin_transaction(); }
  Status enqueue(const std::string& sql, std::span<const SqlParameter> parameters) override {
    return connection_.enqueue(sql, parameters);
  }
  Status enqueue_commit() override { return connection_.enqueue_commit(); }
  // A long pipeline leaves before its flush, so the whole delay follows the response.
  Result<std::vector<SqlResult>> flush() override {
    Result<std::vector<SqlResult>> results = connection_.flush();
    std::this_thread::sleep_for(round_trip_time_);
    return results;
  }

 private:
  SqlConnection& connection_;
  Duration round_trip_time_;
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options), nodes_(options.node_count) {}

  void run_load() {
    const Status status = initialize_store(store_);
    check(status.is_ok(), status.get_message());
    create_matches();
    std::vector<std::jthread> threads;
    threads.reserve(nodes_.size() + 1);
    for (std::size_t index = 0; index < nodes_.size(); ++index) {
      threads.emplace_back(std::bind_front(&Benchmark::run_node, this, index));
    }
    std::this_thread::sleep_for(kLiveReportInterval + 1s);  // Connects, and prepares statements.
    threads.emplace_back(std::bind_front(&Benchmark::sample_server_waits, this));
    const Duration cpu_time = postgres_->get_usage().cpu_time;
    const TimePoint start_time = read_monotonic_clock();
    clear_measurements();
    change_records(start_time);
    while (has_unconfirmed_change()) {
      std::this_thread::sleep_for(10ms);
    }
    print_measurements(to_seconds(postgres_->get_usage().cpu_time - cpu_time) /
                       to_seconds(read_monotonic_clock() - start_time));
    std::ranges::for_each(threads, &std::jthread::request_stop);
    threads.clear();
    check_revisions();
  }

 private:
  struct Match {
    std::string match_id;
    std::uint64_t revision = 1;
    std::set<std::size_t> voters{};  // Node indices.
  };
  struct Entry {
    TimePoint report_time;
    TimePoint change_time = kNever;  // Of the oldest change that no receipt has confirmed.
    std::size_t skip_count = 0;
  };
  struct Node {
    std::map<std::size_t, Entry> entries;  // By match index.
    std::condition_variable_any has_changed;
    std::uint64_t change_count = 0;
  };

  void create_matches() {
    StoreClient client(store_);
    StoreReportMatches request;
    for (std::size_t index = 0; index < options_.match_count; ++index) {
      Match& match = matches_.emplace_back(Match{make_match_id('m', index)});
      while (match.voters.size() < kVoterCount) {
        match.voters.insert(random_() % nodes_.size());
      }
      request.reports.push_back(make_report(match));
      if (request.reports.size() == kMaxReportsPerRequest || index + 1 == options_.match_count) {
        check(client.execute(std::exchange(request, {})).is_ok(), "cannot create the rows");
      }
    }
    origin_ = read_monotonic_clock();
    for (std::size_t index = 0; index < matches_.size(); ++index) {
      for (const std::size_t voter : matches_[index].voters) {
        nodes_[voter].entries[index] = {get_next_period(voter)};
      }
    }
  }

  [[nodiscard]] MatchReport make_report(const Match& match) const {
    return {match.match_id, match.revision, record_, MatchActivity::kLive};
  }

  [[nodiscard]] TimePoint get_next_period(std::size_t node_index) const {
    const TimePoint now = read_monotonic_clock();
    const Duration phase = kLiveReportInterval * static_cast<int>(node_index) / std::ssize(nodes_);
    return now + kLiveReportInterval - (now - origin_ + phase) % kLiveReportInterval;
  }

  // Requires `mutex_`.
  void change_record(std::size_t match_index) {
    const TimePoint now = read_monotonic_clock();
    ++matches_[match_index].revision;
    for (const std::size_t voter : matches_[match_index].voters) {
      Entry& entry = nodes_[voter].entries.at(match_index);
      entry = {now, std::min(entry.change_time, now), entry.skip_count};
      ++nodes_[voter].change_count;
      nodes_[voter].has_changed.notify_one();
    }
  }

  void change_records(TimePoint start_time) {
    if (options_.loses_zone) {
      const std::scoped_lock lock(mutex_);
      for (std::size_t index = 0; index < matches_.size(); ++index) {
        if (std::ranges::any_of(matches_[index].voters,
                                [](std::size_t voter) { return voter % kZoneCount == 0; })) {
          change_record(index);
        }
      }
    }
    for (int number = 0; number < options_.change_rate * options_.duration_s; ++number) {
      std::this_thread::sleep_until(start_time + from_seconds(number / options_.change_rate));
      const std::scoped_lock lock(mutex_);
      change_record(random_() % matches_.size());
    }
  }

  void run_node(std::size_t node_index, const std::stop_token& stop) {
    Node& node = nodes_[node_index];
    const bool is_slow = node_index < options_.slow_node_count;
    StoreConnector connector(store_);
    std::unique_lock lock(mutex_);
    while (!stop.stop_requested()) {
      const TimePoint start_time = read_monotonic_clock();
      TimePoint next_time = start_time + kLiveReportInterval;
      StoreReportMatches request;
      std::vector<std::pair<std::size_t, std::uint64_t>> revisions;  // With the match index.
      for (auto& [index, entry] : node.entries) {
        next_time = std::min(next_time, entry.report_time);
        if (entry.report_time <= start_time && revisions.size() < kMaxReportsPerRequest) {
          request.reports.push_back(make_report(matches_[index]));
          revisions.emplace_back(index, matches_[index].revision);
        }
      }
      if (revisions.empty()) {
        node.has_changed.wait_for(
            lock, stop, next_time - start_time,
            [&, count = node.change_count] { return node.change_count != count; });
        continue;
      }
      const auto get_skip_count = [&](const auto& revision) {
        return node.entries.at(revision.first).skip_count;
      };
      request.waiting_index =
          std::ranges::max_element(revisions, {}, get_skip_count) - revisions.begin();
      lock.unlock();
      const auto receipts = send_reports(
          connector, request, is_slow ? options_.slow_round_trip_ms : options_.round_trip_ms);
      const TimePoint now = read_monotonic_clock();
      std::this_thread::sleep_for(receipts.is_ok() ? 0s : kRetryDelay);
      lock.lock();
      const auto record_latency = [&](const std::string& name, TimePoint time) {
        latencies_ms_[name + (is_slow ? " at a slow node" : "")].record(
            to_milliseconds(now - time));
      };
      record_latency(receipts.is_ok() ? "request" : "failed request", start_time);
      for (std::size_t position = 0; receipts.is_ok() && position < revisions.size(); ++position) {
        const auto [index, revision] = revisions[position];
        Entry& entry = node.entries.at(index);
        entry.skip_count = (*receipts)[position].is_skipped ? entry.skip_count + 1 : 0;
        if (entry.skip_count > 0 || revision != matches_[index].revision) {
          continue;
        }
        if (entry.change_time != kNever) {
          record_latency("change", entry.change_time);
        }
        entry = {get_next_period(node_index)};
      }
    }
  }

  Result<std::vector<MatchReceipt>> send_reports(StoreConnector& connector,
                                                 const StoreReportMatches& request,
                                                 double round_trip_ms) const {
    const Result<SqlConnection*> connection = connector.connect();
    TICKWIRE_RETURN_IF_ERROR(connection);
    DelayedConnection delayed(**connection, from_milliseconds(round_trip_ms));
    StoreIdentity identity{store_.cluster_name};
    return get_typed_response<StoreReportMatches>(execute_sql_request(delayed, identity, request));
  }

  bool has_unconfirmed_change() {
    const std::scoped_lock lock(mutex_);
    return std::ranges::any_of(nodes_, [](const Node& node) {
      return std::ranges::any_of(
          node.entries, [](const auto& entry) { return entry.second.change_time != kNever; });
    });
  }

  // Counts the open transactions by what they wait for.
  void sample_server_waits(const std::stop_token& stop) {
    StoreConnector connector(store_);
    SqlConnection& connection = **connector.connect();
    for (; !stop.stop_requested(); std::this_thread::sleep_for(kSampleInterval)) {
      const Result<SqlResult> waits = connection.execute(
          R"(SELECT coalesce(wait_event, 'CPU') FROM pg_stat_activity
             WHERE backend_type = 'client backend' AND state <> 'idle' AND pid <> pg_backend_pid())",
          {});
      const std::scoped_lock lock(mutex_);
      for (const SqlRow& row : waits.is_ok() ? waits->rows : std::vector<SqlRow>()) {
        ++wait_counts_[std::get<std::string>(row.at(0))];
      }
      sample_count_ += waits.is_ok() ? 1 : 0;
    }
  }

  void clear_measurements() {
    const std::scoped_lock lock(mutex_);
    latencies_ms_.clear();
  }

  void print_measurements(double core_count) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, histogram] : latencies_ms_) {
      fmt::print("{:<30}{:>7}  p50 {:7.1f}  p99 {:7.1f}  max {:7.1f} ms\n", name,
                 histogram.get_count(), histogram.get_percentile(0.5),
                 histogram.get_percentile(0.99), histogram.get_max());
    }
    fmt::print("{:.2f} cores for both servers; mean transactions by wait event:", core_count);
    for (const auto& [event, count] : wait_counts_) {
      fmt::print(" {} {:.1f}", event, static_cast<double>(count) / sample_count_);
    }
    fmt::print("\n");
  }

  void check_revisions() {
    std::map<std::string, std::uint64_t> revisions;
    for (StoredMatches page{.has_more = true}; page.has_more;) {
      page = *get_typed_response<StoreListMatches>(
          execute_store_request(store_, StoreListMatches{page.last_match_id, 1000}));
      for (const StoredMatch& row : page.matches) {
        revisions[row.match_id] = row.revision;
      }
    }
    for (const Match& match : matches_) {
      check(revisions[match.match_id] == match.revision, "the store lacks a confirmed revision");
    }
  }

  Options options_;
  std::unique_ptr<TemporaryDirectory> directory_ = *TemporaryDirectory::create();
  std::unique_ptr<LocalPostgres> postgres_ = *LocalPostgres::start(
      {.directory = directory_->get_path(),
       .member_count = 2,
       .promotes_automatically = false,
       .settings = {*read_file(TICKWIRE_SOURCE_DIRECTORY "/deploy/postgresql/tickwire.conf")}});
  StoreOptions store_{postgres_->get_url()};
  MatchConfig record_ = make_record(MatchPhase::kRunning);
  std::mt19937_64 random_{std::random_device{}()};
  TimePoint origin_;
  std::mutex mutex_;  // For the members below.
  std::vector<Match> matches_;
  std::deque<Node> nodes_;
  std::map<std::string, Histogram> latencies_ms_;
  std::map<std::string, std::size_t> wait_counts_;
  int sample_count_ = 0;
};

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  tickwire::Options options;
  CLI::App command("Loads PostgreSQL with the match reports of a region's nodes");
  command.option_defaults()->always_capture_default();
  command.add_option("--nodes", options.node_count)->check(CLI::Range(5, 900));
  command.add_option("--matches", options.match_count)->check(CLI::PositiveNumber);
  command.add_option("--changes", options.change_rate, "Changes of a record per second")
      ->check(CLI::PositiveNumber);
  command.add_option("--round-trip-ms", options.round_trip_ms);
  command.add_option("--slow-nodes", options.slow_node_count, "Nodes with --slow-round-trip-ms");
  command.add_option("--slow-round-trip-ms", options.slow_round_trip_ms);
  command.add_flag("--lose-zone", options.loses_zone,
                   "At the start, change each record with a voter in one of three zones");
  command.add_option("--duration-s", options.duration_s)->check(CLI::PositiveNumber);
  CLI11_PARSE(command, argc, argv);
  tickwire::Benchmark(options).run_load();
}
