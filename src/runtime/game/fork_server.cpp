#include "runtime/game/fork_server.h"

#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <map>

#include "match/game_exception.h"
#include "runtime/game/child_processes.h"
#include "runtime/game/engine_process.h"
#include "runtime/game/game_main.h"
#include "runtime/game/memory_limit.h"

namespace tickwire {
namespace {

// The time in which a game whose worker has closed its channel may run its destructor.
constexpr Duration kGameExitTimeout = 1s;

using Descriptors = std::array<int, 2>;  // The socket and the memory file.

// A message with GameProcessOptions and Descriptors.
struct ProcessRequest {
  ProcessRequest() = default;
  ProcessRequest(const ProcessRequest&) = delete;
  ProcessRequest& operator=(const ProcessRequest&) = delete;

  GameProcessOptions options;
  iovec data{&options, sizeof options};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(Descriptors))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

class ServerLoop {
 public:
  ServerLoop(const GameDefinition& game, FileDescriptor socket)
      : game_(game), socket_(std::move(socket)) {
    getrlimit(RLIMIT_NOFILE, &descriptor_limit_);
    raise_descriptor_limit();
    sigemptyset(&child_signal_);
    sigaddset(&child_signal_, SIGCHLD);
    std::signal(SIGCHLD, SIG_DFL);
    sigprocmask(SIG_BLOCK, &child_signal_, nullptr);
    child_events_ = FileDescriptor(signalfd(-1, &child_signal_, SFD_CLOEXEC | SFD_NONBLOCK));
  }

  void run() {
    while (socket_.is_open() || !children_.empty()) {
      std::vector<pollfd> entries{{socket_.get(), POLLIN}, {child_events_.get(), POLLIN}};
      TimePoint deadline = kNever;
      for (const auto& [pid, child] : children_) {
        entries.push_back({child.is_closed ? -1 : child.socket.get(), 0});
        deadline = std::min(deadline, child.kill_time);
      }
      const timespec timeout = to_timespec(deadline - read_monotonic_clock());
      ppoll(entries.data(), entries.size(), deadline == kNever ? nullptr : &timeout, nullptr);
      end_closed_children(std::span(entries).subspan(2));
      reap_children();
      if (entries[0].revents != 0) {
        handle_request();
      }
    }
  }

 private:
  struct Child {
    FileDescriptor socket;  // The game's end.
    std::uint64_t memory_limit_bytes = 0;
    bool is_closed = false;
    TimePoint kill_time = kNever;
  };

  void end_closed_children(std::span<const pollfd> entries) {
    const TimePoint now = read_monotonic_clock();
    auto entry = entries.begin();
    for (auto& [pid, child] : children_) {
      if ((entry++)->revents != 0) {
        child.is_closed = true;
        child.kill_time = now + kGameExitTimeout;
      } else if (now >= child.kill_time) {
        kill(pid, SIGKILL);
        child.kill_time = kNever;
      }
    }
  }

  void reap_children() {
    for (signalfd_siginfo event{}; read(child_events_.get(), &event, sizeof event) > 0;) {
    }
    bool has_reaped = false;
    while (const std::optional<ChildExit> exit = reap_child()) {
      has_reaped = true;
      if (const auto child = children_.extract(exit->pid)) {
        kill(-exit->pid, SIGKILL);  // The processes that the game has started in its group.
        GameNotice notice = exit->notice;
        if (may_have_reached_memory_limit(exit->peak_resident_bytes,
                                          child.mapped().memory_limit_bytes)) {
          notice.kind = GameNotice::Kind::kEndedNearMemoryLimit;
        }
        send_game_notice(child.mapped().socket, notice);
      }
    }
    if (has_reaped) {
      kill_orphans([this](pid_t game_pid) { return children_.contains(game_pid); });
    }
  }

  void handle_request() {
    ProcessRequest request;
    if (recvmsg(socket_.get(), &request.header, MSG_CMSG_CLOEXEC) != sizeof request.options) {
      socket_ = {};
      return;
    }
    Descriptors descriptors{-1, -1};  // At the limit of open files, the kernel drops them.
    if (const cmsghdr* const control = CMSG_FIRSTHDR(&request.header)) {
      std::memcpy(descriptors.data(), CMSG_DATA(control), control->cmsg_len - CMSG_LEN(0));
    }
    FileDescriptor socket(descriptors[0]);
    FileDescriptor memory_file(descriptors[1]);
    const pid_t server_pid = getpid();
    const pid_t pid = fork();
    if (pid == 0) {
      run_child(std::move(socket), std::move(memory_file), request.options, server_pid);
    } else if (pid < 0) {
      send_game_notice(socket, {GameNotice::Kind::kForkFailed, errno});
    } else {
      children_[pid] = {std::move(socket), request.options.memory_limit_bytes};
    }
  }

