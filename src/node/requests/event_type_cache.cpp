#include "node/requests/event_type_cache.h"

namespace tickwire {

EventTypeCache::EventTypeCache(ServiceContext& context) : context_(context) {
  layouts_by_build_[context_.game.build] = list_event_layouts(*context_.game.schema);
}

const EventLayouts* EventTypeCache::find_layouts(const std::string& build) const {
  const auto entry = layouts_by_build_.find(build);
  return entry == layouts_by_build_.end() ? nullptr : &entry->second;
}

void EventTypeCache::load_layouts(const std::string& build, Callback<Status> callback) {
  context_.store.submit(StoreExchangeEventTypes{build}, [this, build,
                                                         callback = std::move(callback)](
                                                            const Result<Bytes>& bytes) {
    EventLayouts layouts;
    if (!bytes.is_ok()) {
      callback(bytes.get_status());
    } else if (!deserialize(*bytes, layouts)) {
      callback(make_error(
          StatusCode::kFailedPrecondition,
          R"(the store lacks the event types of build "{}"; read the events without is_decoded, and give their types as indices)",
          build));
    } else {
      layouts_by_build_.emplace(build, std::move(layouts));
      callback({});
    }
  });
}

}  // namespace tickwire
