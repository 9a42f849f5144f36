// Player input, and the context in which both the server and client prediction apply it.
#pragma once

#include <array>
#include <cstdint>

#include "tickwire/world.h"

namespace tickwire {

// One tick's worth of a player's controls.
struct Input {
  std::array<std::int32_t, kMaxInputFieldCount> values{};

  [[nodiscard]] std::int32_t get(InputField field) const { return values[field.index]; }
  void set(InputField field, std::int32_t value) { values[field.index] = value; }
  bool operator==(const Input&) const = default;
};

// What a player's screen showed: `fraction` / 256 of the way from one view to another.
struct ViewTime {
  Tick from_tick = 0;
  Tick to_tick = 0;
  std::uint8_t fraction = 0;
  PlayerIndex viewer = kNoPlayer;  // Set in InputContext::view_time on the server.
  bool operator==(const ViewTime&) const = default;
};

enum class InputMode : std::uint8_t {
  kServer,
  kPrediction,    // The first application on the client: the time to start effects and sounds.
  kResimulation,  // Applied again on the client, on top of a newer view.
};

struct InputContext {
  World& world;  // On the client, a copy of the newest view.
  PlayerIndex player;
  const Input& input;
  InputSequence sequence;
  InputMode mode;
  int tick_rate;
  // On the server, clamped to the rewind history. Pass it to TickContext::rewind.
  ViewTime view_time;
  // Ticks from `view_time.to_tick` to the tick that applies the input on the server; 0 on a client.
  int age_ticks = 0;
  int spawn_count = 0;

  // Spawns an object that `player` owns, or returns null if the type is at its capacity. The client
  // matches its predicted object to the server's by `sequence` and call order. Requires
  // TypeOptions::predicted_spawn.
  ObjectId spawn(TypeId type);
};

// Returns the value of the spawn key field for the `ordinal`-th spawn of an input. Never 0.
[[nodiscard]] std::int32_t make_spawn_key(InputSequence sequence, int ordinal);

}  // namespace tickwire
