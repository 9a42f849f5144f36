// The command line for the small test game. It is built twice, as two builds of that game.
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <ctime>
#include <thread>

#include "runtime/system/system.h"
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

std::string asset_loads;  // The id of each process that has loaded the shared assets.

// Writes to a protected page, as a managed runtime does for a null reference.
void recover_from_fault() {
  constexpr std::size_t kPageBytes = 4096;
  static void* const page =
      mmap(nullptr, kPageBytes, PROT_NONE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  std::signal(SIGSEGV,
              [](int /*signal_number*/) { mprotect(page, kPageBytes, PROT_READ | PROT_WRITE); });
  *static_cast<volatile char*>(page) = 1;
}

// A sanitizer's allocator would end the process with a report instead of calling the handler.
void exhaust_memory() {
  constexpr std::size_t kBlockBytes = std::size_t{1} << 30;
  if (mmap(nullptr, kBlockBytes, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) ==
      MAP_FAILED) {
    std::get_new_handler()();
  }
}

// Never returns from the commands "loop" and "block", of a player or of the backend. After the
// backend's command "exhaust-threads", the process
// can start no thread. A player's commands "kill", "abort", "exit" and "allocate" end the process.
class LoopingGame : public tickwire::test::TestGame {
 public:
  using TestGame::TestGame;

  void handle_player_command(tickwire::TickContext& context, tickwire::PlayerIndex player,
                             tickwire::ByteSpan command) override {
    loop_on_command(tickwire::to_string_view(command));
    if (const std::string_view text = tickwire::to_string_view(command); text == "kill") {
      std::raise(SIGKILL);
    } else if (text == "abort") {
      std::abort();
    } else if (text == "exit") {
      _exit(7);
    } else if (text == "allocate") {
      exhaust_memory();
    }
    TestGame::handle_player_command(context, player, command);
  }

  void handle_backend_command(tickwire::TickContext& context, std::string_view command) override {
    loop_on_command(command);
    if (command == "exhaust-threads") {
      static const tickwire::test::ThreadStartFailure failure;
    } else if (command == "recover-from-fault") {
      recover_from_fault();
    } else if (command == "compute") {
      tickwire::consume_cpu_time(std::chrono::milliseconds(300));
    } else if (command == "get-asset-loads") {
      context.set_command_reply(asset_loads);
    }
    TestGame::handle_backend_command(context, command);
  }

 private:
  static void loop_on_command(std::string_view command) {
    while (command == "loop" && std::clock() != -1) {
    }
    while (command == "block") {
      pause();
    }
  }
};

// Never returns from a step once a player has been seated for a second.
class LoopingStepGame : public tickwire::test::TestGame {
 public:
  using TestGame::TestGame;

  void step(tickwire::TickContext& context) override {
    const tickwire::World& world = context.get_world();
    const tickwire::ObjectId avatar = world.get_viewer(0).avatar;
    while (world.contains(avatar) &&
           world.get(avatar, tickwire::test::get_test_schema().input_count) >= 60 &&
           std::clock() != -1) {
    }
    TestGame::step(context);
  }
};

// A backend command that is an absolute path requests that level. Each reply says whether the game
// has it.
class LevelGame : public tickwire::test::TestGame {
 public:
  using TestGame::TestGame;

  // The level's name is a file, and its load lasts until that exists.
  static tickwire::Result<std::unique_ptr<tickwire::Level>> load_level(const std::string& name) {
    while (access(name.c_str(), F_OK) != 0) {
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
    }
    return std::make_unique<tickwire::Level>();
  }

  void handle_backend_command(tickwire::TickContext& context, std::string_view command) override {
    if (command.starts_with('/')) {
      context.request_level(command);
    }
    context.set_command_reply(level_ ? "changed" : "first");
  }
  void set_level(std::unique_ptr<tickwire::Level> level) override { level_ = std::move(level); }

 private:
  std::unique_ptr<tickwire::Level> level_;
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
  game.load_shared_assets = []() -> tickwire::Status {
    asset_loads += std::to_string(getpid()) + ";";
    // NOLINTNEXTLINE(concurrency-mt-unsafe)
    return std::getenv("TEST_SERVER_LACKS_ASSETS") == nullptr
               ? tickwire::Status()
               : tickwire::Status(tickwire::StatusCode::kNotFound, "cannot open assets.pak");
  };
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
    if (info.match_id == "loops-in-step") {
      return tickwire::MatchSetup{.game = std::make_unique<LoopingStepGame>(info)};
    }
    if (info.match_id == "changes-level") {
      return tickwire::MatchSetup{.game = std::make_unique<LevelGame>(info),
                                  .load_level = LevelGame::load_level};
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
