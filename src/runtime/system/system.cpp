#include "runtime/system/system.h"

#include <fcntl.h>
#include <poll.h>
#include <pthread.h>
#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <system_error>

#include "common/byte_stream.h"
#include "common/error.h"

namespace tickwire {

Duration read_thread_cpu_time() {
  timespec value{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &value);
  return from_timespec(value);
}

void consume_cpu_time(Duration duration) {
  for (const Duration end_time = read_thread_cpu_time() + duration;
       read_thread_cpu_time() < end_time;) {
  }
}

timespec to_timespec(Duration duration) {
  const Duration clamped = std::max(duration, Duration::zero());
  return {.tv_sec = clamped / 1s, .tv_nsec = (clamped % 1s).count()};
}

Status make_system_error(std::string_view operation) {
  const int error_number = errno;
  StatusCode code = StatusCode::kInternal;
  if (error_number == ENOENT) {
    code = StatusCode::kNotFound;
  } else if (error_number == EEXIST) {
    code = StatusCode::kAlreadyExists;
  } else if (error_number == ENOSPC || error_number == EDQUOT) {
    code = StatusCode::kResourceExhausted;
  }
  return make_error(code, "{}: {}", operation, std::generic_category().message(error_number));
}

void set_thread_name(const std::string& name) {
  pthread_setname_np(pthread_self(), name.substr(0, 15).c_str());
}

void minimize_timer_slack() { prctl(PR_SET_TIMERSLACK, 1UL); }

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
    // When the kernel doubles the descriptor table of a process with several threads, each thread
    // that opens a descriptor waits for an RCU grace period, about 40 ms. The table never shrinks.
    constexpr rlim_t kTableSize = 1 << 16;
    const FileDescriptor source(eventfd(0, EFD_CLOEXEC));
    const FileDescriptor last(fcntl(source.get(), F_DUPFD_CLOEXEC,
                                    static_cast<int>(std::min(limit.rlim_cur, kTableSize) - 1)));
  }
}

Result<std::string> read_file(const std::filesystem::path& path) {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  std::string content;
  std::array<char, 16384> buffer{};
  ssize_t size = file.is_open() ? 0 : -1;
  while (file.is_open() && (size = read(file.get(), buffer.data(), buffer.size())) > 0) {
    content.append(buffer.data(), size);
  }
  if (size < 0) {
    return make_system_error("cannot read " + path.string());
  }
  return content;
}

Status write_file(const std::filesystem::path& path, std::string_view content) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_CLOEXEC, 0666));
  return file.is_open() ? write_all(file, to_byte_span(content), path)
                        : make_system_error("cannot create " + path.string());
}

Status write_private_file(const std::filesystem::path& path, std::string_view content) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const FileDescriptor file(mkostemp(temporary_path.data(), O_CLOEXEC));
  if (!file.is_open()) {
    return make_system_error("cannot create " + path.string());
  }
  Status status = write_all(file, to_byte_span(content), path);
  // Otherwise `sudo tickwire keys add` would leave a file that the node's user cannot read.
  if (struct stat previous{}; status.is_ok() && stat(path.c_str(), &previous) == 0 &&
                              fchown(file.get(), previous.st_uid, previous.st_gid) == 0) {
    fchmod(file.get(), previous.st_mode & (S_IRUSR | S_IWUSR | S_IRGRP));
  }
  if (status.is_ok() &&
      (fsync(file.get()) != 0 || rename(temporary_path.c_str(), path.c_str()) != 0)) {
    status = make_system_error("cannot replace " + path.string());
  }
  if (!status.is_ok()) {
    unlink(temporary_path.c_str());
    return status;
  }
  return sync_directory(std::filesystem::absolute(path).parent_path());
}

Status create_directory_tree(const std::filesystem::path& path) {
  std::error_code error;
  std::filesystem::create_directories(path, error);
  if (error) {
    return make_error(StatusCode::kInternal, "cannot create the directory {}: {}", path.string(),
                      error.message());
  }
  return {};
}

FileDescriptor::~FileDescriptor() {
  if (is_open()) {
    close(value_);
  }
}

Result<std::array<FileDescriptor, 2>> create_socket_pair() {
  std::array<int, 2> descriptors{};
  if (socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, descriptors.data()) != 0) {
    return make_system_error("socketpair");
  }
  return std::array{FileDescriptor(descriptors[0]), FileDescriptor(descriptors[1])};
}

Status write_all(const FileDescriptor& file, ByteSpan bytes, const std::string& path) {
  while (!bytes.empty()) {
    const ssize_t size = write(file.get(), bytes.data(), bytes.size());
    if (size < 0 && errno != EINTR) {
      return make_system_error("cannot write " + path);
    }
    bytes = bytes.subspan(std::max<ssize_t>(size, 0));
  }
  return {};
}

Status sync_directory(const std::filesystem::path& directory) {
  const FileDescriptor file(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!file.is_open() || fsync(file.get()) != 0) {
    return make_system_error("cannot fsync the directory " + directory.string());
  }
  return {};
}

WakeupEvent::WakeupEvent() : descriptor_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  check(descriptor_.is_open(), "eventfd failed: the process is out of file descriptors");
}

void WakeupEvent::notify() const { eventfd_write(descriptor_.get(), 1); }

void WakeupEvent::reset() const {
  eventfd_t count = 0;
  eventfd_read(descriptor_.get(), &count);
}

bool WakeupEvent::wait_until(TimePoint deadline) const {
  pollfd entry{.fd = descriptor_.get(), .events = POLLIN};
  int ready_count = 0;
  do {
    const timespec timeout = to_timespec(deadline - read_monotonic_clock());
    ready_count = ppoll(&entry, 1, deadline == kNever ? nullptr : &timeout, nullptr);
  } while (ready_count < 0 && errno == EINTR);
  if (ready_count > 0) {
    reset();
  }
  return ready_count > 0;
}

}  // namespace tickwire
