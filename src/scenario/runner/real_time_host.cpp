#include "scenario/runner/real_time_host.h"

#include "common/error.h"
#include "scenario/runner/run_schedule.h"

namespace tickwire {
namespace {

constexpr Duration kPollInterval = 1ms;
// The bot threads have published a bin this long after its end.
constexpr Duration kProgressDelay = 50ms;

class ProgressPrinter {
 public:
  ProgressPrinter(const Scenario& scenario, const RunObserver& observer, TimePoint start_time)
      : observer_(observer),
        start_time_(start_time),
        end_time_(get_measured_interval(scenario, start_time).end),
        step_(get_timeline_step(scenario)),
        bin_end_time_(start_time + step_) {}

  void print_updates(const Director& director, BotThreads& bots, TimePoint now) {
    for (const FaultMark& mark : director.get_fault_marks().subspan(printed_fault_count_)) {
      print_line(mark.time, "fault: " + mark.description);
      ++printed_fault_count_;
    }
    if (now < bin_end_time_ + kProgressDelay || bin_end_time_ > end_time_) {
      return;
    }
    const DirectorProgress progress = director.get_progress();
    const Histogram view_lag_ms = bots.take_recent_view_lag();
    print_line(bin_end_time_ - start_time_,
               fmt::format("matches {}, clients {}, primary changes {}, view lag p50 {:.0f}, "
                           "p99 {:.0f}, max {:.0f} ms",
                           progress.running_match_count, progress.playing_client_count,
                           progress.primary_change_count, view_lag_ms.get_percentile(0.5),
                           view_lag_ms.get_percentile(0.99), view_lag_ms.get_max()));
    bin_end_time_ += step_;
  }

 private:
  void print_line(Duration time, std::string_view text) const {
    observer_.report_progress(fmt::format("{:7.2f} s  {}", to_seconds(time), text));
  }

  const RunObserver& observer_;
  TimePoint start_time_;
  TimePoint end_time_;
  Duration step_;
  TimePoint bin_end_time_;
  std::size_t printed_fault_count_ = 0;
};

}  // namespace

RealTimeHost::RealTimeHost(const Scenario& scenario, const Application& application,
                           std::vector<std::string> api_urls, ApiClientOptions api_options)
    : scenario_(scenario),
      application_(application),
      api_urls_(std::move(api_urls)),
      api_(std::move(api_options)) {}

Result<RunRecord> RealTimeHost::play_scenario(const DirectorOptions& director_options,
                                              const BotThreadOptions& bot_options,
                                              const RunObserver& observer, TimePoint start_time) {
  bots_.emplace(scenario_, application_, bot_options, start_time, wakeup_);
  Director director(scenario_, *this, start_time, director_options);
  ProgressPrinter progress(scenario_, observer, start_time);
  while (!director.is_finished()) {
    TICKWIRE_RETURN_IF_ERROR(wait_for_work(director.get_next_deadline(), observer));
    TICKWIRE_RETURN_IF_ERROR(poll_cluster(director));
    for (const auto& [request_id, response] : responses_.take_all()) {
      director.handle_control_response(request_id, response, read_monotonic_clock());
    }
    for (const PlayerNotice& notice : bots_->take_notices()) {
      director.handle_player_notice(notice, read_monotonic_clock());
    }
    director.handle_timeout(read_monotonic_clock());
    progress.print_updates(director, *bots_, read_monotonic_clock());
  }
  PlayerRecord players = bots_->finish();
  for (const PlayerNotice& notice : bots_->take_notices()) {
    director.handle_player_notice(notice, read_monotonic_clock());
  }
  return RunRecord{.director = director.finish(), .players = std::move(players)};
}

void RealTimeHost::submit_control_request(std::uint64_t request_id, int node_index,
                                          ControlRequest request) {
  api_.submit(api_urls_.at(node_index), request, [this, request_id](ControlResponse response) {
    responses_.push({request_id, std::move(response)});
    wakeup_.notify();
  });
}

void RealTimeHost::send_player_command(PlayerCommand command) {
  bots_->send_command(std::move(command));
}

Status RealTimeHost::wait_for_work(TimePoint deadline, const RunObserver& observer) const {
  std::ignore = wakeup_.wait_until(std::min(deadline, read_monotonic_clock() + kPollInterval));
  if (observer.signals != nullptr && observer.signals->wait_for_signal({})) {
    return {StatusCode::kUnavailable, "the run was interrupted"};
  }
  return {};
}

}  // namespace tickwire
