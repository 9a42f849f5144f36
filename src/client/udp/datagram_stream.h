// A reliable connection to one worker, which carries datagrams.
#pragma once

#include <optional>

#include "tickwire/types.h"

namespace tickwire {

// Non-blocking. It starts connecting when it is created.
class DatagramStream {
 public:
  virtual ~DatagramStream() = default;

  [[nodiscard]] virtual bool is_open() const = 0;
  [[nodiscard]] virtual bool has_failed() const = 0;
  // While the stream cannot send, it keeps only the newest datagram.
  virtual void send(ByteSpan payload) = 0;
  // Also continues the handshake and the output. The payload is valid until the next call.
  virtual std::optional<ByteSpan> receive() = 0;
};

}  // namespace tickwire
