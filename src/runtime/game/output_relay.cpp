#include "runtime/game/output_relay.h"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <climits>
#include <csignal>
#include <tuple>

#include "common/error.h"
#include "runtime/system/detached_thread.h"

namespace tickwire {
namespace {

constexpr int kQueueBytes = 1 << 20;

Status create_pipe(FileDescriptor& read_end, FileDescriptor& write_end) {
  std::array<int, 2> ends{};
  if (pipe2(ends.data(), O_CLOEXEC) != 0) {
    return make_system_error("creating a pipe for the output of the games");
  }
  read_end = FileDescriptor(ends[0]);
  write_end = FileDescriptor(ends[1]);
  return {};
}

// Drops what `target` refuses. A write of up to PIPE_BUF bytes is atomic, and each ends with a line
// where it can, so that the node's own log lines do not land inside a game's.
void copy_stream(const FileDescriptor& source, int target) {
  set_thread_name("game-output");
  sigset_t signals;
  sigfillset(&signals);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);  // Among them SIGPIPE.
  std::array<char, PIPE_BUF> buffer{};
  std::size_t held_size = 0;
  for (ssize_t size = 0;
       (size = read(source.get(), &buffer[held_size], buffer.size() - held_size)) > 0;) {
    const std::string_view text(buffer.data(), held_size + static_cast<std::size_t>(size));
    const std::size_t newline = text.rfind('\n');
    const bool is_cut = text.size() == buffer.size() && newline != std::string_view::npos;
    const std::size_t written_size = is_cut ? newline + 1 : text.size();
    std::ignore = write(target, text.data(), written_size);
    held_size = text.size() - written_size;
    std::ranges::copy(text.substr(written_size), buffer.begin());
  }
  std::ignore = write(target, buffer.data(), held_size);
}

}  // namespace

Result<OutputRelay> OutputRelay::create(int target_descriptor) {
  OutputRelay relay;
  relay.target_descriptor_ = target_descriptor;
  TICKWIRE_RETURN_IF_ERROR(create_pipe(relay.read_end_, relay.write_end_));
  return relay;
}

void OutputRelay::redirect_target() && {
  dup2(write_end_.get(), target_descriptor_);
  read_end_ = {};
  write_end_ = {};
}

// The target is shared with other processes, so it cannot be made non-blocking. The queue is a
// second pipe, whose writing end can.
Status OutputRelay::start_threads() {
  write_end_ = {};
  FileDescriptor queue_output;
  FileDescriptor queue_input;
  TICKWIRE_RETURN_IF_ERROR(create_pipe(queue_output, queue_input));
  fcntl(queue_input.get(), F_SETFL, O_NONBLOCK);
  fcntl(queue_input.get(), F_SETPIPE_SZ, kQueueBytes);
  std::promise<void> completion;
  completion_ = completion.get_future();
  const bool has_started =
      start_detached_thread([source = std::move(read_end_), target = std::move(queue_input)] {
        copy_stream(source, target.get());
      }) &&
      start_detached_thread([source = std::move(queue_output), target = target_descriptor_,
                             completion = std::move(completion)]() mutable {
        copy_stream(source, target);
        completion.set_value();
      });
  return has_started ? Status()
                     : Status(StatusCode::kResourceExhausted,
                              "cannot start a thread for the output of the games: the node is at "
                              "its limit of tasks (TasksMax, pids.max or ulimit -u)");
}

void OutputRelay::wait_until_drained(TimePoint deadline) const {
  if (completion_.valid()) {
    completion_.wait_until(deadline);
  }
}

}  // namespace tickwire
