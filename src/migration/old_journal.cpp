#include "migration/old_journal.h"

#include <algorithm>
#include <set>

#include "common/error.h"
#include "journal/intact_page_export.h"
#include "match/envelope.h"

namespace tickwire {
namespace {

constexpr std::uint8_t kEnvelopeVersion = 1;
constexpr std::string_view kArchivePrefix = "archive-";

struct ArchiveOrigins {
  std::uint64_t store_id = 0;  // Of every file that is not in `other_store_ids`. 0: not recorded.
  std::map<std::string, std::uint64_t> other_store_ids;  // By match id.
  TICKWIRE_FIELDS(store_id, other_store_ids)
};

struct LoggedAcknowledgement {
  std::string match_id;
  std::string record;
  std::uint64_t revision = 0;
  TICKWIRE_FIELDS(match_id, record, revision)
};

struct LogEntry {
  ReplicaId replica_id = 0;
  AcknowledgedRange range;
  TICKWIRE_FIELDS(replica_id, range)
};

// An unreadable file counts as empty, as it did for the old releases.
Bytes read_whole_file(const FileSystem& files, const std::string& name) {
  Bytes bytes;
  return files.read_file(name, 0, std::numeric_limits<std::uint32_t>::max(), bytes).is_ok()
             ? bytes
             : Bytes();
}

template <class Value>
std::optional<Value> decode_envelope(ByteSpan envelope) {
  const Result<ByteSpan> content = unwrap_content("", kEnvelopeVersion, envelope);
  Value value;
  return content.is_ok() && deserialize(*content, value) ? std::optional(std::move(value))
                                                         : std::nullopt;
}

// The file may end with a partial entry.
template <class Entry>
std::vector<Entry> read_entries(const FileSystem& files, const std::string& name) {
  const Bytes bytes = read_whole_file(files, name);
  std::vector<Entry> entries;
  for (ByteReader reader(bytes); auto entry = decode_envelope<Entry>(reader.read_sized_bytes());) {
    entries.push_back(std::move(*entry));
  }
  return entries;
}

void add_log(OldJournal& journal, ReplicaLog log) {
  OldCopy copy{summarize_log(log), log.files, ""};
  copy.log = std::make_shared<ReplicaLog>(std::move(log));
  journal.copies.push_back(std::move(copy));
}

// Adds the logs that the old release would have recovered at its next start.
Status add_open_logs(const FileSystem& files, OldJournal& journal) {
  const Result<std::vector<SegmentFile>> segments = list_segments(files);
  TICKWIRE_RETURN_IF_ERROR(segments);
  ScanOptions options;
  for (auto segment = segments->rbegin(); segment != segments->rend(); ++segment) {
    if (const auto header = read_segment_header(files, segment->index); header.is_ok()) {
      options.segments.first = header->oldest_open_index;
      break;
    }
  }
  JournalIndex index = scan_journal(files, options);
  std::ranges::move(index.corruptions, std::back_inserter(journal.warnings));
  const std::vector<LogEntry> recovered_logs =
      decode_envelope<std::vector<LogEntry>>(read_whole_file(files, "recovered.twr"))
          .value_or(std::vector<LogEntry>());
  for (ReplicaLog& log : index.logs) {
    const auto is_recovered = [&](const LogEntry& entry) {
      return entry.replica_id == log.replica_id && entry.range.position == log.get_position();
    };
    if (!log.close && std::ranges::none_of(recovered_logs, is_recovered)) {
      add_log(journal, std::move(log));
    }
  }
  return {};
}

// Returns false if the file is damaged.
bool add_archive(const FileSystem& files, const std::string& name, OldJournal& journal) {
  const Result<ArchiveReader> archive = ArchiveReader::open_damaged_file(files, name);
  if (archive.is_ok()) {
    journal.copies.push_back({archive->get_summary(), &files, name});
    std::string().swap(journal.copies.back().summary.result);
  }
  const Status status = archive.is_ok() ? archive->verify_events() : archive.get_status();
  if (!status.is_ok()) {
    journal.warnings.push_back(status.get_message());
  }
  return status.is_ok();
}

void assign_store_ids(const FileSystem& files, std::vector<OldCopy>& copies) {
  for (const char* const name : kOriginsNames) {
    if (const auto origins = decode_envelope<ArchiveOrigins>(read_whole_file(files, name))) {
      for (OldCopy& copy : copies) {
        const auto other = origins->other_store_ids.find(copy.summary.match_id);
        copy.store_id = other == origins->other_store_ids.end() ? origins->store_id : other->second;
      }
      return;
    }
  }
}

}  // namespace

std::string OldCopy::describe_location() const {
  return log ? "the log in " +
                   files->get_path(make_segment_name(log->checkpoint_location.segment_index))
             : files->get_path(file_name);
}

Result<std::vector<MatchExport>> OldCopy::read_events() const {
  if (log) {
    Result<MatchExport> output = export_log(*log);
    TICKWIRE_RETURN_IF_ERROR(output);
    std::vector<MatchExport> outputs;
    outputs.push_back(*std::move(output));
    return outputs;
  }
  const Result<ArchiveReader> archive = ArchiveReader::open_damaged_file(*files, file_name);
  TICKWIRE_RETURN_IF_ERROR(archive);
  return export_intact_pages(*archive);
}

Result<OldJournal> read_old_journal(const FileSystem& files) {
  const Result<std::vector<FileInfo>> infos = files.list_files();
  TICKWIRE_RETURN_IF_ERROR(infos);
  OldJournal journal;
  std::set<std::string> damaged_match_ids;
  for (const auto& [name, size] : *infos) {
    const std::size_t id_end = name.rfind(".twa");
    if (name.starts_with(kArchivePrefix) && id_end != std::string::npos) {
      if (!add_archive(files, name, journal) && !name.ends_with(".orphaned")) {
        damaged_match_ids.insert(name.substr(0, id_end).substr(kArchivePrefix.size()));
      }
    } else if (name.ends_with(".twk")) {
      for (const auto& entry : read_entries<LoggedAcknowledgement>(files, name)) {
        if (Result<OldRecord> record = parse_old_record(entry.record); record.is_ok()) {
          journal.acknowledged_records.emplace_back(entry.match_id, *std::move(record));
        }
      }
    } else if (name.ends_with(".twc")) {
      for (const LogEntry& entry : read_entries<LogEntry>(files, name)) {
        journal.acknowledged_logs[entry.replica_id] = entry.range;
      }
    }
  }
  TICKWIRE_RETURN_IF_ERROR(add_open_logs(files, journal));
  // The log from which a damaged file was made may still exist.
  for (const std::string& match_id : damaged_match_ids) {
    if (JournalIndex index = scan_journal(files, {.match_id = match_id}); !index.logs.empty()) {
      add_log(journal, std::move(index.logs.back()));
    }
  }
  assign_store_ids(files, journal.copies);
  return journal;
}

}  // namespace tickwire
