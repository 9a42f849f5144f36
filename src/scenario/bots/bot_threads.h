// Runs bot players in real time, on UDP sockets and a few threads.
#pragma once

#include <memory>
#include <vector>

#include "runtime/system/mailbox.h"
#include "runtime/system/system.h"
#include "scenario/bots/player_group.h"

namespace tickwire {

struct BotThreadOptions {
  std::size_t thread_count = 1;
  // With port 0. Unless it is a wildcard, the bots bypass the transport of UdpClient.
  Address bind_address = Address::from_ipv4(0, 0);
  PlayerOptions players{};
  // The players' side of a VethNetwork. If null, the namespace of the constructing thread.
  const FileDescriptor* network_namespace = nullptr;
};

// Returns how many threads `client_count` clients need, at most `core_count` and at least 1.
[[nodiscard]] std::size_t choose_bot_thread_count(const Scenario& scenario,
                                                  std::size_t client_count, std::size_t core_count);

// The threads inherit the affinity of the constructing thread. Call it from one thread only.
class BotThreads {
 public:
  // `wakeup` is notified after each notice. The references must outlive this object.
  BotThreads(const Scenario& scenario, const Application& application,
             const BotThreadOptions& options, TimePoint start_time, const WakeupEvent& wakeup);
  ~BotThreads();

  void send_command(PlayerCommand command);
  [[nodiscard]] std::vector<PlayerNotice> take_notices() { return notices_.take_all(); }
  // Returns the view lag of the timeline bins that were completed since the last call.
  [[nodiscard]] Histogram take_recent_view_lag();
  // Stops the threads.
  [[nodiscard]] PlayerRecord finish();

 private:
  class Thread;

  const WakeupEvent& wakeup_;
  Mailbox<PlayerNotice> notices_;
  Mailbox<Histogram> recent_view_lags_;
  std::vector<std::unique_ptr<Thread>> threads_;
};

}  // namespace tickwire
