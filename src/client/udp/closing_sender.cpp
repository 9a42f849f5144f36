#include "client/udp/closing_sender.h"

#include <atomic>
#include <mutex>
#include <system_error>
#include <thread>

namespace tickwire {
namespace {

// Has no destructor, so a UdpClient with static storage duration can read it at any time.
constinit std::atomic<bool> is_task_list_destroyed = false;

// The destructors of the futures wait for their threads.
struct TaskList {
  ~TaskList() { is_task_list_destroyed = true; }

  std::mutex mutex;
  std::vector<std::future<void>> tasks;
};

// Returns false if `function` was not started.
bool start_task(const auto& function) {
  if (is_task_list_destroyed) {
    return false;
  }
  static TaskList list;
  const std::scoped_lock lock(list.mutex);
  std::erase_if(list.tasks, [](const std::future<void>& task) {
    return task.wait_for(0s) == std::future_status::ready;
  });
  try {
    list.tasks.push_back(std::async(std::launch::async, function));
  } catch (const std::system_error&) {
    return false;
  }
  return true;
}

struct Backlog {
  void send_datagrams(bool waits) {
    for (const ScheduledDatagram& datagram : datagrams) {
      if (waits) {
        std::this_thread::sleep_until(datagram.send_time);
      }
      transport->send({datagram.destination, datagram.payload, datagram.path_index},
                      datagram.send_time);
    }
    transport.reset();
  }

  std::unique_ptr<ClientTransport> transport;
  std::vector<ScheduledDatagram> datagrams;
};

}  // namespace

void send_in_background(std::unique_ptr<ClientTransport> transport,
                        std::vector<ScheduledDatagram> datagrams) {
  const auto backlog =
      std::make_shared<Backlog>(Backlog{std::move(transport), std::move(datagrams)});
  if (backlog->datagrams.empty() ||
      !start_task([backlog] { backlog->send_datagrams(/*waits=*/true); })) {
    backlog->send_datagrams(/*waits=*/false);
  }
}

}  // namespace tickwire
