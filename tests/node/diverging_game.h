// Games that wrongly declare determinism.
#pragma once

#include "support/test_game.h"

namespace tickwire::test {

// The backend command "diverge" has another effect on each replica that runs it.
class DivergingGame : public TestGame {
 public:
  using TestGame::TestGame;

  void handle_backend_command(TickContext& context, std::string_view command) override {
    if (command == "diverge") {
      World& world = context.get_world();
      world.for_each(get_test_schema().scoreboard, [&](ObjectId id) {
        world.set(id, get_test_schema().total_hit_count, ++divergence_count);
      });
    }
  }

 private:
  static inline std::int32_t divergence_count = 0;
};

// Saves more than a state frame can hold, so it always gets input frames.
class LargeSaveGame : public DivergingGame {
 public:
  using DivergingGame::DivergingGame;

  void save(Bytes& output) const override {
    TestGame::save(output);
    output.resize(output.size() + kMaxSavedStateBytes);
  }

  Status load(ByteSpan saved) override {
    return TestGame::load(saved.first(saved.size() - kMaxSavedStateBytes));
  }
};

}  // namespace tickwire::test
