#pragma once

#include <vector>

#include "snapshot/decoder/decoder_workspace.h"
#include "tickwire/client.h"

namespace tickwire {

// One DecoderWorkspace for each layout that a client is using.
class ClientWorkspace::Implementation {
 public:
  // Takes the arguments of WorldLayout::create, and fails if that does.
  Result<std::shared_ptr<DecoderWorkspace>> find_or_create(
      const std::shared_ptr<const Schema>& schema, std::span<const std::size_t> capacities,
      std::size_t viewer_capacity);

 private:
  std::vector<std::weak_ptr<DecoderWorkspace>> workspaces_;
};

}  // namespace tickwire
