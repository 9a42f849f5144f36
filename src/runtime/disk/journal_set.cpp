#include "runtime/disk/journal_set.h"

#include <fmt/format.h>

#include <ranges>
#include <set>

#include "common/error.h"
#include "common/parallel.h"
#include "journal/match_export.h"

namespace tickwire {
namespace {

constexpr int kMaxSearchDepth = 4;
// Each thread holds one segment in memory.
constexpr std::size_t kScanThreadCount = 8;
constexpr int kMaxScanCount = 5;
// Per directory. A node deletes its oldest segments first.
constexpr std::ptrdiff_t kMaxRetainedSegmentCount = 16;

// Keeps the oldest segments of the logs open. Returns false if one has been deleted already.
bool retain_segments(DiskFileSystem& files, const JournalIndex& index) {
  std::set<SegmentIndex> segment_indices;
  for (const ReplicaLog& log : index.logs) {
    segment_indices.insert(log.checkpoint_location.segment_index);
    for (const auto& [sequence, location] : log.history) {
      segment_indices.insert(location.segment_index);
    }
    for (const FrameEntry& frame : log.frames) {
      segment_indices.insert(frame.location.segment_index);
    }
  }
  return std::ranges::all_of(
      segment_indices | std::views::take(kMaxRetainedSegmentCount), [&](SegmentIndex segment) {
        return files.retain_file(make_segment_name(segment)).get_code() != StatusCode::kNotFound;
      });
}

// A running node deletes a segment once it has written the logs that need it again. The next scan
// finds those.
JournalIndex scan_live_journal(DiskFileSystem& files, const ScanOptions& options) {
  for (int scan_count = 1;; ++scan_count) {
    JournalIndex index = scan_journal(files, options);
    if ((!index.has_deleted_segment &&
         (!options.indexes_frames || retain_segments(files, index))) ||
        scan_count == kMaxScanCount) {
      return index;
    }
    files.release_files();
  }
}

Status search_directory(const std::filesystem::path& directory, int depth,
                        std::set<std::filesystem::path>& found) {
  const DiskFileSystem files(directory);
  const auto segments = list_segments(files);
  const auto archives = list_archives(files);
  TICKWIRE_RETURN_IF_ERROR(segments);
  TICKWIRE_RETURN_IF_ERROR(archives);
  if (!segments->empty() || !archives->empty()) {
    found.insert(directory);
  }
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end;
       depth < kMaxSearchDepth && entry != end; entry.increment(error)) {
    // Only root can read the lost+found directory of a data volume.
    if (entry->is_directory(error) && entry->path().filename() != "lost+found") {
      TICKWIRE_RETURN_IF_ERROR(search_directory(entry->path(), depth + 1, found));
    }
  }
  return {};
}

}  // namespace

Result<std::vector<std::filesystem::path>> find_journal_directories(
    std::span<const std::filesystem::path> paths) {
  std::set<std::filesystem::path> found;
  for (const std::filesystem::path& path : paths) {
    if (std::error_code error; !std::filesystem::is_directory(path, error)) {
      return make_error(StatusCode::kInvalidArgument, "{} is not a directory", path.string());
    }
    TICKWIRE_RETURN_IF_ERROR(search_directory(path, 0, found));
  }
  return std::vector(found.begin(), found.end());
}

Result<std::unique_ptr<JournalSet>> JournalSet::open(std::span<const std::filesystem::path> paths,
                                                     const ScanOptions& options) {
  const auto directories = find_journal_directories(paths);
  TICKWIRE_RETURN_IF_ERROR(directories);
  if (directories->empty()) {
    return make_error(StatusCode::kInvalidArgument, "there is no journal in or under {}",
                      fmt::join(std::vector<std::string>(paths.begin(), paths.end()), ", "));
  }
  auto set = std::make_unique<JournalSet>();
  set->match_id_ = options.match_id;
  for (const std::filesystem::path& directory : *directories) {
    set->directories_.push_back(&set->file_systems_.emplace_back(directory));
  }
  set->indices_.resize(directories->size());
  run_in_parallel(directories->size(), kScanThreadCount, [&](std::size_t index) {
    set->indices_[index] = scan_live_journal(set->file_systems_[index], options);
  });
  for (const JournalIndex& index : set->indices_) {
    for (const ReplicaLog& log : index.logs) {
      set->logs_.push_back(&log);
    }
    set->corruptions_.insert(set->corruptions_.end(), index.corruptions.begin(),
                             index.corruptions.end());
    set->torn_bytes_ += index.torn_bytes;
  }
  return set;
}

Result<MatchJournal> JournalSet::assemble_match() const {
  const std::vector<ArchiveSummary> matches = list_incarnations(match_id_, logs_, directories_);
  const std::vector<const ReplicaLog*> logs =
      select_logs(logs_, matches.empty() ? 0 : matches.front().identity.incarnation);
  if (logs.empty()) {
    return make_error(StatusCode::kNotFound, R"(no journal has match "{}"{})", match_id_,
                      corruptions_.empty() ? "" : "; " + corruptions_.front());
  }
  return MatchJournal(*find_newest_log(logs), logs);
}

std::vector<TickRange> JournalSet::list_missing_ticks(const MatchJournal& journal) const {
  std::vector<TickRange> ranges;
  Tick covered_tick = 0;
  const auto add_gap = [&](Tick last_tick) {
    if (covered_tick < last_tick) {
      ranges.push_back({covered_tick + 1, last_tick});
    }
  };
  for (const JournalPiece& piece : journal.get_pieces()) {
    add_gap(piece.log->initial_checkpoint.tick);
    covered_tick = piece.last_tick;
  }
  // An archive file outlives the log of the match's last replicas.
  Tick known_tick = journal.get_saved_tick();
  std::vector<std::string> corruptions;  // A replay does not need these files.
  for (const ArchiveReader& archive : open_archives(match_id_, directories_, corruptions)) {
    const ArchiveSummary& summary = archive.get_summary();
    if (summary.identity == journal.get_newest_log().initial_checkpoint.spec.identity &&
        summary.position > journal.get_newest_log().get_position()) {
      known_tick = std::max(known_tick, summary.position.tick);
    }
  }
  add_gap(known_tick);
  return ranges;
}

}  // namespace tickwire
