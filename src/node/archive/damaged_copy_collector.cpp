#include "node/archive/damaged_copy_collector.h"

#include "journal/archive_store.h"

namespace tickwire {
namespace {

constexpr Duration kMinPollInterval = 5s;
constexpr Duration kPollIntervalPerFile = 200ms;

}  // namespace

void DamagedCopyCollector::watch_file(const std::string& file_name, CopyOrigin origin) {
  if (file_names_.insert(file_name).second) {
    read_header(file_name, origin);
  }
}

void DamagedCopyCollector::read_header(const std::string& file_name, CopyOrigin origin) {
  context_.archive.submit(
      [file_name](ArchiveStore& store) {
        return ArchiveReader::read_summary(store.get_files(), file_name);
      },
      [=, this](const Result<ArchiveSummary>& summary) {
        if (summary.is_ok()) {
          read_record(file_name, {*summary, origin});
        } else if (summary.get_status().get_code() == StatusCode::kDataLoss &&
                   !context_.options.is_standalone) {
          find_match_id(file_name, origin);
        } else {
          file_names_.erase(file_name);
        }
      });
}

void DamagedCopyCollector::find_match_id(const std::string& file_name, CopyOrigin origin) {
  context_.archive.submit(
      [](ArchiveStore& store) { return list_archives(store.get_files(), kCorruptSuffix); },
      [=, this](const Result<std::vector<std::string>>& match_ids) {
        if (match_ids.is_ok()) {
          for (const std::string& match_id : *match_ids) {
            if (make_archive_name(match_id) + kCorruptSuffix == file_name) {
              orphan_file_if_acknowledged(match_id, origin);
              return;
            }
          }
        }
        file_names_.erase(file_name);
      });
}

// With its name unchanged, the file would reserve `match_id` in every run after the record's
// expiry.
void DamagedCopyCollector::orphan_file_if_acknowledged(const std::string& match_id,
                                                       CopyOrigin origin) {
  const std::string file_name = make_archive_name(match_id) + kCorruptSuffix;
  context_.store.submit(
      {.key = get_match_key(match_id), .priority = StorePriority::kBackground},
      [=, this](const StoreResponse& response, TimePoint) {
        const Result<StoredConfig> record = parse_stored_config(match_id, response);
        if (record.get_status().get_code() == StatusCode::kNotFound) {
          file_names_.erase(file_name);
        } else if (record.is_ok() && record->config.is_result_acknowledged) {
          context_.archive.submit(
              [match_id](ArchiveStore& store) { return store.orphan_corrupt_file(match_id); },
              [=, this](const Status& /*status*/) { schedule_poll(file_name, origin); });
        } else {
          schedule_poll(file_name, origin);
        }
      });
}

void DamagedCopyCollector::schedule_poll(const std::string& file_name, CopyOrigin origin) {
  context_.scheduler.run_after(
      std::max(kMinPollInterval, kPollIntervalPerFile * std::ssize(file_names_)),
      [=, this] { read_header(file_name, origin); });
}

void DamagedCopyCollector::read_record(const std::string& file_name, const HeldCopy& copy) {
  const auto handle_outcome = [=, this](const ListingOutcome& outcome) {
    if (outcome.kind == ListingOutcome::Kind::kObsolete) {
      remove_file(file_name, copy.summary, outcome.reason);
    }
    file_names_.erase(file_name);
  };
  context_.store.submit(
      {.key = get_match_key(copy.summary.match_id), .priority = StorePriority::kBackground},
      [=, this](const StoreResponse& response, TimePoint) {
        const Result<StoredConfig> record = parse_stored_config(copy.summary.match_id, response);
        if (record.get_status().get_code() == StatusCode::kNotFound) {
          file_names_.erase(file_name);
        } else if (record.is_ok() && record->config.is_result_acknowledged) {
          // An acknowledged record is only compared with the copy, and never lists it.
          list_copy(context_, copy, *record, /*may_restore_unfinished=*/false, handle_outcome);
        } else {
          schedule_poll(file_name, copy.origin);
        }
      });
}

void DamagedCopyCollector::remove_file(const std::string& file_name, const ArchiveSummary& summary,
                                       std::string_view proof) {
  context_.archive.submit(
      [=](ArchiveStore& store) { return store.remove_damaged_copy(file_name, summary); },
      [=, this](bool is_removed) {
        if (is_removed) {
          context_.io.report_event({NodeEventKind::kResultDeleted, context_.get_now(),
                                    summary.match_id, summary.position.term, summary.position.tick,
                                    std::string(proof)});
        }
      });
}

}  // namespace tickwire
