// Clocks, file descriptors and errors of the operating system.
#pragma once

#include <array>
#include <filesystem>
#include <string>
#include <string_view>
#include <utility>

#include "common/time.h"
#include "tickwire/status.h"

namespace tickwire {

// CLOCK_MONOTONIC, which all processes of a machine share.
inline TimePoint read_monotonic_clock() { return std::chrono::steady_clock::now(); }
inline WallTime read_wall_clock() { return std::chrono::system_clock::now(); }
// The user and system time of the calling thread.
Duration read_thread_cpu_time();
// Spins until that time has risen by `duration`.
void consume_cpu_time(Duration duration);

timespec to_timespec(Duration duration);
inline Duration from_timespec(const timespec& value) {
  return std::chrono::seconds(value.tv_sec) + Duration(value.tv_nsec);
}

// Returns the error "`operation`: description of errno".
Status make_system_error(std::string_view operation);

// Names the calling thread for top and perf. At most 15 characters are kept.
void set_thread_name(const std::string& name);
// Makes the calling thread's timeouts expire on time, not up to 50 us late.
void minimize_timer_slack();
// Raises the soft limit on open file descriptors to the hard limit, and allocates their table.
void raise_descriptor_limit();

Result<std::string> read_file(const std::filesystem::path& path);
// Creates or overwrites `path`, which may also be a pipe or a device.
Status write_file(const std::filesystem::path& path, std::string_view content);
// Replaces `path` atomically and durably with a file that only its owner can read. It keeps the
// owner, the group and the group's read permission of an existing file, where the caller may.
Status write_private_file(const std::filesystem::path& path, std::string_view content);
Status create_directory_tree(const std::filesystem::path& path);

// Owns a file descriptor, or holds -1.
class FileDescriptor {
 public:
  FileDescriptor() = default;
  explicit FileDescriptor(int value) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor();

  [[nodiscard]] int get() const { return value_; }
  [[nodiscard]] bool is_open() const { return value_ >= 0; }

 private:
  int value_ = -1;
};

// Returns two connected SOCK_SEQPACKET sockets.
Result<std::array<FileDescriptor, 2>> create_socket_pair();

// Writes all of `bytes`, continuing after a partial write. `path` names the file in the error.
Status write_all(const FileDescriptor& file, ByteSpan bytes, const std::string& path);
// Makes the creation, renaming and removal of the files in `directory` durable.
Status sync_directory(const std::filesystem::path& directory);

// An eventfd, by which any thread or signal handler wakes a thread that polls it.
class WakeupEvent {
 public:
  WakeupEvent();

  void notify() const;
  // Consumes all notifications so far.
  void reset() const;
  // Waits for a notification and consumes it. Returns false if `deadline` came first.
  [[nodiscard]] bool wait_until(TimePoint deadline) const;
  [[nodiscard]] int get_descriptor() const { return descriptor_.get(); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace tickwire
