// A scripted player, for scenarios and load tests.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>

#include "tickwire/event.h"
#include "tickwire/input.h"
#include "tickwire/parameters.h"
#include "tickwire/status.h"

namespace tickwire {

class Client;

// Plays through the public client library, as a game's own client does.
class Bot {
 public:
  virtual ~Bot() = default;

  // Called whenever the client wants the next input. `client` has a view.
  virtual Input choose_input(const Client& client) = 0;
  // Called after each input is submitted. Returns a command for Game::handle_player_command.
  virtual std::optional<Bytes> choose_command(const Client& /*client*/) { return std::nullopt; }
  // Receives the result of Client::submit_command for that command. A refused one is not repeated.
  virtual void handle_command_result(const Result<InputSequence>& /*result*/) {}
  // Client prediction: the movement code that the server's Game::apply_input also runs.
  virtual void predict_input(InputContext& context) = 0;
  virtual void handle_event(const Event& /*event*/) {}
};

// Bots with the same `seed` and the same observations must make the same choices.
using BotFactory =
    std::function<std::unique_ptr<Bot>(const MatchParameters& parameters, std::uint64_t seed)>;

}  // namespace tickwire
