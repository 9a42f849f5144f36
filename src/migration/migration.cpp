#include "migration/migration.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>

#include <deque>
#include <set>

#include "common/error.h"
#include "migration/import_plan.h"
#include "runtime/disk/journal_set.h"
#include "runtime/system/system.h"

namespace tickwire {
namespace {

constexpr std::size_t kPagesPerUpload = 8;

Status check_node_is_stopped(const std::filesystem::path& journal_directory) {
  const FileDescriptor directory(
      open(journal_directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (flock(directory.get(), LOCK_SH | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    return make_error(StatusCode::kFailedPrecondition, "a running node uses {}; stop it first",
                      journal_directory.string());
  }
  return {};
}

ResultCopy describe_run(const std::vector<MatchExport>& runs, const MatchExport& run) {
  const ArchiveSummary& summary = run.summary;
  const SequenceInterval events{run.events.get_first_sequence(), run.events.get_next_sequence()};
  // A damaged log can state a saved tick after its last frame.
  const Tick saved_tick = std::min(summary.saved_tick, summary.position.tick);
  // The count includes the events before the run, whose ticks are unknown.
  const EventSequence saved_event_count = run.events.count_saved_events(saved_tick);
  return {.replica_id = summary.replica_id,
          .position = summary.position,
          .saved_tick = saved_tick,
          .is_over = summary.is_over,
          .result = summary.result,
          .event_count = runs.back().events.get_next_sequence() - 1,
          .saved_event_count = saved_event_count < events.first ? 0 : saved_event_count,
          .history_term = summary.history_term,
          .events = events};
}

class Importer {
 public:
  Importer(const StoreExecutor& execute, bool has_cluster_stopped)
      : execute_(execute), has_cluster_stopped_(has_cluster_stopped) {}

  Status read_sources(const MigrationOptions& options) {
    if (!options.etcd_dump_file.empty()) {
      Result<EtcdDump> dump = read_etcd_dump(options.etcd_dump_file, options.etcd_key_prefix);
      TICKWIRE_RETURN_IF_ERROR(dump);
      dump_ = *std::move(dump);
      source_time_ = dump_.modification_time;
    }
    for (const std::filesystem::path& root : options.directories) {
      const auto directories = find_journal_directories({&root, 1});
      TICKWIRE_RETURN_IF_ERROR(directories);
      if (directories->empty()) {
        return make_error(StatusCode::kInvalidArgument, "there is no journal in or under {}",
                          root.string());
      }
      for (const std::filesystem::path& directory : *directories) {
        TICKWIRE_RETURN_IF_ERROR(read_directory(directory));
      }
    }
    for (const auto& [match_id, record] : dump_.records) {
      copies_.try_emplace(match_id);
    }
    for (const auto& [match_id, incarnation] : dump_.claims) {
      copies_.try_emplace(match_id);
    }
    return {};
  }

  Status import_matches() {
    std::vector<PlannedMatch> batch;
    for (auto& [match_id, copies] : copies_) {
      for (PlannedMatch& match : plan_import(dump_, match_id, std::move(copies),
                                             has_cluster_stopped_, summary_.warnings)) {
        match.report.creation_time = std::max(match.report.creation_time, source_time_);
        imported_incarnations_.insert(match.report.record.incarnation);
        batch.push_back(std::move(match));
        if (batch.size() == kMaxReportsPerRequest) {
          TICKWIRE_RETURN_IF_ERROR(import_batch(std::exchange(batch, {})));
        }
      }
    }
    return import_batch(batch);
  }

  // Accounts for each reserved id that the import has not completed, because the dump lacks it.
  Status check_reservations() {
    for (StoreListStaleMatches request;;) {
      const Result<StoredMatches> page = call_store(request);
      TICKWIRE_RETURN_IF_ERROR(page);
      for (const StoredMatch& row : page->matches) {
        if (row.revision == 0 && !imported_incarnations_.contains(row.record.incarnation)) {
          TICKWIRE_RETURN_IF_ERROR(check_reservation(row.match_id, row.record.incarnation));
        }
        request.after_match_id = row.match_id;
      }
      if (!page->has_more || page->matches.empty()) {
        return {};
      }
    }
  }

  MigrationSummary take_summary() { return std::move(summary_); }

 private:
  // The record of an acknowledged match expires. Only release 0.4.0 lists its incarnation then.
  Status check_reservation(const std::string& match_id, Incarnation incarnation) {
    const Result<MatchLookup> lookup = call_store(StoreGetMatch{match_id, incarnation});
    TICKWIRE_RETURN_IF_ERROR(lookup);
    if (!lookup->match || lookup->result.has_copy) {
      return {};  // A node of the new cluster has reported it.
    }
    ++summary_.match_count;
    if (dump_.expired_ranges.contains(incarnation) || incarnation == derive_incarnation(match_id) ||
        dump_.may_have_been_evicted(match_id, {})) {
      ++summary_.acknowledged_count;
      return call_store(StoreDeleteReservation{match_id, incarnation}).get_status();
    }
    summary_.incomplete_results.push_back(fmt::format(
        R"(match "{}" has a reserved id, but neither the dump nor a directory has it)", match_id));
    return {};
  }

  template <class Request>
  Result<typename Request::Response> call_store(Request request) {
    return get_typed_response<Request>(execute_(std::move(request)));
  }

  Status read_directory(const std::filesystem::path& directory) {
    TICKWIRE_RETURN_IF_ERROR(check_node_is_stopped(directory));
    Result<OldJournal> journal = read_old_journal(file_systems_.emplace_back(directory));
    TICKWIRE_RETURN_IF_ERROR(journal);
    std::ranges::move(journal->warnings, std::back_inserter(summary_.warnings));
    for (OldCopy& copy : journal->copies) {
      copies_[copy.summary.match_id].push_back(std::move(copy));
    }
    dump_.expired_ranges.merge(journal->acknowledged_logs);
    // An etcd that was restored from a backup lacks the later acknowledgements.
    for (const auto& [match_id, record] : journal->acknowledged_records) {
      const Incarnation incarnation = record.config.incarnation;
      dump_.expired_ranges[incarnation] = record.acknowledged_range.value_or(AcknowledgedRange());
      const auto stored = dump_.records.find(match_id);
      const auto claim = dump_.claims.find(match_id);
      if (stored != dump_.records.end()
              ? stored->second.config.incarnation == incarnation
              : claim != dump_.claims.end() && claim->second == incarnation) {
        dump_.records[match_id] = record;
      }
    }
    return {};
  }

  Status import_batch(const std::vector<PlannedMatch>& batch) {
    StoreReportMatches request;
    std::ranges::transform(batch, std::back_inserter(request.reports), &PlannedMatch::report);
    const Result<std::vector<MatchReceipt>> receipts = call_store(std::move(request));
    TICKWIRE_RETURN_IF_ERROR(receipts);
    summary_.match_count += batch.size();
    for (std::size_t index = 0; index < batch.size(); ++index) {
      const MatchReceipt& receipt = (*receipts)[index];
      if (receipt.is_pruned && !batch[index].report.is_unused) {
        summary_.incomplete_results.push_back(fmt::format(
            R"(match "{}" is not stored: the dump is older than the store's prune watermark; )"
            "import a new dump, unless the backend has acknowledged an earlier import",
            batch[index].report.match_id));
      } else if (receipt.is_pruned || (receipt.is_acknowledged && receipt.is_complete)) {
        ++summary_.acknowledged_count;
      } else if (has_cluster_stopped_) {
        TICKWIRE_RETURN_IF_ERROR(import_result(batch[index], receipt.is_complete));
      }
    }
    return {};
  }

  Status import_result(const PlannedMatch& match, bool is_complete) {
    for (auto copy = match.copies.begin(); copy != match.copies.end() && !is_complete; ++copy) {
      const Result<std::vector<MatchExport>> runs = copy->read_events();
      if (!runs.is_ok()) {
        summary_.warnings.push_back(runs.get_status().get_message());
        continue;
      }
      for (const MatchExport& run : *runs) {
        const Result<MatchReceipt> receipt =
            upload_copy(match.report, describe_run(*runs, run), run.events);
        TICKWIRE_RETURN_IF_ERROR(receipt);
        is_complete = receipt->is_complete;
      }
    }
    if (!is_complete && !match.contained_replica_ids.empty()) {
      MatchReport report = match.report;
      for (const ReplicaId replica_id : match.contained_replica_ids) {
        report.copies.push_back({replica_id});
      }
      TICKWIRE_RETURN_IF_ERROR(call_store(StoreReportMatches{{report}}));
    }
    const Result<MatchLookup> lookup =
        call_store(StoreGetMatch{match.report.match_id, match.report.record.incarnation});
    TICKWIRE_RETURN_IF_ERROR(lookup);
    count_result(match, *lookup);
    return {};
  }

  Result<MatchReceipt> upload_copy(MatchReport report, const ResultCopy& copy,
                                   const EventLog& events) {
    report.copies = {copy};
    for (EventSequence next = copy.events.first;;) {
      StoreUploadCopy request{report, next, {}};
      while (next < copy.events.end && request.pages.size() < kPagesPerUpload) {
        const EventSequence end = events.find_batch_end(next, copy.events.end, kArchivePageBytes);
        request.pages.push_back({end - next, {}});
        ByteWriter writer(request.pages.back().events);
        events.save(writer, std::exchange(next, end), end);
      }
      Result<MatchReceipt> receipt = call_store(std::move(request));
      TICKWIRE_RETURN_IF_ERROR(receipt);
      const std::optional<EventSequence> next_event = receipt->next_events.front();
      if (!next_event) {
        return receipt;
      }
      next = *next_event;
    }
  }

  void count_result(const PlannedMatch& match, const MatchLookup& lookup) {
    const StoredResult& result = lookup.result;
    if (!lookup.match) {
      summary_.incomplete_results.push_back(
          fmt::format(R"(match "{}" has lost its row during the import)", match.report.match_id));
      return;
    }
    if (lookup.match->is_acknowledged) {
      ++summary_.acknowledged_count;
      return;
    }
    const MatchConfig& record = lookup.match->record;
    if (match.owned_id && !lookup.match->owns_id) {
      summary_.warnings.push_back(fmt::format(
          R"(match "{}": another match has this id in the store; read it as incarnation {:016x})",
          match.report.match_id, record.incarnation));
    }
    if (result.has_copy && result.missing_events.empty() && result.missing_nodes.empty() &&
        (result.is_over || record.phase != MatchPhase::kEnded)) {
      ++summary_.result_count;
      return;
    }
    summary_.incomplete_results.push_back(
        fmt::format(R"(match "{}" lacks {})", match.report.match_id,
                    result.missing_nodes.empty()
                        ? "events that no imported directory has"
                        : fmt::format("the data of {}", fmt::join(result.missing_nodes, ", "))));
  }

  const StoreExecutor& execute_;
  bool has_cluster_stopped_;
  EtcdDump dump_;
  // Dates the reports. An import of these sources is acknowledged, and so pruned, only after this
  // time, however old its matches are.
  WallTime source_time_ = read_wall_clock();
  std::deque<DiskFileSystem> file_systems_;
  std::map<std::string, std::vector<OldCopy>> copies_;  // Has every match id.
  std::set<Incarnation> imported_incarnations_;
  MigrationSummary summary_;
};

}  // namespace

Result<MigrationSummary> migrate_cluster(const MigrationOptions& options,
                                         const StoreExecutor& execute) {
  Importer importer(execute, !options.directories.empty());
  TICKWIRE_RETURN_IF_ERROR(importer.read_sources(options));
  TICKWIRE_RETURN_IF_ERROR(importer.import_matches());
  if (!options.directories.empty() && !options.etcd_dump_file.empty()) {
    TICKWIRE_RETURN_IF_ERROR(importer.check_reservations());
  }
  return importer.take_summary();
}

}  // namespace tickwire
