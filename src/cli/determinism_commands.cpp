#include <fmt/format.h>

#include <array>

#include "cli/commands.h"
#include "cli/journal_output.h"
#include "cli/parameter_option.h"
#include "journal/journal_writer.h"
#include "match/determinism.h"
#include "runtime/disk/journal_set.h"
#include "runtime/http/json_mapping.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

struct DeterminismArguments {
  MatchSpec spec{.match_id = "determinism", .seed = 1};
  Tick tick_count = 10000;
  Tick reload_interval = 50;
  std::vector<std::filesystem::path> journal_directories;
  std::filesystem::path record_directory;
  bool prints_json = false;
};

// Journals one replica as a node would.
class Recorder {
 public:
  explicit Recorder(const std::filesystem::path& directory) : files_(directory) {}

  Status start_log(const Match& match) {
    TICKWIRE_RETURN_IF_ERROR(create_directory_tree(files_.get_path("")));
    const auto files = files_.list_files();
    TICKWIRE_RETURN_IF_ERROR(files);
    if (!files->empty()) {
      return make_error(StatusCode::kInvalidArgument, "--record: {} is not empty",
                        files_.get_path(""));
    }
    const Result<Bytes> checkpoint = match.save_checkpoint();
    TICKWIRE_RETURN_IF_ERROR(checkpoint);
    SeededEntropy entropy(match.get_spec().seed);
    auto writer = JournalWriter::open(files_, {}, entropy);
    TICKWIRE_RETURN_IF_ERROR(writer);
    writer_ = *std::move(writer);
    append_record(ReplicaStartRecord{.checkpoint = *checkpoint});
    return {};
  }

  Status append_frame(const Frame& frame) {
    constexpr std::size_t kCommitBytes = 1 << 20;
    Bytes bytes;
    encode_frame(frame, bytes);
    append_record(FrameRecord{bytes});
    return writer_->get_buffered_bytes() < kCommitBytes ? Status() : writer_->commit();
  }

  Status finish_log(const Match& match) {
    append_record(SavedTickRecord{match.get_tick()});
    append_record(ReplicaCloseRecord{match.is_over() ? CloseKind::kEnded : CloseKind::kDiscarded});
    return writer_->commit();
  }

 private:
  void append_record(decltype(JournalRecord::body) body) {
    Bytes bytes;
    encode_record({1, std::move(body)}, bytes);
    writer_->append(bytes);
  }

  DiskFileSystem files_;
  std::unique_ptr<JournalWriter> writer_;
};

bool is_finished(const DeterminismVerifier& verifier) {
  return verifier.get_divergence() || verifier.get_match().is_over();
}

Result<DeterminismVerifier> verify_random_match(const GameDefinition& game,
                                                const DeterminismArguments& arguments) {
  const MatchSpec& spec = arguments.spec;
  auto verifier = DeterminismVerifier::create(
      game, [&] { return Match::create(game, spec); }, arguments.reload_interval);
  TICKWIRE_RETURN_IF_ERROR(verifier);
  const Match& match = verifier->get_match();
  std::optional<Recorder> recorder;
  if (!arguments.record_directory.empty()) {
    TICKWIRE_RETURN_IF_ERROR(recorder.emplace(arguments.record_directory).start_log(match));
  }
  RandomFrameSource source(spec.seed);
  for (Frame frame; !is_finished(*verifier) && match.get_tick() < arguments.tick_count;) {
    source.fill_frame(match, frame);
    frame.has_end_request = frame.tick == arguments.tick_count;
    TICKWIRE_RETURN_IF_ERROR(verifier->run_tick(frame, /*is_recorded=*/false));
    TICKWIRE_RETURN_IF_ERROR(recorder ? recorder->append_frame(frame) : Status());
  }
  TICKWIRE_RETURN_IF_ERROR(recorder ? recorder->finish_log(match) : Status());
  return verifier;
}

// Follows the journal from its first tick to its end or its first gap.
Result<DeterminismVerifier> verify_recorded_match(const GameDefinition& game,
                                                  const DeterminismArguments& arguments) {
  const auto journals =
      JournalSet::open(arguments.journal_directories, {.match_id = arguments.spec.match_id});
  TICKWIRE_RETURN_IF_ERROR(journals);
  TICKWIRE_RETURN_IF_ERROR(report_corruptions((*journals)->get_corruptions()));
  const Result<MatchJournal> journal = (*journals)->assemble_match();
  TICKWIRE_RETURN_IF_ERROR(journal);
  // Missing ticks are only reported, since the remaining ones can still show a divergence.
  std::ignore = report_missing_ticks((*journals)->list_missing_ticks(*journal));
  Bytes bytes;
  TICKWIRE_RETURN_IF_ERROR(
      journal->get_pieces().front().log->read_bytes(journal->get_first_tick(), bytes));
  auto verifier = DeterminismVerifier::create(
      game, [&] { return Match::load(game, bytes); }, arguments.reload_interval);
  TICKWIRE_RETURN_IF_ERROR(verifier);
  const Match& match = verifier->get_match();
  Frame frame;
  for (const auto& [log, last_tick] : journal->get_pieces()) {
    while (!is_finished(*verifier) && log->initial_checkpoint.tick <= match.get_tick() &&
           match.get_tick() < last_tick) {
      TICKWIRE_RETURN_IF_ERROR(log->read_frame(match.get_tick() + 1, frame, bytes));
      TICKWIRE_RETURN_IF_ERROR(verifier->run_tick(frame, /*is_recorded=*/true));
    }
  }
  return verifier;
}

