// The event types of every build. The store keeps them, so that they outlive the build's nodes.
#pragma once

#include "match/event_types.h"
#include "node/services/service_context.h"

namespace tickwire {

class EventTypeCache {
 public:
  explicit EventTypeCache(ServiceContext& context);

  // Returns null unless `load_layouts` has succeeded for `build`, or it is this node's.
  [[nodiscard]] const EventLayouts* find_layouts(const std::string& build) const;
  // Asks a node of that build, so that a running match needs no store, and then the store.
  void load_layouts(const std::string& build, Callback<Status> callback);

 private:
  void load_stored_layouts(const std::string& build, Callback<Status> callback);

  ServiceContext& context_;
  std::map<std::string, EventLayouts> layouts_by_build_;
};

}  // namespace tickwire
