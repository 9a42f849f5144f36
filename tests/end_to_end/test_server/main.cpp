// The command line for the small test game. It is built twice, as two builds of that game.
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "support/test_game.h"
#include "support/thread_start_failure.h"
#include "tickwire/server.h"

namespace {

// Each process computes another state. It saves too much for a state frame, so its standbys
// simulate it on a machine of any speed.
class DivergingGame : public tickwire::test::TestGame {
 public:
  using TestGame::TestGame;

  void step(tickwire::TickContext& context) override {
    TestGame::step(context);
    tickwire::World& world = context.get_world();
    const auto& schema = tickwire::test::get_test_schema();
    world.for_each(schema.scoreboard,
                   [&](tickwire::ObjectId id) { world.set(id, schema.total_hit_count, getpid()); });
  }
  void save(tickwire::Bytes& output) const override {
    output.resize(tickwire::kMaxSavedStateBytes + 1);
  }
  tickwire::Status load(tickwire::ByteSpan /*saved*/) override { return {}; }
};

// Never returns from the commands "loop" and "block", of a player or of the backend. After the
// backend's command "exhaust-threads", the process can start no thread. A player's command "kill"
// raises SIGKILL.
class LoopingGame : public tickwire::test::TestGame {
 public:
  using TestGame::TestGame;

  void handle_player_command(tickwire::TickContext& context, tickwire::PlayerIndex player,
                             tickwire::ByteSpan command) override {
    loop_on_command(tickwire::to_string_view(command));
    if (tickwire::to_string_view(command) == "kill") {
      std::raise(SIGKILL);
    }
    TestGame::handle_player_command(context, player, command);
  }

  void handle_backend_command(tickwire::TickContext& context, std::string_view command) override {
    loop_on_command(command);
    if (command == "exhaust-threads") {
      static const tickwire::test::ThreadStartFailure failure;
    }
    TestGame::handle_backend_command(context, command);
  }

 private:
  // ThreadSanitizer delivers signals only in calls that it intercepts.
  static void loop_on_command(std::string_view command) {
    while (command == "loop" && std::clock() != -1) {
    }
    while (command == "block") {
      pause();
    }
  }
};

// A sanitizer would report a segmentation fault in the log, which the tests require to be JSON.
class UnrestorableGame : public tickwire::test::TestGame {
 public:
  using TestGame::TestGame;

  tickwire::Status load(tickwire::ByteSpan /*saved*/) override { std::abort(); }
};

}  // namespace

int main(int argc, char** argv) {
  // NOLINTNEXTLINE(concurrency-mt-unsafe): no other thread exists yet.
  tickwire::GameDefinition game = std::getenv("TEST_SERVER_DIVERGES") != nullptr
                                      ? tickwire::test::make_test_game<DivergingGame>()
                                      : tickwire::test::make_test_game<LoopingGame>();
  game.create_match = [create = game.create_match](const tickwire::MatchInfo& info) {
    return info.match_id == "crashes-in-restore"
               ? tickwire::MatchSetup{.game = std::make_unique<UnrestorableGame>(info)}
               : create(info);
  };
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (std::getenv("TEST_SERVER_STARTS_THREAD") != nullptr) {
    std::thread([] { std::this_thread::sleep_for(std::chrono::hours(1)); }).detach();
  }
  game.build = TEST_SERVER_BUILD;
  game.create_match =
      [create_setup = game.create_match](
          const tickwire::MatchInfo& info) -> tickwire::Result<tickwire::MatchSetup> {
    if (info.match_id == "missing-map") {
      return tickwire::Status(tickwire::StatusCode::kNotFound, "cannot open dust.map");
    }
    if (info.match_id == "long-error") {
      return tickwire::Status(tickwire::StatusCode::kNotFound, std::string(300'000, 'x'));
    }
    if (info.match_id == "long-exception") {
      throw std::runtime_error(std::string(300'000, 'x'));
    }
    if (info.match_id == "crashes-in-load") {
      std::abort();
    }
    if (info.match_id == "slow-load") {
      std::this_thread::sleep_for(std::chrono::seconds(7));  // Longer than any request's timeout.
    }
    return create_setup(info);
  };
  // NOLINTNEXTLINE(concurrency-mt-unsafe)
  if (std::getenv("TEST_SERVER_HAS_INVALID_SCHEMA") != nullptr) {
    const auto schema = std::make_shared<tickwire::Schema>();
    schema->add_float(schema->add_type("ball"), "x", -1);
    game.schema = schema;
  }
  return tickwire::run_command_line({game, tickwire::test::create_test_bot}, argc, argv);
}
