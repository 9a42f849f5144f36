// Drives the director and the bots in real time, against nodes that serve the HTTP API.
#pragma once

#include <functional>
#include <optional>

#include "runtime/http/api_client.h"
#include "runtime/system/signals.h"
#include "scenario/bots/bot_threads.h"
#include "scenario/runner/director.h"

namespace tickwire {

struct RunObserver {
  // Receives a line per second and per fault. May be empty.
  std::function<void(std::string_view line)> print_progress{};
  // A signal from it ends the run with an error. May be null.
  const SignalReceiver* signals = nullptr;

  void report_progress(std::string_view line) const {
    if (print_progress) {
      print_progress(line);
    }
  }
};

// A subclass supplies the nodes' names and faults.
class RealTimeHost : public ScenarioHost {
 public:
  // The references must outlive the host.
  RealTimeHost(const Scenario& scenario, const Application& application,
               std::vector<std::string> api_urls, ApiClientOptions api_options);

  // Plays the scenario once, from `start_time`. RunRecord::servers is left empty.
  Result<RunRecord> play_scenario(const DirectorOptions& director_options,
                                  const BotThreadOptions& bot_options, const RunObserver& observer,
                                  TimePoint start_time);

 protected:
  // Passes on what the nodes have reported. Called at least every millisecond.
  virtual Status poll_cluster(Director& director) = 0;

 private:
  struct Response {
    std::uint64_t request_id;
    ControlResponse response;
  };

  void submit_control_request(std::uint64_t request_id, int node_index,
                              ControlRequest request) override;
  void send_player_command(PlayerCommand command) override;
  Status wait_for_work(TimePoint deadline, const RunObserver& observer) const;

  const Scenario& scenario_;
  const Application& application_;
  std::vector<std::string> api_urls_;
  WakeupEvent wakeup_;
  Mailbox<Response> responses_;
  ApiClient api_;
  std::optional<BotThreads> bots_;
};

}  // namespace tickwire
