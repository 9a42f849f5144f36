#pragma once

#include <memory>
#include <string>

#include "runtime/system/system.h"
#include "tickwire/address.h"

struct bpf_object;

namespace tickwire {

// The program of redirect.bpf on one network device. A BPF link holds it there, so the kernel
// detaches it when this object or the process ends, also after SIGKILL.
class XdpProgram {
 public:
  // Fails if the device has a program already.
  static Result<std::shared_ptr<XdpProgram>> attach(const std::string& device);
  // Loads the program into the kernel, and attaches nothing.
  static Result<std::shared_ptr<XdpProgram>> load(const std::string& device);
  XdpProgram(const XdpProgram&) = delete;
  XdpProgram& operator=(const XdpProgram&) = delete;
  ~XdpProgram();

  // Redirects the datagrams for `bind_address` that arrive on the queue. A wildcard stands for the
  // addresses that the machine has now.
  Status add_socket(int descriptor, std::uint32_t queue_index, const Address& bind_address);

  [[nodiscard]] const std::string& get_device() const { return device_; }
  [[nodiscard]] int get_device_index() const { return device_index_; }

 private:
  XdpProgram() = default;

  std::string device_;
  int device_index_ = 0;
  bpf_object* object_ = nullptr;
  FileDescriptor link_;
};

}  // namespace tickwire
