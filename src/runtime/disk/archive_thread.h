// The thread that reads and writes a node's archive files. It is not the journal's, so that a
// backend that pages through events never delays the fsync of a live match.
#pragma once

#include "journal/archive_store.h"
#include "runtime/system/mailbox.h"
#include "runtime/system/system.h"

namespace tickwire {

class ArchiveThread {
 public:
  explicit ArchiveThread(ArchiveStore store);
  // Runs the queued tasks first.
  ~ArchiveThread();

  // Thread-safe. Tasks run in order.
  void submit(ArchiveTask task);

 private:
  void run_loop();

  ArchiveStore store_;
  Mailbox<ArchiveTask> tasks_;
  WakeupEvent wakeup_;
  std::atomic<bool> is_stopping_ = false;
  std::thread thread_;
};

}  // namespace tickwire
