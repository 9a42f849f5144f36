// Typed messages between the workers and the control plane of one node.
#pragma once

#include <map>
#include <typeindex>

#include "node/services/service_io.h"

namespace tickwire {

// A message is any copyable value that shares no mutable state with its sender. Messages are never
// lost, and those of one sender arrive in order.
class MessageBus {
 public:
  MessageBus(ServiceIo& io, std::size_t worker_count) : io_(io), worker_count_(worker_count) {}

  // The handlers of a type run in the order of their subscription, and cannot be removed.
  template <class Message>
  void subscribe(std::function<void(const Message&)> handler) {
    handlers_.emplace(typeid(Message), [handler = std::move(handler)](const LocalMessage& message) {
      handler(std::any_cast<const Message&>(message));
    });
  }

  void send_to_control_plane(LocalMessage message) {
    io_.send_local_message(worker_count_, std::move(message));
  }
  void send_to_worker(std::size_t worker_index, LocalMessage message) {
    io_.send_local_message(worker_index, std::move(message));
  }
  void broadcast_to_workers(const LocalMessage& message) {
    for (std::size_t index = 0; index < worker_count_; ++index) {
      io_.send_local_message(index, message);
    }
  }

  void handle_message(const LocalMessage& message) const {
    for (auto [entry, end] = handlers_.equal_range(message.type()); entry != end; ++entry) {
      entry->second(message);
    }
  }

 private:
  ServiceIo& io_;
  std::size_t worker_count_;
  std::multimap<std::type_index, std::function<void(const LocalMessage&)>> handlers_;
};

}  // namespace tickwire
