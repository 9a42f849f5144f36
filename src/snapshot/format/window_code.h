// A sliding-window erasure code over a byte stream, with XOR as its only operation.
//
// A block holds the newest bytes of a window. The older bytes are cut into segments of about the
// block's size, and each is added to the block with a pseudo-random rotation. A receiver that has
// the older bytes subtracts them. One that lacks some solves the equations of several blocks
// together.
#pragma once

#include "common/byte_stream.h"

namespace tickwire {

// Adds `older`, the bytes of the window before `block`. A second call subtracts them.
void fold_older_bytes(ByteSpan older, Tick tick, std::span<std::byte> block);

class WindowDecoder {
 public:
  // Appends the bytes of a window that `stream` lacks. The window starts at `stream[start]` and has
  // `older_size` bytes before `block`. If that is not possible yet, it keeps the block for later
  // calls and returns false. Requires `start <= stream.size()`; the rest may be untrusted.
  bool decode_block(ByteSpan block, Tick tick, std::size_t start, std::size_t older_size,
                    Bytes& stream);
  // Must be called when the stream has changed in any other way.
  void discard_blocks() { blocks_.clear(); }

 private:
  struct Block {
    Tick tick = 0;
    std::size_t start = 0;
    std::size_t older_size = 0;
    Bytes bytes;

    [[nodiscard]] std::size_t get_end() const { return start + older_size + bytes.size(); }
  };

  bool solve_blocks(std::size_t end, Bytes& stream) const;

  std::vector<Block> blocks_;
};

}  // namespace tickwire
