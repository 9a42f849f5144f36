// Gives PathMtu arbitrary reports, and then honest ones from a path with a fixed limit. Whatever
// state the first leave, the size must settle within that limit.
#include <fuzzer/FuzzedDataProvider.h>

#include "common/error.h"
#include "transport/estimation/path_mtu.h"

namespace tickwire::test {
namespace {

class Path {
 public:
  // Sends a probe if one is due, and a datagram of the current size or a small one.
  void send_tick(std::size_t limit, bool is_small) {
    now_ += 16ms;
    const std::size_t size = is_small ? kServerOverheadBytes : path_mtu_.get_datagram_size();
    check(size <= kMaxDatagramBytes, "the size exceeds kMaxDatagramBytes");
    path_mtu_.record_send(next_number_, size, now_);
    transmit(size, limit);
    if (const std::size_t probe_size = path_mtu_.get_due_probe_size(true, now_); probe_size > 0) {
      check(probe_size <= kMaxDatagramBytes, "a probe exceeds kMaxDatagramBytes");
      path_mtu_.record_probe(next_number_);
      transmit(probe_size, limit);
      transmit(kServerOverheadBytes, limit);
    }
  }

  void send_report() { path_mtu_.handle_report(report_, 10ms, now_); }

  void send_false_report(FuzzedDataProvider& input) {
    now_ += std::chrono::milliseconds(input.ConsumeIntegral<std::uint8_t>());
    const auto offset = input.ConsumeBool() ? input.ConsumeIntegral<std::uint16_t>()
                                            : input.ConsumeIntegralInRange<std::uint16_t>(0, 4);
    path_mtu_.handle_report({.packet_number = static_cast<std::uint16_t>(next_number_ - offset),
                             .received_mask = input.ConsumeIntegral<std::uint16_t>()},
                            std::chrono::milliseconds(input.ConsumeIntegral<std::uint8_t>()), now_);
  }

  PathMtu& get_path_mtu() { return path_mtu_; }

 private:
  void transmit(std::size_t size, std::size_t limit) {
    if (size <= limit) {
      report_ = {.packet_number = static_cast<std::uint16_t>(next_number_),
                 .received_mask = received_mask_};
    }
    received_mask_ = static_cast<std::uint16_t>(received_mask_ << 1 | (size <= limit ? 1 : 0));
    ++next_number_;
  }

  PathMtu path_mtu_;
  TimePoint now_{1s};
  PacketNumber next_number_ = 65'500;  // The low 16 bits wrap in each run.
  std::uint16_t received_mask_ = 0;
  LinkReport report_{.packet_number = 65'499};
};

void fuzz_path(FuzzedDataProvider& input) {
  Path path;
  const auto limit = input.ConsumeIntegralInRange(kMinDatagramBytes, kMaxDatagramBytes);
  path.get_path_mtu().assume_size_index(
      input.ConsumeIntegralInRange<std::size_t>(0, kDatagramSizes.size() - 1));
  for (int step = 0; step < 500 && input.remaining_bytes() > 0; ++step) {
    if (input.ConsumeBool()) {
      path.send_tick(input.ConsumeIntegralInRange<std::size_t>(0, 1500), input.ConsumeBool());
    } else {
      path.send_false_report(input);
    }
  }
  for (int tick = 0; tick < 200; ++tick) {
    path.send_tick(limit, tick % 4 == 0);
    path.send_report();
  }
  check(path.get_path_mtu().get_datagram_size() <= limit, "the size exceeds the path's limit");
  check(!path.get_path_mtu().is_below_minimum(), "a path that carries the minimum is refused");
}

}  // namespace
}  // namespace tickwire::test

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  FuzzedDataProvider input(data, size);
  tickwire::test::fuzz_path(input);
  return 0;
}