  [[noreturn]] void run_child(FileDescriptor socket, FileDescriptor memory_file,
                              const GameProcessOptions& options, pid_t server_pid) {
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    if (getppid() != server_pid) {
      _exit(EXIT_FAILURE);
    }
    setpgid(0, 0);
    mark_game_process();
    set_thread_name("game");
    children_.clear();
    socket_ = {};
    child_events_ = {};
    sigprocmask(SIG_UNBLOCK, &child_signal_, nullptr);
    raise_oom_score();
    limit_memory(options.memory_limit_bytes);
    setrlimit(RLIMIT_NOFILE, &descriptor_limit_);  // `select` cannot take a higher descriptor.
    send_game_notice(socket, {GameNotice::Kind::kStarted, getpid()});
    std::optional<GameDefinition> failing_game;  // Reports why an engine's command did not start.
    if (const GameFile* const file = find_game_file(game_)) {
      failing_game.emplace(game_).create_match =
          [error = execute_engine(*file, socket, memory_file)](const MatchInfo&) { return error; };
    }
    Result<WorkerConnection> connection = WorkerConnection::attach(std::move(socket), memory_file);
    memory_file = {};
    if (connection.is_ok()) {
      serve_game(failing_game ? *failing_game : game_, *connection, options.extra_load_cost);
    }
    std::fflush(nullptr);
    _exit(connection.is_ok() ? EXIT_SUCCESS : EXIT_FAILURE);
  }

  const GameDefinition& game_;
  FileDescriptor socket_;
  rlimit descriptor_limit_{};  // That of the program, which the games get.
  sigset_t child_signal_{};
  FileDescriptor child_events_;
  std::map<pid_t, Child> children_;
};

// An exception must not unwind into the node's code, of which this process has a copy.
[[noreturn]] void run_server(const GameDefinition& game, FileDescriptor socket) noexcept {
  set_thread_name("fork-server");
  // A terminal or a service manager sends these to every process, and only the node may act.
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP, SIGPIPE, SIGTTIN, SIGTTOU}) {
    std::signal(signal_number, SIG_IGN);
  }
  std::setvbuf(stdout, nullptr, _IOLBF, 0);  // A crash must not lose the lines before it.
  prctl(PR_SET_CHILD_SUBREAPER, 1);          // A node that is process 1 reaps no orphan.
  prctl(PR_SET_PDEATHSIG, SIGKILL);          // Until the loop can notice the end of the node.
  const Status status = catch_game_exception(
      [&] { return game.load_shared_assets ? game.load_shared_assets() : Status(); });
  prctl(PR_SET_PDEATHSIG, 0);
  std::fflush(nullptr);
  const Bytes outcome = serialize(status);
  send(socket.get(), outcome.data(), outcome.size(), MSG_NOSIGNAL);
  if (status.is_ok()) {
    ServerLoop(game, std::move(socket)).run();
  }
  end_descendants(read_monotonic_clock() + kGameExitTimeout);
  _exit(EXIT_SUCCESS);
}

}  // namespace

Result<std::unique_ptr<ForkServer>> ForkServer::start(const GameDefinition& game) {
  Result<std::array<FileDescriptor, 2>> sockets = create_socket_pair();
  TICKWIRE_RETURN_IF_ERROR(sockets);
  auto& [node_end, server_end] = *sockets;
  std::vector<OutputRelay> relays;
  for (const int descriptor : {STDOUT_FILENO, STDERR_FILENO}) {
    Result<OutputRelay> relay = OutputRelay::create(descriptor);
    TICKWIRE_RETURN_IF_ERROR(relay);
    relays.push_back(*std::move(relay));
  }
  std::fflush(nullptr);
  const pid_t pid = fork();
  if (pid < 0) {
    return make_system_error("starting the fork server of the game processes");
  }
  if (pid == 0) {
    node_end = {};
    for (OutputRelay& relay : relays) {
      std::move(relay).redirect_target();
    }
    run_server(game, std::move(server_end));
  }
  server_end = {};
  std::unique_ptr<ForkServer> server(new ForkServer(pid, std::move(node_end)));
  server->relays_ = std::move(relays);
  for (OutputRelay& relay : server->relays_) {
    TICKWIRE_RETURN_IF_ERROR(relay.start_threads());
  }
  return server;
}

ForkServer::~ForkServer() {
  socket_ = {};
  if (!is_ready_) {
    kill(pid_, SIGKILL);
  }
  waitpid(pid_, nullptr, 0);
  const TimePoint deadline = read_monotonic_clock() + kGameExitTimeout;
  for (const OutputRelay& relay : relays_) {
    relay.wait_until_drained(deadline);
  }
}

Status ForkServer::wait_until_ready() {
  Bytes outcome(2 * kMaxLogMessageBytes);
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket_.get(), outcome.data(), outcome.size(), 0));
  Status status;
  if (size <= 0 || !deserialize(ByteSpan(outcome).first(size), status)) {
    status = {StatusCode::kInternal, "it crashed"};
  }
  is_ready_ = status.is_ok();
  return is_ready_ ? status
                   : make_error(status.get_code(), "GameDefinition::load_shared_assets failed: {}",
                                status.get_message());
}

Status ForkServer::request_process(const FileDescriptor& socket, const FileDescriptor& memory_file,
                                   const GameProcessOptions& options) const {
  ProcessRequest request;
  request.options = options;
  const Descriptors descriptors{socket.get(), memory_file.get()};
  cmsghdr* const control = CMSG_FIRSTHDR(&request.header);
  control->cmsg_len = CMSG_LEN(sizeof descriptors);
  control->cmsg_level = SOL_SOCKET;
  control->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(control), descriptors.data(), sizeof descriptors);
  return sendmsg(socket_.get(), &request.header, MSG_DONTWAIT | MSG_NOSIGNAL) < 0
             ? make_system_error("requesting a game process from the fork server")
             : Status();
}

bool ForkServer::is_running() const {
  pollfd entry{socket_.get(), 0};
  return poll(&entry, 1, 0) <= 0;
}

}  // namespace tickwire
