#pragma once

#include <fcntl.h>
#include <sched.h>

#include "runtime/system/system.h"

namespace tickwire {

inline FileDescriptor open_network_namespace(const std::string& path = "/proc/thread-self/ns/net") {
  return FileDescriptor(open(path.c_str(), O_RDONLY | O_CLOEXEC));
}

// While it exists, the calling thread, and the threads and processes that it starts, are in the
// network namespace `target`.
class NetworkNamespaceScope {
 public:
  explicit NetworkNamespaceScope(const FileDescriptor& target) {
    check(setns(target.get(), CLONE_NEWNET) == 0, "cannot enter a network namespace");
  }
  NetworkNamespaceScope(const NetworkNamespaceScope&) = delete;
  NetworkNamespaceScope& operator=(const NetworkNamespaceScope&) = delete;
  ~NetworkNamespaceScope() { setns(original_.get(), CLONE_NEWNET); }

 private:
  FileDescriptor original_ = open_network_namespace();
};

}  // namespace tickwire
