#include "scenario/simulation/self_checking_game.h"

#include <fmt/core.h>

#include "common/serialization.h"
#include "world/world_access.h"

namespace tickwire {
namespace {

constexpr std::size_t kMaxFailureCount = 5;
// A misdeclared game diverges on a standby once in about this many ticks.
constexpr double kTicksPerDivergence = 60;

struct ShadowState {
  Tick tick = 0;
  std::vector<InputSequence> next_sequences;  // By player; 0 for a free seat.
  std::uint64_t world_hash = 0;
  std::uint64_t random_state = 0;

  TICKWIRE_FIELDS(tick, next_sequences, world_hash, random_state)
};

}  // namespace

class SelfCheckingGame::Instance final : public Game {
 public:
  Instance(SelfCheckingGame& owner, const MatchInfo& info, std::unique_ptr<Game> game,
           std::uint64_t instance_id, bool is_replay)
      : owner_(owner),
        match_id_(info.match_id),
        game_(std::move(game)),
        variant_(owner.simulation_.game_variant),
        is_replay_(is_replay),
        instance_random_(instance_id),
        shadow_state_{.next_sequences = std::vector<InputSequence>(info.player_capacity)},
        noise_(static_cast<std::size_t>(owner.simulation_.private_state_kib) * 1024 /
               sizeof(std::uint64_t)) {}

  void start(TickContext& context) override {
    verify_condition(!std::exchange(has_run_, true),
                     "start was called on an instance that has run");
    context_ = &context;
    game_->start(context);
  }

  void handle_join(TickContext& context, const JoinInfo& join) override {
    enter_tick(context);
    if (!join.is_spectator) {
      verify_condition(std::exchange(shadow_state_.next_sequences[join.player], 1) == 0,
                       "a player joined an occupied seat");
    }
    game_->handle_join(context, join);
  }

  void handle_disconnect(TickContext& context, PlayerIndex player) override {
    game_->handle_disconnect(enter_tick(context), player);
  }

  void handle_reconnect(TickContext& context, PlayerIndex player) override {
    game_->handle_reconnect(enter_tick(context), player);
  }

  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason reason) override {
    enter_tick(context);
    if (player < shadow_state_.next_sequences.size()) {
      verify_condition(std::exchange(shadow_state_.next_sequences[player], 0) != 0,
                       "a player left a free seat");
    }
    game_->handle_leave(context, player, reason);
  }

  void apply_input(TickContext& context, InputContext& input) override {
    enter_tick(context);
    if (const InputSequence expected = shadow_state_.next_sequences[input.player]++;
        input.sequence != expected) {
      report_failure(fmt::format("input {} of player {} was applied where the state expects {}",
                                 input.sequence, input.player, expected));
    }
    game_->apply_input(context, input);
  }

  void handle_missing_input(TickContext& context, PlayerIndex player) override {
    game_->handle_missing_input(enter_tick(context), player);
  }

  void handle_player_command(TickContext& context, PlayerIndex player, ByteSpan command) override {
    if (player < shadow_state_.next_sequences.size()) {
      ++shadow_state_.next_sequences[player];
    }
    game_->handle_player_command(enter_tick(context), player, command);
  }

  void handle_backend_command(TickContext& context, std::string_view command) override {
    game_->handle_backend_command(enter_tick(context), command);
  }

  void handle_end_request(TickContext& context) override { game_->handle_end_request(context); }

  void set_level(std::unique_ptr<Level> level) override { game_->set_level(std::move(level)); }

  void handle_level_load(TickContext& context, std::string_view name,
                         const Status& status) override {
    game_->handle_level_load(enter_tick(context), name, status);
  }

  void step(TickContext& context) override {
    verify_condition(enter_tick(context).get_world().get_tick() == ++shadow_state_.tick,
                     "a tick was skipped or repeated");
    const bool deviates = variant_ == GameVariant::kNondeterministic ||
                          (variant_ == GameVariant::kMisdeclared && !context.is_primary() &&
                           !is_replay_ && instance_random_.draw_bool(1 / kTicksPerDivergence));
    Random& random = context.get_random();
    if (deviates) {
      random = Random(random.draw_bits() ^ instance_random_.draw_bits());
    }
    std::ranges::generate(
        noise_, [source = Random(random.get_state())]() mutable { return source.draw_bits(); });
    game_->step(context);
  }

