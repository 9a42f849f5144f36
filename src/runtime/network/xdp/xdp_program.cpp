#include "runtime/network/xdp/xdp_program.h"

#include <bpf/bpf.h>
#include <bpf/libbpf.h>
#include <ifaddrs.h>
#include <net/if.h>

#include <algorithm>
#include <cstring>

#include "common/error.h"
#include "runtime/network/udp_socket.h"
#include "runtime/network/xdp/redirect_key.h"

namespace tickwire {
namespace {

const std::vector<std::uint8_t>& get_object_file() {
  static const std::vector<std::uint8_t> bytes{
#include "redirect_bytes.inc"
  };
  return bytes;
}

Result<std::vector<IpAddress>> list_local_ips(const Address& bind_address) {
  const bool accepts_ipv6 = bind_address.ip == IpAddress();
  if (!accepts_ipv6 && bind_address.ip != Address::from_ipv4(0, 0).ip) {
    return std::vector{bind_address.ip};
  }
  ifaddrs* entries = nullptr;
  if (getifaddrs(&entries) != 0) {
    return make_system_error("cannot list the machine's addresses");
  }
  std::vector<IpAddress> ips;
  for (const ifaddrs* entry = entries; entry != nullptr; entry = entry->ifa_next) {
    const int family = entry->ifa_addr == nullptr ? AF_UNSPEC : entry->ifa_addr->sa_family;
    if (family == AF_INET || (family == AF_INET6 && accepts_ipv6)) {
      SocketAddress address;
      address.generic.sa_family = family;
      std::memcpy(&address.ipv6, entry->ifa_addr, address.get_size());
      if (!address.to_address().is_loopback()) {
        ips.push_back(address.to_address().ip);
      }
    }
  }
  freeifaddrs(entries);
  return ips;
}

}  // namespace

Result<std::shared_ptr<XdpProgram>> XdpProgram::load(const std::string& device) {
  std::shared_ptr<XdpProgram> program(new XdpProgram);
  program->device_ = device;
  program->device_index_ = static_cast<int>(if_nametoindex(device.c_str()));
  if (program->device_index_ == 0) {
    return make_system_error("client.xdp_device is " + device);
  }
  libbpf_set_print(nullptr);  // The node's log is JSON.
  program->object_ =
      bpf_object__open_mem(get_object_file().data(), get_object_file().size(), nullptr);
  if (program->object_ == nullptr || bpf_object__load(program->object_) != 0) {
    return make_system_error(
        "cannot load the XDP program; client.xdp_device requires CAP_BPF, CAP_NET_ADMIN, "
        "CAP_NET_RAW and CAP_IPC_LOCK");
  }
  return program;
}

Result<std::shared_ptr<XdpProgram>> XdpProgram::attach(const std::string& device) {
  Result<std::shared_ptr<XdpProgram>> program = load(device);
  TICKWIRE_RETURN_IF_ERROR(program);
  XdpProgram& loaded = **program;
  loaded.link_ = FileDescriptor(
      bpf_link_create(bpf_program__fd(bpf_object__next_program(loaded.object_, nullptr)),
                      loaded.device_index_, BPF_XDP, nullptr));
  if (!loaded.link_.is_open()) {
    return make_system_error("cannot attach the XDP program to " + device);
  }
  return program;
}

XdpProgram::~XdpProgram() { bpf_object__close(object_); }

Status XdpProgram::add_socket(int descriptor, std::uint32_t queue_index,
                              const Address& bind_address) {
  const auto update_map = [&](const char* name, const void* key, const void* value) {
    return bpf_map_update_elem(bpf_object__find_map_fd_by_name(object_, name), key, value,
                               BPF_ANY) == 0
               ? Status()
               : make_system_error(std::string("cannot add to the XDP program's map of ") + name);
  };
  const Result<std::vector<IpAddress>> ips = list_local_ips(bind_address);
  TICKWIRE_RETURN_IF_ERROR(ips);
  for (const IpAddress& ip : *ips) {
    TickwireRedirectKey key{.port = bind_address.port,
                            .queue_index = static_cast<std::uint16_t>(queue_index)};
    std::ranges::copy(ip, key.ip);
    const std::uint8_t unused_value = 0;
    TICKWIRE_RETURN_IF_ERROR(update_map("destinations", &key, &unused_value));
  }
  return update_map("sockets", &queue_index, &descriptor);
}

}  // namespace tickwire
