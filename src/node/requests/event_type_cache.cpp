#include "node/requests/event_type_cache.h"

#include "node/services/node_list.h"

namespace tickwire {
namespace {

// Answered with the serialized EventLayouts, or with nothing if the node lacks them.
struct ReadEventTypesRequest {
  static constexpr RpcMethod kMethod = RpcMethod::kReadEventTypes;
  using Response = std::optional<Bytes>;
  std::string build;
  TICKWIRE_FIELDS(build)
};

}  // namespace

EventTypeCache::EventTypeCache(ServiceContext& context) : context_(context) {
  layouts_by_build_[context_.game.build] = list_event_layouts(*context_.game.schema);
  context_.rpc.serve<ReadEventTypesRequest>(
      [this](const ReadEventTypesRequest& request, const Callback<std::optional<Bytes>>& respond) {
        const EventLayouts* const layouts = find_layouts(request.build);
        respond(layouts == nullptr ? std::nullopt : std::optional(serialize(*layouts)));
      });
}

const EventLayouts* EventTypeCache::find_layouts(const std::string& build) const {
  const auto entry = layouts_by_build_.find(build);
  return entry == layouts_by_build_.end() ? nullptr : &entry->second;
}

void EventTypeCache::load_layouts(const std::string& build, Callback<Status> callback) {
  const auto nodes = context_.nodes->shuffle_nodes(context_.io.get_entropy().draw_id());
  const auto node = std::ranges::find(nodes, build, &NodeRecord::build);
  if (node == nodes.end()) {
    load_stored_layouts(build, std::move(callback));
    return;
  }
  context_.rpc.call(
      (*node)->control_plane, ReadEventTypesRequest{build}, {kPeerCallTimeout},
      [this, build, callback = std::move(callback)](const Result<std::optional<Bytes>>& bytes) {
        if (EventLayouts layouts; bytes.is_ok() && *bytes && deserialize(**bytes, layouts)) {
          layouts_by_build_.emplace(build, std::move(layouts));
          callback({});
        } else {
          load_stored_layouts(build, callback);
        }
      });
}

void EventTypeCache::load_stored_layouts(const std::string& build, Callback<Status> callback) {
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
