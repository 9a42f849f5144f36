// The points at which a test can inject faults into a real node. A production program has no
// implementation of these interfaces, and every pointer to one is null.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "common/received_datagram.h"
#include "journal/file_system.h"
#include "runtime/system/node_conditions.h"

namespace tickwire {

// Drops and delays the datagrams that one worker receives from other nodes.
class PeerInputFilter {
 public:
  virtual ~PeerInputFilter() = default;

  // Takes the `received` datagrams, and returns those that are due, valid until the next call.
  virtual std::span<const ReceivedDatagram> filter_datagrams(
      std::span<const ReceivedDatagram> received, const NodeConditions& conditions,
      TimePoint now) = 0;
  // Returns the time at which the next delayed datagram is due, or kNever.
  [[nodiscard]] virtual TimePoint get_release_time() const = 0;
};

// Thread-safe.
class FaultInjector {
 public:
  using FileResult = Result<std::unique_ptr<WritableFile>>;

  virtual ~FaultInjector() = default;

  [[nodiscard]] virtual NodeConditions load() const = 0;
  // Returns the file of `create_file`, with the disk faults applied to its creation and its writes.
  // The file must not outlive this object.
  virtual FileResult create_faulty_file(const std::string& path,
                                        const std::function<FileResult()>& create_file) const = 0;
  // `seed` drives the loss.
  [[nodiscard]] virtual std::unique_ptr<PeerInputFilter> create_peer_input_filter(
      std::uint64_t seed) const = 0;
};

// Returns no faults if `injector` is null.
inline NodeConditions load_faults(const FaultInjector* injector) {
  return injector == nullptr ? NodeConditions{} : injector->load();
}

}  // namespace tickwire
