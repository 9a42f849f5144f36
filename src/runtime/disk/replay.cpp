#include "tickwire/replay.h"

#include <algorithm>

#include "common/error.h"
#include "journal/journal_replay.h"
#include "runtime/disk/journal_set.h"
#include "world/view.h"

namespace tickwire {
namespace {

// Returns the first event of the newest tick that can be for the holder of the seat `player`. The
// events before a rejoin were for the same holder.
EventSequence find_first_holder_event(const JournalReplay& replay, PlayerIndex player) {
  const Frame* const frame = replay.get_frame();
  const auto is_rejoin = [&](const SeatChange& change) {
    return change.kind == SeatChange::Kind::kRejoin && change.player == player;
  };
  return frame != nullptr && std::ranges::any_of(frame->seat_changes, is_rejoin)
             ? 0
             : replay.get_match().get_seat_table().get_seat(player).first_event;
}

}  // namespace

struct Replay::State {
  State(const GameDefinition& game, std::unique_ptr<JournalSet> journal_set,
        MatchJournal match_journal)
      : journals(std::move(journal_set)), journal(std::move(match_journal)), replay(game, journal) {
    replay.enable_checkpoints();
  }

  std::unique_ptr<JournalSet> journals;
  MatchJournal journal;
  JournalReplay replay;
  ReplayInfo info;
};

Result<Replay> Replay::open(const GameDefinition& game,
                            const std::vector<std::filesystem::path>& directories,
                            const std::string& match_id) {
  TICKWIRE_RETURN_IF_ERROR(validate_identifier("match_id", match_id));
  auto journals = JournalSet::open(directories, {.match_id = match_id});
  TICKWIRE_RETURN_IF_ERROR(journals);
  Result<MatchJournal> journal = (*journals)->assemble_match();
  TICKWIRE_RETURN_IF_ERROR(journal);
  auto state = std::make_unique<State>(game, *std::move(journals), *std::move(journal));
  TICKWIRE_RETURN_IF_ERROR(state->replay.seek(state->journal.get_first_tick()));
  const MatchSpec& spec = state->replay.get_match().get_spec();
  state->info = {match_id,
                 {*MatchParameters::create(game.parameters, spec.parameters), spec.player_capacity,
                  spec.tick_rate, match_id},
                 state->journal.get_first_tick(),
                 state->journal.get_last_tick(),
                 state->journal.get_saved_tick(),
                 state->journals->get_corruptions(),
                 state->journals->list_missing_ticks(state->journal)};
  return Replay(std::move(state));
}

Replay::Replay(std::unique_ptr<State> state) : state_(std::move(state)) {}
Replay::Replay(Replay&& other) noexcept = default;
Replay& Replay::operator=(Replay&& other) noexcept = default;
Replay::~Replay() = default;

Status Replay::seek(Tick tick) { return state_->replay.seek(tick); }

Status Replay::advance() {
  if (is_at_end()) {
    return make_error(StatusCode::kFailedPrecondition, "tick {} is the last of the replay",
                      get_info().last_tick);
  }
  return state_->replay.advance();
}

bool Replay::is_at_end() const { return state_->replay.is_at_end(); }

const ReplayInfo& Replay::get_info() const { return state_->info; }

const World& Replay::get_world() const { return state_->replay.get_match().get_world(); }

std::uint64_t Replay::get_state_hash() const { return state_->replay.get_match().get_state_hash(); }

std::shared_ptr<const RelevanceRule> Replay::get_relevance_rule() const {
  return state_->replay.get_match().get_relevance_rule();
}

World Replay::project_view(PlayerIndex viewer) const {
  const World& world = get_world();
  check(viewer < world.get_layout().viewer_capacity, "viewer exceeds the match's capacity");
  World view(world.share_layout());
  tickwire::project_view(world, *get_relevance_rule(), viewer, view);
  return view;
}

std::vector<ReplayPlayer> Replay::list_players() const {
  const SeatTable& table = state_->replay.get_match().get_seat_table();
  std::vector<ReplayPlayer> players;
  PlayerIndex player = 0;
  for (const Seat& seat : table.get_seats()) {
    if (seat.state != SeatState::kFree) {
      players.push_back({player, seat.player_id, table.is_spectator(player),
                         seat.state == SeatState::kConnected, table.is_ai(player)});
    }
    ++player;
  }
  return players;
}

std::vector<ReplayInput> Replay::list_inputs() const {
  std::vector<ReplayInput> inputs;
  if (const Frame* const frame = state_->replay.get_frame()) {
    for (const FrameInput& entry : frame->inputs) {
      inputs.push_back({entry.player, entry.sequence, entry.input, entry.view_time, entry.command});
    }
  }
  return inputs;
}

std::vector<std::string> Replay::list_backend_commands() const {
  const Frame* const frame = state_->replay.get_frame();
  return frame == nullptr ? std::vector<std::string>() : frame->backend_commands;
}

std::vector<ReplayEvent> Replay::list_events(std::optional<PlayerIndex> viewer) const {
  const EventLog& log = state_->replay.get_match().get_event_log();
  const Tick tick = get_world().get_tick();
  check(!viewer || *viewer < get_world().get_layout().viewer_capacity,
        "viewer exceeds the match's capacity");
  const EventSequence first_event = viewer ? find_first_holder_event(state_->replay, *viewer) : 0;
  std::vector<ReplayEvent> events;
  for (EventSequence sequence = tick == 0 ? log.get_first_sequence()
                                          : log.count_events_through(tick - 1) + 1;
       sequence < log.get_next_sequence(); ++sequence) {
    if (!viewer || (sequence >= first_event && log.is_in_audience(sequence, *viewer))) {
      const EventView event = log.get_event(sequence);
      events.push_back({event.to_event(), event.audience});
    }
  }
  return events;
}

std::optional<ReplayFrameSize> Replay::get_frame_size() const {
  const Frame* const frame = state_->replay.get_frame();
  if (frame == nullptr) {
    return std::nullopt;
  }
  return ReplayFrameSize{frame->kind != FrameKind::kInput, state_->replay.get_stored_frame_bytes(),
                         frame->state_change.world_delta.size(),
                         frame->state_change.private_delta.size()};
}

std::optional<std::string> Replay::get_result() const {
  const Match& match = state_->replay.get_match();
  return match.is_over() ? std::optional(match.get_result()) : std::nullopt;
}

}  // namespace tickwire
