// Loads a local PostgreSQL primary and its synchronous standby with a region's ids, results and
// pruning, and checks every answer. docs/store.md has the results. Run it with --help for the
// options.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <random>

#include "common/histogram.h"
#include "local_cluster/local_postgres.h"
#include "match/event_log.h"
#include "runtime/sql/store_client.h"
#include "runtime/system/temporary_directory.h"
#include "store_records.h"

namespace tickwire {
namespace {

// A ten-minute arena match has about as many events and bytes.
constexpr double kFeedReadRate = 10;
constexpr EventSequence kEventCount = 12'000;
constexpr EventSequence kPageEventCount = 1'500;
constexpr std::size_t kPayloadBytes = 18;
constexpr std::uint64_t kEndsPerReport = 50;
constexpr std::uint64_t kRunningMatchCount = 10'000;

struct Options {
  std::size_t row_count = 5'000'000;
  int id_rate = 1000;
  int result_rate = 70;
  bool ends_matches = false;
  int interval_count = 10;
  int interval_s = 60;
};

class Benchmark {
 public:
  explicit Benchmark(const Options& options) : options_(options) {
    std::independent_bits_engine<std::mt19937, 8, unsigned> random(std::random_device{}());
    for (EventSequence sequence = 1; sequence <= kEventCount; ++sequence) {
      Bytes payload(kPayloadBytes);
      std::ranges::generate(payload, [&] { return static_cast<std::byte>(random()); });
      events_.append({.tick = 3 * sequence, .payload = payload}, {});
      payloads_.push_back(std::move(payload));
    }
    for (EventSequence first = 1; first <= kEventCount; first += kPageEventCount) {
      pages_.push_back({kPageEventCount, events_.slice(first, first + kPageEventCount).save_all()});
    }
  }

  void run_load() {
    fill_store();
    const TimePoint start_time = read_monotonic_clock();
    std::vector<std::jthread> threads;
    // Operations start on a fixed schedule, and the lags show if the store falls behind it.
    const auto start_threads = [&](const char* lag_name, int count, double rate, auto operation) {
      for (int index = 0; index < count; ++index) {
        threads.emplace_back([=, this](const std::stop_token& stop) {
          StoreClient client(store_);
          for (std::uint64_t number = index; !stop.stop_requested(); number += count) {
            const TimePoint time = start_time + from_seconds(static_cast<double>(number) / rate);
            std::this_thread::sleep_until(time);
            record_latency(lag_name, time);
            (this->*operation)(client, number);
          }
        });
      }
    };
    start_threads("lag of ids", 32, options_.id_rate, &Benchmark::register_id);
    start_threads("lag of results", 16, options_.result_rate, &Benchmark::finish_match);
    start_threads("lag of feed", 1, kFeedReadRate, &Benchmark::read_feed);
    start_threads("lag of ends", options_.ends_matches ? 8 : 0,
                  options_.id_rate / static_cast<double>(kEndsPerReport),
                  &Benchmark::end_unused_matches);
    start_threads(
        "lag of prunes", 1,
        (options_.id_rate + options_.result_rate) / static_cast<double>(StorePrune().limit),
        &Benchmark::prune_and_list);
    for (int interval = 1; interval <= options_.interval_count; ++interval) {
      const Duration cpu_time = postgres_->get_usage().cpu_time;
      std::this_thread::sleep_until(start_time + interval * options_.interval_s * 1s);
      print_interval(interval,
                     to_seconds(postgres_->get_usage().cpu_time - cpu_time) / options_.interval_s);
    }
  }

