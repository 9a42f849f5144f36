#pragma once

#include <tickwire/bot.h>

namespace shooter {

// A player that roams, shoots at the nearest player in its view, and chats. Exits the process if
// the map cannot be loaded.
std::unique_ptr<tickwire::Bot> create_bot(const tickwire::MatchParameters& parameters,
                                          std::uint64_t seed);

}  // namespace shooter
