#include "client/client_workspace.h"

#include <algorithm>

#include "common/error.h"

namespace tickwire {

ClientWorkspace::ClientWorkspace() : implementation_(std::make_unique<Implementation>()) {}
ClientWorkspace::~ClientWorkspace() = default;

Result<std::shared_ptr<DecoderWorkspace>> ClientWorkspace::Implementation::find_or_create(
    const std::shared_ptr<const Schema>& schema, std::span<const std::size_t> capacities,
    std::size_t viewer_capacity) {
  std::erase_if(workspaces_, [](const auto& workspace) { return workspace.expired(); });
  for (const std::weak_ptr<DecoderWorkspace>& candidate : workspaces_) {
    std::shared_ptr<DecoderWorkspace> workspace = candidate.lock();
    const WorldLayout& layout = *workspace->plan.layout;
    if (layout.schema == schema && layout.viewer_capacity == viewer_capacity &&
        std::ranges::equal(layout.ranges, capacities, {}, &TypeRange::capacity)) {
      return workspace;
    }
  }
  auto layout = WorldLayout::create(schema, capacities, viewer_capacity);
  TICKWIRE_RETURN_IF_ERROR(layout);
  auto workspace = std::make_shared<DecoderWorkspace>(std::move(*layout));
  workspaces_.push_back(workspace);
  return workspace;
}

}  // namespace tickwire