 private:
  void fill_store() {
    const Status status = initialize_store(store_);
    check(status.is_ok(), status.get_message());
    // The initial rows are copies of a real match's rows. Sorted insertions are fastest, and the
    // fill factor gives their indexes the size that random insertions would.
    StoreClient client(store_);
    finish_match(client, ~std::uint64_t{0});
    read_feed(client, 0);
    const std::string copies = fmt::format(
        R"((SELECT md5(number::TEXT) COLLATE "C" AS id, number FROM generate_series(1, {}) AS number) AS copies)",
        options_.row_count);
    const auto fill_table = [&](const std::string& table, const std::string& query) {
      return std::jthread([=, this] {
        query_primary(fmt::format(R"(SET session_replication_role = replica; SET work_mem = '1GB';
            ALTER INDEX {0}_pkey SET (fillfactor = 70); INSERT INTO {0} {1};
            ALTER INDEX {0}_pkey RESET (fillfactor))",
                                  table, query));
        query_primary("VACUUM ANALYZE " + table);
      });
    };
    std::array fillers{
        fill_table("tickwire_matches",
                   "SELECT id, 0, incarnation, revision, phase, record, result_revision, "
                   "is_complete, number FROM tickwire_matches, " +
                       copies),
        fill_table("tickwire_search_keys",
                   "SELECT search_key, id FROM tickwire_search_keys, " + copies + " ORDER BY 1, 2"),
        fill_table(
            "tickwire_completions",
            "SELECT id, 0, state, -number FROM tickwire_completions, " + copies + " ORDER BY 1")};
    std::ranges::for_each(fillers, &std::jthread::join);
    latencies_ms_.clear();
    query_primary("CHECKPOINT");
  }

  std::string query_primary(const std::string& sql) { return *postgres_->query_member(0, sql, 1h); }

  void record_latency(const char* name, TimePoint start_time) {
    const double latency_ms = to_milliseconds(read_monotonic_clock() - start_time);
    const std::scoped_lock lock(mutex_);
    latencies_ms_[name].record(latency_ms);
  }

  // The latency includes the repeats after kUnavailable.
  template <class Request>
  Request::Response call_store(StoreClient& client, const char* name, const Request& request) {
    for (const TimePoint start_time = read_monotonic_clock();;) {
      auto response = get_typed_response<Request>(client.execute(request));
      const bool is_repeated = response.get_status().get_code() == StatusCode::kUnavailable &&
                               read_monotonic_clock() < start_time + 60s;
      record_latency(is_repeated ? "unavailable" : name, start_time);
      if (!is_repeated) {
        return *std::move(response);
      }
      std::this_thread::sleep_for(100ms);
    }
  }

  void register_id(StoreClient& client, std::uint64_t number) {
    const StoreRegisterMatch request{make_match_id('i', number), 1, running_};
    check(call_store(client, "register", request).record.incarnation == running_.incarnation,
          "an id has another owner");
  }

  // Ends the matches of `register_id` without a result, so that their number stays constant.
  void end_unused_matches(StoreClient& client, std::uint64_t number) {
    StoreReportMatches request;
    for (std::uint64_t index = std::max(number * kEndsPerReport, kRunningMatchCount);
         index < (number + 1) * kEndsPerReport; ++index) {
      request.reports.push_back({.match_id = make_match_id('i', index - kRunningMatchCount),
                                 .revision = 2,
                                 .record = ended_,
                                 .is_unused = true});
    }
    check(std::ranges::all_of(call_store(client, "end", request), &MatchReceipt::is_acknowledged),
          "an unused match is not acknowledged");
  }