  void save(Bytes& output) const override {
    ShadowState shadow_state = shadow_state_;
    if (context_ != nullptr) {
      shadow_state.world_hash = WorldAccess::compute_hash(context_->get_world());
      shadow_state.random_state = context_->get_random().get_state();
    }
    ByteWriter writer(output);
    writer.write_bytes(std::as_bytes(std::span(noise_)));
    write_values(writer, shadow_state);
    game_->save(output);
  }

  // Only a deterministic variant restores its noise, so that `save` repeats the bytes.
  Status restore(const World& world, ByteSpan saved) override {
    verify_condition(!std::exchange(has_run_, true),
                     "restore was called on an instance that has run");
    ByteReader reader(saved);
    const auto noise_bytes = std::as_writable_bytes(std::span(noise_));
    const ByteSpan saved_noise = reader.read_bytes(noise_bytes.size());
    if (variant_ != GameVariant::kNondeterministic) {
      std::ranges::copy(saved_noise, noise_bytes.begin());
    }
    ShadowState shadow_state;
    read_values(reader, shadow_state);
    const bool is_valid =
        reader.is_ok() && shadow_state.next_sequences.size() == shadow_state_.next_sequences.size();
    verify_condition(is_valid, "the saved bytes are malformed");
    if (is_valid) {
      shadow_state_ = std::move(shadow_state);
    }
    verify_condition(shadow_state_.world_hash == WorldAccess::compute_hash(world),
                     "the restored World does not belong to the saved bytes");
    return game_->restore(world, reader.get_remaining());
  }

 private:
  TickContext& enter_tick(TickContext& context) {
    if (std::exchange(context_, &context) == nullptr) {
      verify_condition(has_run_, "a tick ran before start or restore");
      verify_condition(context.get_random().get_state() == shadow_state_.random_state,
                       "the restored random generator does not belong to the saved bytes");
    }
    return context;
  }

  void verify_condition(bool condition, std::string_view failure) {
    if (!condition) {
      report_failure(failure);
    }
  }

  void report_failure(std::string_view failure) {
    const std::scoped_lock lock(owner_.mutex_);
    if (owner_.failures_.size() < kMaxFailureCount) {
      owner_.failures_.push_back(fmt::format(R"(match "{}": the game found after tick {}: {})",
                                             match_id_, shadow_state_.tick, failure));
    }
  }

  SelfCheckingGame& owner_;
  std::string match_id_;
  std::unique_ptr<Game> game_;
  GameVariant variant_;
  bool is_replay_;
  Random instance_random_;
  bool has_run_ = false;
  // A match has one context, which outlives its game. `save` reads the sealed tick through it.
  TickContext* context_ = nullptr;
  ShadowState shadow_state_;
  std::vector<std::uint64_t> noise_;
};

SelfCheckingGame::SelfCheckingGame(const GameDefinition& game, const SimulationSection& simulation)
    : simulation_(simulation),
      node_definition_(wrap_game(game, /*is_replay=*/false)),
      replay_definition_(wrap_game(game, /*is_replay=*/true)) {}

GameDefinition SelfCheckingGame::wrap_game(const GameDefinition& game, bool is_replay) {
  GameDefinition wrapped = game;
  if (simulation_.game_variant == GameVariant::kUnchanged) {
    return wrapped;
  }
  wrapped.create_match = [this, &game, is_replay](const MatchInfo& info) {
    Result<MatchSetup> setup = game.create_match(info);
    if (setup.is_ok() && setup->game != nullptr) {
      const std::scoped_lock lock(mutex_);
      setup->game = std::make_unique<Instance>(*this, info, std::move(setup->game),
                                               ++instance_count_, is_replay);
      setup->is_deterministic &= simulation_.game_variant != GameVariant::kNondeterministic;
    }
    return setup;
  };
  return wrapped;
}

}  // namespace tickwire
