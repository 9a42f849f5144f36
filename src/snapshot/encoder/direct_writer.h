// Writes the direct sections of the clients' payloads.
#pragma once

#include <functional>

#include "snapshot/encoder/payload_request.h"

namespace tickwire {

// Each symbol of a section waits for the previous one, so two sections are written at a time.
using DirectBuffers = std::array<UninitializedBuffer<std::byte>, 2>;

// The section is valid during the call.
using SectionHandler =
    std::function<void(std::span<const PayloadRequest> requests, ByteSpan section)>;

// Calls `handle_section` with the requests that have a payload, in any order. Neighbours with the
// same section share a call.
void write_direct_sections(std::span<const PayloadRequest> requests, DirectBuffers& buffers,
                           const SectionHandler& handle_section);

}  // namespace tickwire
