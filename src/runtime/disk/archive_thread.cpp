#include "runtime/disk/archive_thread.h"

namespace tickwire {

ArchiveThread::ArchiveThread(ArchiveStore store) : store_(store), thread_([this] { run_loop(); }) {}

void ArchiveThread::submit(ArchiveTask task) {
  tasks_.push(std::move(task));
  wakeup_.notify();
}

ArchiveThread::~ArchiveThread() {
  is_stopping_ = true;
  wakeup_.notify();
  thread_.join();
}

void ArchiveThread::run_loop() {
  set_thread_name("archive");
  for (bool is_last_batch = false; !is_last_batch;) {
    std::ignore = wakeup_.wait_until(read_monotonic_clock() + 1h);
    is_last_batch = is_stopping_;
    for (const ArchiveTask& task : tasks_.take_all()) {
      task(store_);
    }
  }
}

}  // namespace tickwire
