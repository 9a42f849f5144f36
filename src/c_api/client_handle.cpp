#include "c_api/client_handle.h"

using namespace tickwire;
using namespace tickwire::c_api;

static_assert(TW_DISCONNECTED == static_cast<int>(ConnectionState::kDisconnected));
static_assert(TW_TELEPORTED == static_cast<int>(ChangeKind::kTeleported));

namespace {

template <class Callback, class... Arguments>
void notify(tw_client* client, Callback callback, Arguments... arguments) {
  if (callback != nullptr) {
    callback(client->callbacks.user_data, client, arguments...);
  }
}

}  // namespace

Status tw_client::require_connection() const {
  return has_connection()
             ? Status()
             : make_error(StatusCode::kFailedPrecondition,
                          "this function requires a connection, but the client plays a {}",
                          demo ? "demo" : "broadcast");
}

void tw_client::predict_input(InputContext& context) {
  const ObjectId avatar = context.world.get_viewer(context.player).avatar;
  const tw_input_context c_context{
      .sequence = context.sequence,
      .values = context.input.values.data(),
      .avatar = context.world.contains(avatar) ? to_c_id(avatar) : tw_object_id{},
      .player = context.player,
      .tick_rate = context.tick_rate,
      .is_resimulation = context.mode == InputMode::kResimulation};
  input_context = &context;
  notify(this, callbacks.predict_input, &c_context);
  input_context = nullptr;
}

void tw_client::handle_state_change(ConnectionState state) {
  notify(this, callbacks.handle_state_change, static_cast<int32_t>(state));
}

void tw_client::handle_primary_change(Term term) {
  notify(this, callbacks.handle_primary_change, term);
}

void tw_client::handle_view(const World& view, const ViewChanges& changes) {
  if (callbacks.handle_view == nullptr) {
    return;
  }
  view_changes.clear();
  for (const ViewChange& change : changes) {
    view_changes.push_back(
        {to_c_id(change.id), view.get_type(change.id).index, static_cast<int32_t>(change.kind)});
  }
  notify(this, callbacks.handle_view, view.get_tick(), view_changes.data(), view_changes.size());
}

void tw_client::handle_input_acknowledgement(InputSequence sequence) {
  notify(this, callbacks.handle_input_acknowledgement, sequence);
}

void tw_client::handle_spawn_confirmed(std::int32_t spawn_key, ObjectId id) {
  notify(this, callbacks.handle_spawn_outcome, spawn_key, to_c_id(id));
}

void tw_client::handle_spawn_rejected(std::int32_t spawn_key) {
  notify(this, callbacks.handle_spawn_outcome, spawn_key, tw_object_id{});
}
