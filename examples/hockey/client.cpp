// A text client. It plays until the match ends, and prints the goals and what it would draw.
#include <tickwire/udp_client.h>

#include <iostream>

#include "hockey.h"

using namespace hockey;

int main(int argc, char** argv) {
  if (argc != 2) {
    std::cerr << "usage: hockey_client TOKEN\n";
    return 2;
  }
  Result<UdpClient> connection =
      UdpClient::connect({.schema = kSchema.schema, .predict_input = move_paddle}, argv[1]);
  if (!connection.is_ok()) {
    std::cerr << connection.get_status().get_message() << '\n';
    return 2;
  }
  Client& client = connection->get_client();
  TimePoint next_print_time;
  while (client.get_state() != ConnectionState::kDisconnected) {
    connection->wait(std::chrono::milliseconds(16));
    const TimePoint now = connection->receive();
    while (client.is_input_due(now) && client.submit_input(chase_puck(client), now).is_ok()) {
    }
    connection->send();
    while (const std::optional<Event> event = client.poll_event()) {
      if (const auto goal = event->read_payload<GoalEvent>(); event->type == kSchema.goal_event) {
        std::cout << "goal " << goal->goal_count << " for team " << goal->team << '\n';
      }
    }
    const std::optional<RenderFrame> frame = client.interpolate(now);
    if (frame && !client.get_avatar().is_null() && now >= next_print_time) {
      next_print_time = now + std::chrono::seconds(1);
      std::cout << "puck x=" << frame->blend(get_puck(frame->to), kSchema.puck_x)
                << ", paddle x=" << client.get_smoothed(client.get_avatar(), kSchema.paddle_x, now)
                << '\n';
    }
  }
  std::cout << describe_reason(client.get_disconnect_reason()) << '\n';
  return client.get_disconnect_reason() == DisconnectReason::kMatchEnded ? 0 : 1;
}