  void finish_match(StoreClient& client, std::uint64_t number) {
    const std::string match_id = make_match_id('r', number);
    call_store(client, "register", StoreRegisterMatch{match_id, 1, running_});
    MatchReport report{match_id, 2, ended_};
    report.copies = {{.replica_id = ended_.primary.id,
                      .position = {1, 3 * kEventCount},
                      .saved_tick = 3 * kEventCount,
                      .is_over = true,
                      .result = std::string(4096, 'r'),
                      .event_count = kEventCount,
                      .events = {1, kEventCount + 1}}};
    call_store(client, "report", StoreReportMatches{{report}});
    call_store(client, "upload", StoreUploadCopy{report, 1, pages_});
    for (const ReplicaEndpoint& standby : ended_.standbys) {
      report.copies.front().replica_id = standby.id;
      check(call_store(client, "report", StoreReportMatches{{report}}).front().is_complete,
            "the store asks a standby for an uploaded result");
    }
    const StoredEvents page =
        call_store(client, "read", StoreReadEvents{match_id, {}, 1, kEventCount});
    check(page.lookup.result.result == report.copies.front().result &&
              std::ranges::equal(page.events, payloads_,
                                 [](const StoredEvent& stored, const Bytes& payload) {
                                   return stored.event.payload == payload;
                                 }),
          "a result differs from its upload");
    call_store(client, "acknowledge", StoreAcknowledge{match_id});
  }

  void read_feed(StoreClient& client, std::uint64_t /*number*/) {
    const StoredCompletions page = call_store(
        client, "feed", StoreReadCompletions{feed_cursor_, /*includes_acknowledged=*/true});
    check(!page.has_restarted, "the feed has lost its cursor");
    feed_cursor_ = page.next_cursor;
  }

  void prune_and_list(StoreClient& client, std::uint64_t number) {
    call_store(client, "prune", StorePrune{24h});
    call_store(client, "list", StoreListMatches{make_match_id('l', number)});
  }

  void print_interval(int interval, double core_count) {
    fmt::print("after {} s: {:.2f} cores for both servers; {}\n", interval * options_.interval_s,
               core_count, query_primary(R"(
        SELECT string_agg(substr(relname, 10) || ' ' || pg_total_relation_size(relid) / 1000000 || ' MB',
                          ', ' ORDER BY relname) FROM pg_stat_user_tables)"));
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, histogram] : std::exchange(latencies_ms_, {})) {
      fmt::print("  {:<15}{:>6}/s  p50 {:7.1f}  p99 {:7.1f}  max {:7.1f} ms\n", name,
                 histogram.get_count() / options_.interval_s, histogram.get_percentile(0.5),
                 histogram.get_percentile(0.99), histogram.get_max());
    }
    std::ignore = std::fflush(stdout);
  }

  Options options_;
  std::unique_ptr<TemporaryDirectory> directory_ = *TemporaryDirectory::create();
  std::unique_ptr<LocalPostgres> postgres_ = *LocalPostgres::start(
      {.directory = directory_->get_path(),
       .member_count = 2,
       .settings = {*read_file(TICKWIRE_SOURCE_DIRECTORY "/deploy/postgresql/tickwire.conf"),
                    "wal_keep_size = 4GB"}});
  StoreOptions store_{postgres_->get_url()};
  MatchConfig running_ = make_record(MatchPhase::kRunning);
  MatchConfig ended_ = make_record(MatchPhase::kEnded);
  EventLog events_;
  std::vector<Bytes> payloads_;
  std::vector<UploadPage> pages_;
  FeedCursor feed_cursor_;
  std::mutex mutex_;
  std::map<std::string, Histogram> latencies_ms_;
};

}  // namespace
}  // namespace tickwire

int main(int argc, char** argv) {
  tickwire::Options options;
  CLI::App command("Loads PostgreSQL with a region's store requests");
  command.option_defaults()->always_capture_default();
  command.add_option("--rows", options.row_count, "Acknowledged matches at the start");
  command.add_option("--ids", options.id_rate, "New ids per second")->check(CLI::PositiveNumber);
  command.add_option("--results", options.result_rate, "Results per second")
      ->check(CLI::PositiveNumber);
  command.add_flag("--end-matches", options.ends_matches,
                   "End the match of each new id, without a result, once 10,000 are running");
  command.add_option("--intervals", options.interval_count, "Reports to print");
  command.add_option("--interval-s", options.interval_s, "Their interval")
      ->check(CLI::PositiveNumber);
  CLI11_PARSE(command, argc, argv);
  tickwire::Benchmark(options).run_load();
}
