// Compares what clients sent and received with a fresh replay of the journals.
#pragma once

#include <array>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "common/histogram.h"
#include "journal/file_system.h"
#include "scenario/check/history.h"
#include "tickwire/game.h"

namespace tickwire {

class MemoryFileSystem;

enum class ViolationKind : std::uint8_t {
  kInputLost,
  kInputDuplicated,
  kInputReordered,
  kEventLost,
  kEventDuplicated,
  kEventReordered,
  kEventUndone,  // Delivered, but absent from the journals, different there, or not on two disks.
  kSnapshotRegressed,
  kSnapshotMismatch,
  kHistoryForked,
};
inline constexpr std::size_t kViolationKindCount =
    static_cast<std::size_t>(ViolationKind::kHistoryForked) + 1;

// Returns the report key of `kind`, such as "input_lost".
[[nodiscard]] std::string_view to_string(ViolationKind kind);

struct CheckCounts {
  std::uint64_t inputs = 0;
  std::uint64_t events = 0;
  std::uint64_t snapshots = 0;
  TICKWIRE_FIELDS(inputs, events, snapshots)
};

struct CheckResult {
  std::array<std::uint64_t, kViolationKindCount> violation_counts{};  // By ViolationKind.
  // Describes the first few violations of each kind, and every unreadable or corrupt journal. The
  // check has passed if and only if this is empty.
  std::vector<std::string> failures;
  CheckCounts checked;
  // Records of ticks that no surviving journal holds, and views that were not hashed.
  CheckCounts unchecked;
  std::uint64_t received_object_count = 0;  // Over all checked views.
  std::uint64_t relevant_object_count = 0;
  Histogram moving_object_count;   // Per replayed tick.
  Histogram visible_object_count;  // Per checked view.

  [[nodiscard]] std::uint64_t get_count(ViolationKind kind) const {
    return violation_counts[static_cast<std::size_t>(kind)];
  }
  // Returns 1 if no checked view has a relevant object.
  [[nodiscard]] double get_view_completeness() const;
  void add_violation(ViolationKind kind, std::string_view description);
  void merge(const CheckResult& other);
  TICKWIRE_FIELDS(violation_counts, failures, checked, unchecked, received_object_count,
                  relevant_object_count, moving_object_count, visible_object_count)
};

struct MatchCheckResult {
  CheckResult result;
  // By client and input of the history: the tick that applied it, or 0 if none is known.
  std::vector<std::vector<Tick>> input_ticks;
  Tick last_acknowledged_tick = 0;  // The last of those ticks with an acknowledged input.
};

// The journal directory of one node.
struct JournalSource {
  const FileSystem* files = nullptr;
  std::string machine;  // Copies count once per machine.
  // A disk that was wiped or replaced by an older copy, as it was at that time. It counts as a copy
  // of an event, but an event that only lost disks hold is undone unless `allows_data_loss`.
  bool is_lost = false;
  // In the simulator, the same object as `files`. If all sources have one, each event and input
  // must have been synced on two machines before its first delivery or its acknowledgement.
  const MemoryFileSystem* simulated_disk = nullptr;
};

struct CheckerOptions {
  // The number of destroyed disks that are not among the sources. Each excuses one missing copy of
  // a delivered event, but never the last.
  std::size_t missing_disk_count = 0;
  // Set if the faults destroyed more than one disk: the replay may then read lost disks.
  bool allows_data_loss = false;
  bool allows_divergence = false;  // For a game that is misdeclared on purpose.
  std::size_t thread_count = 1;
};

// Holds an index of the journals in memory, and reads frames on demand.
class Checker {
 public:
  // Scans the journals. `game` and the file systems must outlive the checker, and not change.
  Checker(const GameDefinition& game, std::vector<JournalSource> sources, CheckerOptions options);
  ~Checker();

  // Thread-safe.
  [[nodiscard]] MatchCheckResult check_match(const MatchHistory& history) const;
  // Checks on `thread_count` threads. The results are in the order of `histories`.
  [[nodiscard]] std::vector<MatchCheckResult> check_matches(
      std::span<const MatchHistory> histories) const;
  // Merges `results`, and adds the journals' corruption to the failures.
  [[nodiscard]] CheckResult summarize(std::span<const MatchCheckResult> results) const;

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace tickwire
