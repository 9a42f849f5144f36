// The object behind a tw_client pointer.
#pragma once

#include <algorithm>
#include <optional>
#include <vector>

#include "c_api/field_access.h"
#include "tickwire/broadcast.h"
#include "tickwire/udp_client.h"

// Forwards the notifications of its client to the C callbacks.
struct tw_client final : tickwire::ClientListener {
  // False for the client of a demo or a broadcast, which has no `get_client`.
  [[nodiscard]] bool has_connection() const { return !demo && !broadcast; }
  tickwire::Status require_connection() const;
  // Null for a connection, and for a broadcast before its first segment.
  [[nodiscard]] tickwire::DemoPlayer* find_demo() {
    if (broadcast) {
      return broadcast->find_demo();
    }
    return demo ? &*demo : nullptr;
  }
  [[nodiscard]] tickwire::Client& get_client() {
    return udp_client ? udp_client->get_client() : *caller_driven_client;
  }

  void predict_input(tickwire::InputContext& context);
  void handle_state_change(tickwire::ConnectionState state) override;
  void handle_primary_change(tickwire::Term term) override;
  void handle_view(const tickwire::World& view, const tickwire::ViewChanges& changes) override;
  void handle_input_acknowledgement(tickwire::InputSequence sequence) override;
  void handle_spawn_confirmed(std::int32_t spawn_key, tickwire::ObjectId id) override;
  void handle_spawn_rejected(std::int32_t spawn_key) override;

  std::shared_ptr<const tickwire::Schema> schema;
  tw_callbacks callbacks{};
  tickwire::TimePoint now;
  std::optional<tickwire::RenderFrame> frame;       // Reset when a datagram is handled.
  tickwire::InputContext* input_context = nullptr;  // Set during `predict_input`.
  bool is_in_mutating_call = false;
  std::vector<tw_view_change> view_changes;
  tickwire::Bytes demo_bytes;  // The last that a function has returned.
  std::string segment_name;    // The same.
  tw_error error{};
  // Exactly one is set. They come last, because a UdpClient notifies while it is destroyed.
  std::optional<tickwire::DemoPlayer> demo;
  std::optional<tickwire::BroadcastPlayer> broadcast;
  std::optional<tickwire::Client> caller_driven_client;
  std::optional<tickwire::UdpClient> udp_client;
};

namespace tickwire::c_api {

inline tw_address to_c_address(const Address& address) {
  tw_address result{.port = address.port};
  std::ranges::copy(address.ip, result.ip);
  return result;
}

// Runs `body`, which returns a Status, for a function that a callback may call.
template <class Body>
tw_status run_reading_call(tw_client* client, Body body) noexcept {
  return client == nullptr ? TW_INVALID_ARGUMENT : run_guarded(&client->error, body);
}

// The same for a function that changes the client, and so may run callbacks.
template <class Body>
tw_status run_mutating_call(tw_client* client, Body body) noexcept {
  if (client == nullptr) {
    return TW_INVALID_ARGUMENT;
  }
  if (client->is_in_mutating_call) {
    return store_error(&client->error, TW_FAILED_PRECONDITION,
                       "this function cannot be called from a callback");
  }
  client->is_in_mutating_call = true;
  const tw_status status = run_guarded(&client->error, body);
  client->is_in_mutating_call = false;
  client->input_context = nullptr;
  return status;
}

}  // namespace tickwire::c_api
