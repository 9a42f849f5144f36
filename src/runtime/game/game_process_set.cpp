#include "runtime/game/game_process_set.h"

#include <sys/epoll.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <csignal>
#include <cstring>
#include <fstream>

#include "common/error.h"
#include "match/crash_key.h"
#include "runtime/game/game_channel.h"
#include "runtime/game/game_priority.h"
#include "runtime/system/process_usage.h"

namespace tickwire {
namespace {

// Returns the time for which the thread of /proc's `directory` has been runnable but not running.
Duration read_thread_wait(const std::filesystem::path& directory) {
  std::int64_t run_ns = 0;
  std::int64_t wait_ns = 0;
  std::ifstream(directory / "schedstat") >> run_ns >> wait_ns;
  return std::chrono::nanoseconds(wait_ns);
}

std::string describe_end(const GameNotice& notice) {
  using Kind = GameNotice::Kind;
  const bool has_exited = notice.kind == Kind::kExited || notice.kind == Kind::kEndedFromOutside ||
                          notice.kind == Kind::kEndedNearMemoryLimit;
  if (has_exited && WIFSIGNALED(notice.value)) {
    const char* const name = sigabbrev_np(WTERMSIG(notice.value));
    return name != nullptr ? fmt::format("was ended by SIG{}", name)
                           : fmt::format("was ended by signal {}", WTERMSIG(notice.value));
  }
  if (has_exited) {
    return fmt::format("exited with status {}", WEXITSTATUS(notice.value));
  }
  return "has closed or misused its channel";
}

}  // namespace

class GameProcessSet::Process final : public GameProcess {
 public:
  Process(GameProcessSet& set, std::uint64_t id, const GameProcessOptions& options)
      : set_(set), id_(id), memory_limit_bytes_(options.memory_limit_bytes), end_(start(options)) {
    if (!end_.is_ok()) {
      set_.failed_ids_.insert(id_);
    }
  }
  Process(const Process&) = delete;
  Process& operator=(const Process&) = delete;

