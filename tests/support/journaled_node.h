// Journals replicas on a simulated disk, as a node does.
#pragma once

#include "journal/journal_writer.h"
#include "journal/record.h"
#include "match/match.h"
#include "test_support/memory_file_system.h"

namespace tickwire::test {

class JournaledNode {
 public:
  explicit JournaledNode(const std::string& name = "node", JournalOptions options = {})
      : disk_(name), options_(options) {
    restart();
  }

  MemoryFileSystem& get_disk() { return disk_; }
  JournalWriter& get_writer() { return *writer_; }

  void start_replica(ReplicaId id, const Match& match) {
    append({id, ReplicaStartRecord{.checkpoint = *match.save_checkpoint()}});
  }
  void append_frame(ReplicaId id, const Frame& frame) {
    Bytes bytes;
    encode_frame(frame, bytes);
    append({id, FrameRecord{bytes}});
  }
  void append(const JournalRecord& record) {
    Bytes bytes;
    encode_record(record, bytes);
    writer_->append(bytes);
  }
  bool commit() { return writer_->commit().is_ok(); }

  void stop() { writer_.reset(); }
  void restart() {
    stop();
    writer_ = *JournalWriter::open(disk_, options_, entropy_);
  }

 private:
  MemoryFileSystem disk_;
  JournalOptions options_;
  SeededEntropy entropy_{1};
  std::unique_ptr<JournalWriter> writer_;
};

}  // namespace tickwire::test
