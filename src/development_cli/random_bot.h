#pragma once

#include "tickwire/bot.h"

namespace tickwire {

// Returns bots that play any game: each holds a random value of every input field for a random
// time, and predicts nothing.
[[nodiscard]] BotFactory make_random_bot_factory(std::shared_ptr<const Schema> schema);

}  // namespace tickwire