  // An idle game ends by itself when the socket closes, and so runs its destructor.
  ~Process() override {
    set_.failed_ids_.erase(id_);
    if (is_unanswered_ && pid_ > 0) {
      kill(pid_, SIGKILL);
    }
    set_unanswered(false);
    epoll_ctl(set_.epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
  }

  void send_request(ByteSpan request, bool is_awaited) override {
    set_unanswered(true);
    late_request_.reset();
    if (end_.is_ok() && request.size() > kMaxGameMessageBytes) {
      end_ = make_error(StatusCode::kInternal, "the match's state exceeds {} bytes",
                        kMaxGameMessageBytes);
      set_.failed_ids_.insert(id_);
    } else if (end_.is_ok()) {
      if (request.data() != memory_->message.data()) {
        std::copy_n(request.data(), request.size(), memory_->message.data());
      }
      if (!is_awaited) {
        receiver_.start_listening(memory_->response_signal);
      } else if (memory_->request_signal.state == MessageSignal::kSleeping) {
        set_.core_binder_.bind_threads(pid_, memory_->core_binding);
      }
      // If the process has ended, the socket holds the notice of that.
      memory_->request_signal.post_message(socket_, request.size());
    }
  }

  std::optional<Result<ByteSpan>> poll_response(Duration max_wait) override {
    using Kind = GameNotice::Kind;
    while (end_.is_ok()) {
      const std::optional<GameNotice> notice =
          receiver_.receive_notice(memory_->response_signal, socket_, max_wait);
      set_.core_binder_.release_thread();
      if (!notice) {
        return std::nullopt;
      }
      const auto size = static_cast<std::size_t>(notice->value);
      if (notice->kind == Kind::kMessage && size <= kMaxGameMessageBytes) {
        set_unanswered(false);
        if (std::exchange(has_low_priority_, false)) {
          restore_priorities(pid_, get_late_tick_nice_value(get_own_nice_value()),
                             get_own_nice_value());
        }
        return ByteSpan(memory_->message).first(size);
      }
      if (notice->kind == Kind::kStarted && pid_ == 0 && notice->value > 0) {
        pid_ = notice->value;  // It was sent before any code of the game has run.
      } else {
        record_end(*notice);
      }
    }
    return end_;
  }

  [[nodiscard]] PlayerIndex get_executing_player() const override {
    const PlayerIndex player = memory_ ? memory_->executing_player.load() : kNoPlayer;
    return is_cause_unknown_ ? make_suspect_key(player) : player;
  }

  [[nodiscard]] std::shared_ptr<std::byte> share_message_buffer() override {
    return memory_ ? std::shared_ptr<std::byte>(memory_, memory_->message.data()) : nullptr;
  }

  void lower_priority() override {
    if (late_request_) {
      sample_cpu_wait();
    } else {
      late_request_ = {read_main_thread_wait(), std::chrono::steady_clock::now(), read_cpu_time()};
    }
    if (set_.can_raise_priority_ && pid_ > 0 && !has_low_priority_) {
      has_low_priority_ =
          lower_thread_priority(pid_, get_late_tick_nice_value(get_own_nice_value()));
    }
  }

  [[nodiscard]] Duration read_cpu_time() const override {
    return pid_ > 0 ? read_process_cpu_time(pid_) : 0s;
  }

  // A late tick counts the main thread and its job threads, and a load the thread that has waited
  // longest. Reads files of /proc.
  [[nodiscard]] Duration read_cpu_wait() const override {
    if (late_request_) {
      sample_cpu_wait();
      return std::max({read_main_thread_wait() - late_request_->earlier_main_thread_wait,
                       late_request_->sampled_wait, Duration()});
    }
    Duration max_wait{};
    for (const std::filesystem::path& thread : list_thread_directories(pid_)) {
      max_wait = std::max(max_wait, read_thread_wait(thread));
    }
    return max_wait;
  }

 private:
  // A request that has had a `lower_priority`.
  struct LateRequest {
    Duration earlier_main_thread_wait;
    std::chrono::steady_clock::time_point sample_time;
    Duration sample_cpu_time;
    Duration sampled_wait{};
  };

  // The kernel reports a wait only after it has ended, and forgets that of a thread that has
  // exited. So this derives the wait since the last sample from the CPU time per runnable thread.
  // A thread with a lower priority than a late tick's is background work, whose wait must not
  // excuse a deadlock.
  void sample_cpu_wait() const {
    const int max_nice_value = get_late_tick_nice_value(get_own_nice_value());
    const auto thread_count = std::ranges::count_if(list_runnable_threads(pid_), [&](pid_t id) {
      return getpriority(PRIO_PROCESS, id) <= max_nice_value;
    });
    const auto now = std::chrono::steady_clock::now();
    const Duration cpu_time = read_cpu_time();
    const Duration interval = now - std::exchange(late_request_->sample_time, now);
    const Duration used_time = cpu_time - std::exchange(late_request_->sample_cpu_time, cpu_time);
    if (thread_count > 0) {
      late_request_->sampled_wait += interval - used_time / thread_count;
    }
  }

  [[nodiscard]] Duration read_main_thread_wait() const {
    return read_thread_wait(fmt::format("/proc/{}", pid_));
  }

  Status start(const GameProcessOptions& options) {
    Result<std::array<FileDescriptor, 2>> sockets = create_socket_pair();
    TICKWIRE_RETURN_IF_ERROR(sockets);
    const Result<FileDescriptor> file = GameMemory::create_file();
    TICKWIRE_RETURN_IF_ERROR(file);
    Result<GameMemory::Mapping> memory = GameMemory::map_file(*file);
    TICKWIRE_RETURN_IF_ERROR(memory);
    memory_ = *std::move(memory);
    memory_->protocol_version = kGameProtocolVersion;
    memory_->executing_player = kNoPlayer;
    memory_->earlier_request_count = static_cast<std::uint32_t>(set_.unanswered_count_);
    socket_ = std::move((*sockets)[0]);
    epoll_event event{.events = EPOLLIN, .data = {.u64 = id_}};
    if (epoll_ctl(set_.epoll_.get(), EPOLL_CTL_ADD, socket_.get(), &event) != 0) {
      return make_system_error("polling a game process");
    }
    return set_.fork_server_.request_process((*sockets)[1], *file, options);
  }

  void record_end(const GameNotice& notice) {
    if (notice.kind == GameNotice::Kind::kForkFailed) {
      end_ = make_error(StatusCode::kResourceExhausted,
                        "cannot start a game process: the node is at its limit of tasks (TasksMax, "
                        "pids.max or ulimit -u) or out of memory");
    } else if (memory_->is_out_of_memory != 0) {
      end_ = make_error(StatusCode::kInternal,
                        "the game's process ran out of memory; game.memory_limit_mib is {}",
                        memory_limit_bytes_ >> 20);
    } else if (notice.kind == GameNotice::Kind::kEndedNearMemoryLimit) {
      end_ = make_error(
          StatusCode::kInternal,
          "the game's process {}, and may have run out of memory; game.memory_limit_mib is {}",
          describe_end(notice), memory_limit_bytes_ >> 20);
    } else {
      end_ = make_error(StatusCode::kInternal, "the game's process {}", describe_end(notice));
    }
    // The allocation that fails need not be the one that has used up the memory.
    is_cause_unknown_ = notice.kind == GameNotice::Kind::kEndedFromOutside ||
                        notice.kind == GameNotice::Kind::kEndedNearMemoryLimit ||
                        memory_->is_out_of_memory != 0;
    pid_ = 0;  // The id may be reused. The fork server kills a process that is still running.
  }

  void set_unanswered(bool is_unanswered) {
    set_.unanswered_count_ += is_unanswered ? 1 : 0;
    set_.unanswered_count_ -= std::exchange(is_unanswered_, is_unanswered) ? 1 : 0;
  }

  GameProcessSet& set_;
  std::uint64_t id_;
  std::uint64_t memory_limit_bytes_;
  FileDescriptor socket_;
  std::shared_ptr<GameMemory> memory_;
  MessageReceiver receiver_;
  pid_t pid_ = 0;
  bool is_unanswered_ = false;
  bool has_low_priority_ = false;
  bool is_cause_unknown_ = false;  // The executing call may not have ended the process.
  mutable std::optional<LateRequest> late_request_;
  Status end_;  // Not OK once the process has ended. Last, because `start` sets the others.
};

GameProcessSet::GameProcessSet(const ForkServer& fork_server)
    : fork_server_(fork_server),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      can_raise_priority_(can_restore_thread_priority()) {}

std::unique_ptr<GameProcess> GameProcessSet::start_process(std::uint64_t id,
                                                           const GameProcessOptions& options) {
  return std::make_unique<Process>(*this, id, options);
}

std::vector<std::uint64_t> GameProcessSet::list_active_ids() const {
  std::vector<std::uint64_t> ids(failed_ids_.begin(), failed_ids_.end());
  std::array<epoll_event, 16> events{};
  const int count = epoll_wait(epoll_.get(), events.data(), events.size(), 0);
  for (int index = 0; index < count; ++index) {
    ids.push_back(std::uint64_t{events[index].data.u64});
  }
  return ids;
}

}  // namespace tickwire
