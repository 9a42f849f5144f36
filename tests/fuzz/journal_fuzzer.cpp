// Writes mutated records with valid checksums, damages the files, and then scans, exports and
// recovers the directory. Also reads archive files whose blocks are mutated below their checksums.
#include "journal/archive_store.h"
#include "journal/match_export.h"
#include "journal/match_journal.h"
#include "match/envelope.h"
#include "support/fuzz_bytes.h"
#include "support/journaled_node.h"
#include "support/scripted_match.h"

namespace tickwire::test {
namespace {

constexpr std::size_t kMaxBytes = 1 << 15;

// Two replicas of one match; the second is seeded at tick 10. Two voters have entries.
std::vector<Bytes> make_records() {
  ScriptedMatch source(make_test_game());
  source.add_players(2);
  std::vector<Bytes> records;
  for (ReplicaId newest_id = 1; newest_id <= 2; ++newest_id) {
    records.push_back(serialize(JournalRecord{
        newest_id, ReplicaStartRecord{.checkpoint = *source.get_match().save_checkpoint()}}));
    for (int count = 0; count < 10; ++count) {
      Bytes frame;
      encode_frame(source.run_tick(), frame);
      for (ReplicaId id = 1; id <= newest_id; ++id) {
        records.push_back(serialize(JournalRecord{id, FrameRecord{frame}}));
      }
    }
    records.push_back(serialize(JournalRecord{newest_id, SavedTickRecord{newest_id * 9}}));
    records.push_back(
        serialize(JournalRecord{newest_id + 2, VoterEntryRecord{to_byte_span("entry")}}));
  }
  records.push_back(serialize(JournalRecord{1, ReplicaCloseRecord{}}));
  return records;
}

void replace_file(MemoryFileSystem& disk, const std::string& name, ByteSpan bytes) {
  std::ignore = disk.remove_file(name);
  check((*disk.create_file(name))->append(bytes).is_ok(), "the simulated disk has failed");
}

void write_journal(FuzzedDataProvider& input, JournaledNode& node) {
  static const std::vector<Bytes> records = make_records();
  for (Bytes record : records) {
    const int action = input.ConsumeIntegralInRange(0, 31);
    if (action == 1) {
      mutate_bytes(input, record, kMaxBytes);
    } else if (action == 2) {
      record = records[input.ConsumeIntegralInRange<std::size_t>(0, records.size() - 1)];
    }
    node.get_writer().append(record);
    if (action >= 24) {
      node.commit();
    }
  }
  node.commit();
  node.stop();
  const std::vector<FileInfo> files = *node.get_disk().list_files();
  for (const FileInfo& file : files) {
    Bytes bytes;
    std::ignore = node.get_disk().read_file(file.name, 0, file.size, bytes);
    mutate_bytes(input, bytes, kMaxBytes);
    replace_file(node.get_disk(), file.name, bytes);
  }
}

// Returns the size of the first block of `bytes`. The next one starts with the format version.
std::size_t find_block_size(ByteSpan bytes) {
  std::size_t size = 1;
  while (size < bytes.size() &&
         (bytes[size] != std::byte{kArchiveFormatVersion} ||
          !unwrap_content("", kArchiveFormatVersion, bytes.first(size)).is_ok())) {
    ++size;
  }
  return size;
}

void mutate_archive(FuzzedDataProvider& input, MemoryFileSystem& disk, const std::string& name) {
  Bytes bytes;
  if (!disk.read_file(name, 0, kMaxBytes, bytes).is_ok()) {
    return;
  }
  const auto mutate_block = [&](ByteSpan block) {
    const Result<ByteSpan> valid = unwrap_content("", kArchiveFormatVersion, block);
    Bytes content = valid.is_ok() ? Bytes(valid->begin(), valid->end()) : Bytes();
    mutate_bytes(input, content, kMaxBytes);
    return wrap_content(kArchiveFormatVersion, content);
  };
  ByteReader reader(bytes);
  const Bytes header = mutate_block(reader.read_bytes(reader.read_fixed<std::uint32_t>()));
  Bytes mutated;
  ByteWriter writer(mutated);
  writer.write_fixed(static_cast<std::uint32_t>(header.size()));
  writer.write_bytes(header);
  while (!reader.get_remaining().empty()) {
    writer.write_bytes(mutate_block(reader.read_bytes(find_block_size(reader.get_remaining()))));
  }
  replace_file(disk, name, mutated);
}

void read_journal(FuzzedDataProvider& input) {
  JournaledNode node("node", {.segment_bytes = 2000});
  write_journal(input, node);
  MemoryFileSystem& disk = node.get_disk();
  std::ignore = scan_journal(disk, {.indexes_frames = false});
  JournalIndex index = scan_journal(disk);
  std::vector<const ReplicaLog*> logs;
  logs.reserve(index.logs.size());
  for (const ReplicaLog& log : index.logs) {
    check(log.frames.size() == log.last_tick - log.initial_checkpoint.tick,
          "a log must have no gap");
    logs.push_back(&log);
  }
  if (!logs.empty()) {
    const MatchJournal journal(*find_newest_log(logs), logs);
    check(journal.find_piece(journal.get_last_tick()) != nullptr, "the last tick must be covered");
  }
  node.restart();
  const ArchiveRecovery recovery =
      ArchiveStore(disk, node.get_writer().get_recovery_range()).recover_open_logs();
  check(!recovery.has_read_error && !recovery.has_write_error,
        "damaged data must not keep a node from recovering the rest");
  for (const OutboxFile& file : recovery.files) {
    mutate_archive(input, disk, file.get_name());
    std::ignore = verify_archive(disk, file.get_name());
  }
  const std::array<const FileSystem*, 1> directories{&disk};
  std::ignore = export_match("match-1", logs, directories, index.corruptions);
}

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::test::read_journal(input);
  return 0;
}
