// The functions of Session for a client with two paths. The main link carries all that depends on
// packet numbers: event blocks, and paced and chained snapshots. The secondary link takes every
// second snapshot against the acknowledged view. journal/two-paths.md has the design.
#include <utility>

#include "node/sessions/path_comparison.h"
#include "node/sessions/session.h"

namespace tickwire {
namespace {

// A path without snapshots is probed at this interval, so that its state is known when it is
// needed.
constexpr Duration kSecondaryProbeInterval = 110ms;
// Nothing is sent on a secondary path that the client has not used for this long. It exceeds the
// interval of a client's datagrams to a standby.
constexpr Duration kSecondaryPathTimeout = 3s;

}  // namespace

ClientLink& Session::find_or_create_link(std::size_t path_index) {
  if (link_.get_path_index() == path_index) {
    return link_;
  }
  if (!secondary_link_) {
    secondary_link_ =
        std::make_unique<ClientLink>(context_.gateway, derive_keys(identity_), context_.replica_id,
                                     context_.tick_rate, context_.max_rate, path_index);
  }
  return *secondary_link_;
}

bool Session::is_secondary_link_active(TimePoint now) const {
  return secondary_link_ && secondary_link_->get_receive_time() > now - kSecondaryPathTimeout &&
         !secondary_link_->get_path_mtu().is_below_minimum();
}

LinkState Session::get_secondary_link_state(TimePoint now) const {
  return secondary_link_->get_state(context_.get_input_batch_delay(), now);
}

bool Session::is_alternating(const LinkState& main_state, TimePoint now) const {
  if (!is_secondary_link_active(now)) {
    return false;
  }
  const LinkState state = get_secondary_link_state(now);
  return state.flow == LinkFlow::kClear && !is_much_worse(state, main_state);
}

// The rate of an idle link grows without a measurement, so it gets one attempt until the client has
// caught up. The transfer can only return from there to the link that it has measured.
bool Session::should_restart_transfer(const LinkState& main_state, TimePoint now) const {
  // Before the first view, the secondary link's rate is only the initial guess.
  if (!policy_.has_had_baseline() || (restart_ && restart_->path_index == link_.get_path_index())) {
    return false;
  }
  const LinkState state = get_secondary_link_state(now);
  return (restart_ || is_much_faster(state, main_state)) &&
         is_transfer_much_slower(main_state, state, link_.get_transfer_size(),
                                 link_.count_extra_shards(now));
}

void Session::choose_main_link(TimePoint now) {
  if (!is_secondary_link_active(now)) {
    return;
  }
  // A standby sends too little to measure either path.
  const bool is_main_unused =
      link_.get_receive_time() < secondary_link_->get_receive_time() - kSecondaryPathTimeout;
  const LinkState state = get_link_state(now);
  // An exchange would restart a transfer. Its own queue makes its path look worse, and a client
  // without a view reports so rarely that the path seems silent.
  const bool is_transferring = link_.is_transferring(now) && state.flow < LinkFlow::kDown;
  if (restart_ && !is_transferring && policy_.get_backlog() == nullptr &&
      policy_.get_baseline() >= restart_->tick) {
    restart_.reset();
  }
  const bool is_restarted = is_transferring && should_restart_transfer(state, now);
  const bool is_secondary_better =
      is_transferring ? is_restarted : is_much_worse(state, get_secondary_link_state(now));
  if (is_restarted) {
    restart_ = {context_.match.get_tick(),
                restart_ ? restart_->path_index : link_.get_path_index()};
    secondary_link_->mark_transferring(now);
  }
  if (!link_.get_address() || link_.get_path_mtu().is_below_minimum() ||
      (is_main_unused && !context_.is_primary()) || is_secondary_better) {
    link_.discard_unsent_shards();
    link_.get_budget().set_event_load(EventLoad::kTail);
    std::swap(link_, *secondary_link_);
    policy_.reset_sent_tick();
    events_.forget_packet_numbers();
  }
}

ClientLink& Session::choose_snapshot_link(const SendPlan& plan, TimePoint now) {
  is_secondary_turn_ = !is_secondary_turn_ && plan.alternates_paths &&
                       plan.snapshot->kind == SnapshotKind::kAcknowledged &&
                       secondary_link_->get_budget().check_credit(now);
  return is_secondary_turn_ ? *secondary_link_ : link_;
}

void Session::send_secondary_probes(bool allows_path_search, TimePoint now) {
  if (!is_secondary_link_active(now)) {
    return;
  }
  if (now - secondary_link_->get_send_time() >= kSecondaryProbeInterval) {
    secondary_link_->send_empty_probe(now);
  }
  secondary_link_->send_path_probe(allows_path_search, now);
}

}  // namespace tickwire
