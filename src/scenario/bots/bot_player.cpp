#include "scenario/bots/bot_player.h"

#include "common/error.h"
#include "common/overloaded.h"
#include "common/prefetch.h"
#include "scenario/check/rate_check.h"
#include "scenario/runner/run_schedule.h"
#include "test_support/fault_commands.h"
#include "transport/model/link_option_ranges.h"
#include "transport/packet_type.h"

namespace tickwire {
namespace {

// Frame times vary by this share, so that frames take every phase relative to the ticks.
constexpr double kFrameTimeVariation = 0.05;
// A client is playing if it has had a view and a replicated input within this time.
constexpr Duration kMaxPlayGap = 500ms;
// From an input's replication, while later inputs are replicated too.
constexpr Duration kMaxAcknowledgementDelay = 2s;
// The 10 s session timeout, less the interval at which an idle side sends.
constexpr Duration kMinDisconnectingOutage = 9500ms;
// These two keep what waits in a socket far below the size of its buffer.
constexpr Duration kMaxReadInterval = 50ms;
constexpr std::size_t kMaxDeferredReadBytes = 16 << 10;

Duration draw_base_delay(const LinkSection& link, std::uint64_t link_seed) {
  return from_milliseconds(Random(link_seed).draw_real(link.rtt_low_ms, link.rtt_high_ms) / 2);
}

LinkModel create_link(const LinkSection& link, Duration base_delay, std::uint64_t seed,
                      TimePoint now) {
  LinkOptions options = link.options;
  options.rtt_ms = to_milliseconds(2 * base_delay);
  return {options, seed, now};
}

MeterSettings create_meter_settings(const PlayerContext& context, TimePoint match_start_time,
                                    Duration base_delay) {
  return {.clock = {match_start_time, context.scenario.match.tick_rate},
          .base_delay = base_delay,
          .run_start_time = context.start_time,
          .measured_interval = context.measured_interval,
          .timeline_step = get_timeline_step(context.scenario)};
}

// Draws from a generator of its own, so that `light_share` changes no other choice of a run.
bool is_light_bot(const Scenario& scenario, const StartClient& start) {
  return Random(~start.link_seed).draw_real() < scenario.players.light_share;
}

bool is_refusal(DisconnectReason reason) {
  return reason > DisconnectReason::kNone && reason < DisconnectReason::kMatchEnded;
}

}  // namespace

BotPlayer::BotPlayer(PlayerContext& context, ClientIndex index, const StartClient& start,
                     TimePoint now)
    : context_(context),
      index_(index),
      match_id_(start.match_id),
      match_start_time_(start.match_start_time),
      link_section_(context.scenario.links.at(start.link_index)),
      random_(Random(start.link_seed + index + 1).draw_bits()),
      link_delay_(draw_base_delay(link_section_, start.link_seed)),
      base_delay_(link_delay_ + start.path_delay),
      clock_drift_(random_.draw_real(-1e-6, 1e-6) * context.scenario.players.clock_drift_ppm),
      paths_(create_paths(now)),
      monitor_(paths_.front().link, link_delay_,
               {match_start_time_, context.scenario.match.tick_rate}, now),
      meter_(create_meter_settings(context, match_start_time_, base_delay_),
             context.record.by_link[link_section_.name], context.record.timeline, now),
      history_{.player_id = start.player_id},
      hashes_views_(start.hashes_views),
      is_light_(is_light_bot(context.scenario, start)),
      bot_(context.application.create_bot(context.parameters, random_.draw_bits())),
      now_(now),
      next_frame_time_(now +
                       from_seconds(random_.draw_real() / context.scenario.players.frame_rate)) {
  if (paths_.size() > 1) {
    monitor_.add_second_link(paths_.back().link);
  }
  if (link_section_.blocks_udp) {
    tcp_path_ = std::make_unique<TcpPath>(paths_.front().link, link_section_.options.mtu,
                                          context.host, monitor_,
                                          std::bind_front(&BotPlayer::record_downlink, this), now);
  }
  if (const Status status = connect(start.token); !status.is_ok()) {
    stop_with_notice(PlayerNotice::Kind::kDisconnected, status.get_message());
  }
}

std::vector<BotPlayer::Path> BotPlayer::create_paths(TimePoint now) {
  const std::uint64_t seed = random_.draw_bits();
  std::vector<Path> paths;
  paths.push_back({create_link(link_section_, link_delay_, seed, now)});
  if (link_section_.path_count > 1) {
    const Duration delay =
        std::min(link_delay_ + from_milliseconds(link_section_.second_path_extra_rtt_ms / 2),
                 from_milliseconds(kMaxLinkRttMs / 2.0));
    paths.push_back(
        {create_link(link_section_, delay, link_section_.paths_share_outages ? seed : ~seed, now)});
  }
  return paths;
}

Status BotPlayer::connect(const std::string& token) {
  TICKWIRE_RETURN_IF_ERROR(open_sockets());
  Result<Client> client =
      Client::connect({.schema = context_.application.game.schema,
                       .predict_input = [this](InputContext& input) { bot_->predict_input(input); },
                       .listener = this,
                       .entropy_seed = context_.host.get_entropy().draw_id(),
                       .workspace = context_.workspace},
                      token, get_client_time());
  TICKWIRE_RETURN_IF_ERROR(client);
  client_ = std::move(*client);
  client_->set_second_path_enabled(paths_.size() > 1);
  return {};
}

Status BotPlayer::open_sockets() {
  if (tcp_path_) {
    tcp_path_->reset_connections();
  }
  for (Path& path : paths_) {
    path.link.clear_nat_mappings();
    if (path.socket && path.socket->change_port()) {
      continue;
    }
    // A second path has only UDP, and a light bot saves system calls by reading in batches.
    Result<std::unique_ptr<PlayerSocket>> socket = &path == &paths_.front() && !is_light_
                                                       ? context_.host.open_transport()
                                                       : context_.host.open_socket();
    TICKWIRE_RETURN_IF_ERROR(socket);
    path.socket = std::move(*socket);
  }
  return {};
}

void BotPlayer::handle_command(const PlayerCommand& command, TimePoint now) {
  now_ = now;
  if (!client_) {
    return;
  }
  read_sockets();
  const auto stop_inputs = [&] { input_phase_ = std::max(input_phase_, InputPhase::kDraining); };
  std::visit(Overloaded{
                 [&](const StartClient&) { check(false, "a client index is started only once"); },
                 [&](const LeaveMatch&) {
                   stop_inputs();
                   is_leaving_ = true;
                 },
                 [&](const CrashClient&) { stop(now); },
                 [&](const StopInputs&) { stop_inputs(); },
                 [&](const RebindSocket&) {
                   if (const Status status = open_sockets(); !status.is_ok()) {
                     stop_with_notice(PlayerNotice::Kind::kDisconnected, status.get_message());
                   }
                 },
                 [&](const CrashGame& crash) { pending_game_fault_ = crash.fault; },
                 [&](const StartBlackout& blackout) {
                   for (Path& path : paths_) {
                     path.link.add_blackout(blackout.interval.start, blackout.interval.end);
                   }
                 },
                 [&](const ExcludeInterval& exclusion) { meter_.exclude(exclusion.interval); },
                 [&](const ExpectResume& resume) { resume_windows_.push_back(resume.interval); },
             },
             command.body);
}

void BotPlayer::run_frame(TimePoint now) {
  now_ = now;
  const Duration frame_time =
      from_seconds(random_.draw_real(1 - kFrameTimeVariation, 1 + kFrameTimeVariation) /
                   context_.scenario.players.frame_rate);
  // A thread that has fallen behind skips frames, as a game does.
  const Duration lateness = now - next_frame_time_;
  next_frame_time_ += frame_time * (lateness / frame_time + 1);
  if (lateness >= frame_time) {
    // The datagram of the skipped frame leaves that late, although its send will be on time.
    record_send_delay(lateness, now);
  }

  prefetch_state();
  const Duration floor_lag = monitor_.advance_to(now);
  if (now >= next_read_time_) {
    read_sockets();
  }
  deliver_datagrams();
  if (meter_.get_last_view_time() != now) {
    check_decoding();
  }
  // The first views of a match lack most of its players, at whom a bot aims.
  if (needs_view_freeze_ && std::ssize(history_.views) >= context_.scenario.match.tick_rate) {
    client_->freeze_view();
    needs_view_freeze_ = hashes_views_ = false;
  }
  if (const std::optional<double> render_tick = client_->advance_render_tick(get_client_time())) {
    meter_.record_frame(*render_tick, floor_lag, now);
  }
  submit_inputs();
  queue_datagrams();
  deliver_events();
  check_resumption();
  check_external_resumption();
  check_snapshot_rate();
  if (client_->get_state() == ConnectionState::kDisconnected) {
    handle_disconnect();
  } else {
    advance_drain();
  }
}

void BotPlayer::send_due_datagrams(TimePoint now) {
  if (tcp_path_) {
    tcp_path_->advance_to(now);
    return;
  }
  for (Path& path : paths_) {
    while (const std::optional<LinkDatagram> datagram = path.link.poll_uplink(now)) {
      path.socket->send_datagram(datagram->address, datagram->bytes);
      record_send_delay(now - datagram->delivery_time, now);
      monitor_.record_uplink_exit();
    }
  }
}

TimePoint BotPlayer::get_next_send_time() const {
  if (tcp_path_) {
    return tcp_path_->get_next_time();
  }
  return std::min(paths_.front().link.get_next_uplink_time(),
                  paths_.back().link.get_next_uplink_time());
}

// Like the figures that it qualifies, it leaves out the warm-up.
void BotPlayer::record_send_delay(Duration delay, TimePoint now) {
  if (context_.measured_interval.contains(now)) {
    context_.record.bot_send_delay_ms.record(to_milliseconds(delay));
  }
}

void BotPlayer::stop(TimePoint now) {
  if (std::exchange(next_frame_time_, kNever) == kNever) {
    return;
  }
  now_ = now;
  if (client_) {
    read_sockets();
  }
  if (tcp_path_) {
    tcp_path_->close();
  }
  meter_.finish(now);
  if (client_) {
    check_snapshot_rate();
    check_decoding();
    const ClientStats stats = client_->get_stats(get_client_time());
    ClientStatistics& statistics = context_.record.by_link[link_section_.name];
    statistics.model_bytes_per_join.record(static_cast<double>(stats.model_byte_count));
    statistics.view_count += stats.view_count;
    statistics.correction_count += stats.correction_count;
    statistics.input_count += stats.submitted_input_count;
    statistics.predicted_input_count += stats.predicted_input_count;
    client_.reset();
  }
  PlayedMatch& match = context_.record.matches[match_id_];
  match.history.match_id = match_id_;
  match.start_time = match_start_time_;
  match.measured_interval = context_.measured_interval;
  match.history.clients.push_back(std::move(history_));
  match.client_timings.push_back(
      {link_section_.name, base_delay_, meter_.get_exclusions(), meter_.get_gaps()});
}

void BotPlayer::handle_primary_change(Term term) {
  meter_.record_primary_change(term);
  const std::optional<TimePoint> last_view_time = meter_.get_last_view_time();
  if (context_.options.has_external_faults && last_view_time) {
    send_notice(PlayerNotice::Kind::kPrimaryChanged, TimeInterval::of_instant(now_));
    const TimePoint fault_time = *last_view_time - base_delay_;
    meter_.exclude({fault_time, fault_time + kPrimaryFaultTimeout});
    external_fault_ =
        ExternalFault{external_fault_ ? external_fault_->start_time : fault_time, now_};
  }
}

void BotPlayer::handle_view(const World& view, const ViewChanges& /*changes*/) {
  if (!meter_.get_last_view_time()) {
    send_notice(PlayerNotice::Kind::kJoined, TimeInterval::of_instant(now_));
  }
  meter_.record_view(view.get_tick(), now_);
  history_.record_view(view, client_->get_session().player, hashes_views_);
}

void BotPlayer::handle_input_replication(InputSequence sequence) {
  history_.replicated_sequence = std::max(history_.replicated_sequence, sequence);
  check_acknowledgement_delay();
  meter_.record_acknowledgement(now_);
}

void BotPlayer::handle_input_acknowledgement(InputSequence sequence) {
  history_.acknowledgements.push_back({sequence, now_});
}

void BotPlayer::prefetch_state() const {
  prefetch_bytes(bot_.get(), 2 * kCacheLineBytes);
  monitor_.prefetch();
  meter_.prefetch();
  prefetch_end(history_.inputs);
  prefetch_end(history_.views);
  for (const Path& path : paths_) {
    prefetch_bytes(path.socket.get(), kCacheLineBytes);
    path.link.prefetch();
  }
}

// The link delays a datagram from the time at which the socket received it. One that arrives after
// this read is therefore not due before `link_delay_` has passed, and can wait in the socket.
void BotPlayer::read_sockets() {
  if (tcp_path_) {
    tcp_path_->advance_to(now_);
    return;
  }
  std::size_t byte_count = 0;
  for (Path& path : paths_) {
    const auto receive = [&](const Address& source, ByteSpan bytes, TimePoint receive_time) {
      byte_count += bytes.size();
      record_downlink(source, bytes, receive_time);
      path.link.push_downlink(source, bytes, receive_time);
    };
    path.socket->set_stalled(is_stalled());
    path.socket->receive_datagrams(std::cref(receive));
  }
  next_read_time_ =
      byte_count > kMaxDeferredReadBytes ? now_ : now_ + std::min(link_delay_, kMaxReadInterval);
}

void BotPlayer::record_downlink(const Address& source, ByteSpan datagram, TimePoint receive_time) {
  const bool is_snapshot = is_snapshot_start(datagram);
  meter_.record_downlink(get_packet_size(source, datagram), is_snapshot, receive_time);
  if (const auto interval =
          is_snapshot ? rate_detector_.record_snapshot(receive_time) : std::nullopt) {
    send_notice(PlayerNotice::Kind::kMinimumRate, *interval);
  }
}

std::size_t BotPlayer::get_packet_size(const Address& server, ByteSpan datagram) const {
  return get_ip_packet_size(server, datagram.size()) + (tcp_path_ ? TcpPath::kOverheadBytes : 0);
}

void BotPlayer::deliver_datagrams() {
  if (tcp_path_) {
    while (const auto datagram = tcp_path_->receive(is_stalled())) {
      client_->handle_datagram(datagram->source, datagram->payload, get_client_time());
    }
    return;
  }
  for (Path& path : paths_) {
    while (const std::optional<LinkDatagram> datagram = path.link.poll_downlink(now_)) {
      client_->handle_datagram(datagram->address, datagram->bytes, get_client_time());
    }
  }
}

void BotPlayer::submit_inputs() {
  const TimePoint client_time = get_client_time();
  if (pending_game_fault_) {
    const ByteSpan command =
        to_byte_span(kFaultCommands.at(static_cast<std::size_t>(*pending_game_fault_)));
    if (const Result<InputSequence> sequence = client_->submit_command(command, client_time);
        sequence.is_ok()) {
      history_.record_command(*sequence, command, now_);
      pending_game_fault_.reset();
    }
  }
  while (input_phase_ == InputPhase::kPlaying && client_->is_input_due(client_time)) {
    const Input input = bot_->choose_input(*client_);
    history_.record_input(*context_.application.game.schema,
                          *client_->submit_input(input, client_time), input, now_);
    if (const std::optional<Bytes> command = bot_->choose_command(*client_)) {
      const Result<InputSequence> sequence = client_->submit_command(*command, client_time);
      if (sequence.is_ok()) {
        history_.record_command(*sequence, *command, now_);
      }
      bot_->handle_command_result(sequence);
    }
  }
}

void BotPlayer::queue_datagrams() {
  while (const std::optional<OutgoingDatagram> datagram =
             client_->poll_datagram(get_client_time())) {
    meter_.record_uplink(get_packet_size(datagram->destination, datagram->payload), now_);
    if (tcp_path_) {
      tcp_path_->send(datagram->destination, datagram->payload);
      continue;
    }
    monitor_.record_uplink_entry(now_);
    paths_[datagram->path_index].link.push_uplink(datagram->destination, datagram->payload, now_);
  }
}

void BotPlayer::deliver_events() {
  while (const std::optional<Event> event = client_->poll_event()) {
    meter_.record_event(event->tick, now_);
    history_.record_event(*event, now_);
    bot_->handle_event(*event);
  }
}

void BotPlayer::check_resumption() {
  std::erase_if(resume_windows_, [&](const TimeInterval& window) {
    if (window.end > now_) {
      return false;
    }
    if (get_last_play_time() < window.end - kMaxPlayGap && monitor_.was_working(window)) {
      send_notice(PlayerNotice::Kind::kResumeMissed, window);
    }
    return true;
  });
}

void BotPlayer::check_external_resumption() {
  if (!external_fault_ || get_last_play_time() < external_fault_->primary_change_time) {
    return;
  }
  const TimeInterval outage{std::exchange(external_fault_, std::nullopt)->start_time, now_};
  if (outage.get_duration() > kPrimaryFaultTimeout && monitor_.was_working(outage)) {
    send_notice(PlayerNotice::Kind::kResumeMissed, outage);
  }
}

// A gap in play restarts the wait, because `check_resumption` covers it.
void BotPlayer::check_acknowledgement_delay() {
  if (history_.get_acknowledged_sequence() < awaited_sequence_ &&
      meter_.get_last_acknowledgement_time() >= now_ - kMaxPlayGap) {
    if (now_ - awaited_replication_time_ <= kMaxAcknowledgementDelay) {
      return;
    }
    send_notice(PlayerNotice::Kind::kAcknowledgementMissed, {awaited_replication_time_, now_});
  }
  awaited_sequence_ = history_.replicated_sequence;
  awaited_replication_time_ = now_;
}

void BotPlayer::check_decoding() {
  const std::uint64_t count = client_->get_stats(get_client_time()).undecodable_snapshot_count;
  if (std::exchange(undecodable_count_, count) != count) {
    send_notice(PlayerNotice::Kind::kUndecodable, TimeInterval::of_instant(now_));
  }
}

void BotPlayer::check_snapshot_rate() {
  while (const std::optional<TrafficSecond> second = meter_.poll_measured_second()) {
    const double snapshot_bytes = static_cast<double>(second->downlink_byte_count) /
                                  std::max(static_cast<double>(second->snapshot_count), 1.0);
    if (!monitor_.could_carry(second->interval, snapshot_bytes * kMinSnapshotCountPerSecond)) {
      continue;
    }
    if (const std::optional<TimeInterval> miss = find_rate_miss(previous_second_, *second)) {
      send_notice(PlayerNotice::Kind::kRateMissed, *miss,
                  fmt::format("was sent {} snapshots", second->snapshot_count));
    }
    previous_second_ = second;
  }
}

void BotPlayer::advance_drain() {
  if (input_phase_ == InputPhase::kDraining && client_->has_view() && !has_unreplicated_input()) {
    input_phase_ = InputPhase::kDrained;
    history_.expects_all_inputs = true;
    send_notice(PlayerNotice::Kind::kInputsDrained, TimeInterval::of_instant(now_));
  }
  if (input_phase_ == InputPhase::kDrained && is_leaving_) {
    client_->disconnect();
    queue_datagrams();
    stop_with_notice(PlayerNotice::Kind::kLeft);
  }
}

void BotPlayer::handle_disconnect() {
  const DisconnectReason reason = client_->get_disconnect_reason();
  history_.was_told_match_aborted = reason == DisconnectReason::kMatchAborted;
  if (reason == DisconnectReason::kMatchEnded) {
    history_.expects_events_through_tick = ClientHistory::kAllTicks;
    stop_with_notice(PlayerNotice::Kind::kMatchEnded);
  } else {
    stop_with_notice(
        is_refusal(reason) ? PlayerNotice::Kind::kRefused : PlayerNotice::Kind::kDisconnected,
        std::string(to_string(reason)));
  }
}

void BotPlayer::stop_with_notice(PlayerNotice::Kind kind, std::string reason) {
  stop(now_);
  context_.host.send_notice(
      {.client = index_,
       .kind = kind,
       .interval = TimeInterval::of_instant(now_),
       .reason = std::move(reason),
       .was_link_down = monitor_.get_longest_outage() >= kMinDisconnectingOutage});
}

void BotPlayer::send_notice(PlayerNotice::Kind kind, const TimeInterval& interval,
                            std::string reason) {
  context_.host.send_notice({.client = index_,
                             .kind = kind,
                             .interval = interval,
                             .reason = std::move(reason),
                             .last_play_time = get_last_play_time()});
}

bool BotPlayer::is_stalled() const {
  return client_->get_state() == ConnectionState::kReconnecting;
}

bool BotPlayer::has_unreplicated_input() const {
  return !history_.inputs.empty() && history_.inputs.back().sequence > history_.replicated_sequence;
}

std::optional<TimePoint> BotPlayer::get_last_play_time() const {
  return client_ && has_unreplicated_input()
             ? std::min(meter_.get_last_view_time(), meter_.get_last_acknowledgement_time())
             : meter_.get_last_view_time();
}

TimePoint BotPlayer::get_client_time() const {
  return now_ + from_seconds(to_seconds(now_ - context_.start_time) * clock_drift_);
}

}  // namespace tickwire