void print_outcome(const DeterminismVerifier& verifier, bool prints_json) {
  // By Divergence::Cause: the name, and what it means.
  constexpr std::array<std::array<std::string_view, 2>, 3> kCauses{{
      {"second_instance",
       "Two instances with the same inputs differ. Look for global or uninitialized state,\n"
       "clocks, addresses, the order of unordered containers, and TickContext::is_primary."},
      {"save_and_load",
       "An instance differs after Game::save and Game::load. Look for a member that is not saved."},
      {"recording",
       "This process disagrees with the one that wrote the journal. Look for changed game code,\n"
       "other compiler flags (such as -ffast-math) or another math library."},
  }};
  const std::optional<Divergence>& divergence = verifier.get_divergence();
  const Match& match = verifier.get_match();
  const std::string state_hash = fmt::format("{:016x}", match.get_state_hash());
  Json output{
      {"is_deterministic", !divergence}, {"tick", match.get_tick()}, {"state_hash", state_hash}};
  std::string text = fmt::format("deterministic up to tick {}, with the state hash {}",
                                 match.get_tick(), state_hash);
  if (divergence) {
    const auto& [cause, advice] = kCauses[static_cast<std::size_t>(divergence->cause)];
    output.update({{"cause", cause},
                   {"object", divergence->object},
                   {"field", divergence->field},
                   {"description", divergence->description}});
    text = fmt::format("not deterministic at tick {}{}{}: {}\n{}", divergence->tick,
                       divergence->object.empty() ? "" : ", object " + divergence->object,
                       divergence->field.empty() ? "" : ", field " + divergence->field,
                       divergence->description, advice);
  }
  fmt::print("{}\n", prints_json ? format_json(output) : text);
}

int verify_determinism(const GameDefinition& game, const DeterminismArguments& arguments) {
  const Result<DeterminismVerifier> verifier = arguments.journal_directories.empty()
                                                   ? verify_random_match(game, arguments)
                                                   : verify_recorded_match(game, arguments);
  if (!verifier.is_ok()) {
    return report_status(verifier.get_status());
  }
  print_outcome(*verifier, arguments.prints_json);
  return verifier->get_divergence() ? kExitFailure : kExitSuccess;
}

}  // namespace

void add_determinism_commands(CommandLine& command_line) {
  const auto arguments = std::make_shared<DeterminismArguments>();
  const GameDefinition& game = command_line.get_application().game;
  CLI::App& command = command_line.add_command(
      command_line.get_root(), "verify-determinism",
      "Run the game three times in lockstep, and name the first tick, object and field that differ",
      [&game, arguments] { return verify_determinism(game, *arguments); });
  const CLI::Range tick_range(1, 100'000'000);
  CLI::Option* const journal =
      command
          .add_option("--journal", arguments->journal_directories,
                      "Take the inputs from the journals in or under these directories")
          ->default_str("");
  command.add_option("--match", arguments->spec.match_id,
                     "The match id, for --journal or --record");
  command
      .add_option("--reload-interval", arguments->reload_interval,
                  "Ticks between a save and load of the third instance")
      ->check(tick_range);
  const std::array random_match_options{
      command.add_option("--ticks", arguments->tick_count, "Ticks to run")->check(tick_range),
      command.add_option("--seed", arguments->spec.seed, "Seeds the match and the random inputs"),
      command.add_option("--players", arguments->spec.player_capacity,
                         "Player seats; at most what the game's capacities allow"),
      command.add_option("--tick-rate", arguments->spec.tick_rate, "Ticks per second"),
      add_parameter_option(command, game, arguments->spec),
      command.add_option("--record", arguments->record_directory,
                         "Write a journal to this empty directory")};
  for (CLI::Option* option : random_match_options) {
    option->excludes(journal);
  }
  command.add_flag("--json", arguments->prints_json, "Print one JSON object");
  command.footer(
      "Without --journal, the players' inputs are random, and may never reach rules such as\n"
      "scoring. For the inputs of your bots, pass the directory of `scenario sim --history`\n"
      "as --journal, with --match match-0. To compare two compilers or machines,\n"
      "run with --record DIRECTORY on one and with --journal DIRECTORY on the other.\n"
      "Exit status: 0 deterministic, 1 not deterministic or the game failed, 2 bad input.");
}

}  // namespace tickwire
