// Both ends of the client protocol on virtual time: replicas of one match, and their clients.
// Frames reach the standbys at once, and the test controls the roles and the watermarks.
#pragma once

#include <deque>
#include <list>

#include "support/session_client.h"
#include "support/session_replica.h"
#include "test_support/fault_commands.h"

namespace tickwire::test {

struct AppliedInput {
  Tick tick = 0;
  FrameInput entry;
};

class SessionCluster {
 public:
  static constexpr TimePoint kStartTime{100s};

  explicit SessionCluster(MatchSpec match_spec = make_test_spec(), int replica_count = 3,
                          GameDefinition definition = make_test_game())
      : game(std::move(definition)), spec(std::move(match_spec)) {
    spec.allows_fault_injection = true;
    for (int index = 0; index < replica_count; ++index) {
      add_replica(*Match::create(game, spec));
    }
    promote(0);
  }

  SessionReplica& add_replica(std::unique_ptr<Match> match) {
    replicas.emplace_back(game, std::move(match), keyring,
                          static_cast<std::uint16_t>(replicas.size()), now);
    publish_replicas();
    return replicas.back();
  }

  void publish_replicas() {
    std::vector<ReplicaEndpoint> endpoints;
    for (const SessionReplica& replica : replicas) {
      if (replica.is_running) {
        endpoints.push_back(replica.endpoint);
      }
    }
    for (SessionReplica& replica : replicas) {
      replica.sessions.set_replicas(endpoints);
    }
  }

  void promote(std::size_t index) {
    primary_index = index;
    get_primary().sessions.become_primary(++term, kStartTime, now);
    publish_replicas();
  }

  // Stops the primary, and promotes the next replica after `delay`.
  void fail_over(Duration delay = 110ms) {
    get_primary().is_running = false;
    run_for(delay);
    promote(primary_index + 1);
  }

  [[nodiscard]] TokenClaims make_claims(std::string player_id) {
    const WallTime wall_time = get_primary().io.wall_time;
    return {.match_id = spec.match_id,
            .player_id = std::move(player_id),
            .build = game.build,
            .schema_hash = game.schema->compute_client_hash(),
            .issue_time = wall_time,
            .expiry_time = wall_time + 60s,
            .issue_term = term,
            .issue_tick = get_match().get_tick()};
  }

  ConnectToken issue_token(const TokenClaims& claims) {
    std::vector<Address> addresses;
    addresses.reserve(replicas.size());
    for (std::size_t offset = 0; offset < replicas.size(); ++offset) {
      addresses.push_back(replicas[(primary_index + offset) % replicas.size()].get_address());
    }
    return *parse_connect_token(*issue_connect_token(*keyring, claims, addresses, entropy));
  }

  SessionClient& add_client(ConnectToken token, const LinkOptions& link = make_clean_link()) {
    return clients.emplace_back(client_config, std::move(token), link, 1000 + clients.size(), now);
  }

  SessionClient& add_client(std::string player_id, const LinkOptions& link = make_clean_link()) {
    return add_client(issue_token(make_claims(std::move(player_id))), link);
  }

  // Returns a client that has been playing for a second.
  SessionClient& join_client(std::string player_id, const LinkOptions& link = make_clean_link()) {
    SessionClient& client = add_client(std::move(player_id), link);
    check(run_until([&] { return client.is_connected(); }, 5s), "the client did not connect");
    run_for(1s);
    return client;
  }

  void run_for(Duration duration) {
    run_until([] { return false; }, duration);
  }

  // Returns false if `condition` does not hold within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const TimePoint end_time = now + timeout; !condition(); run_step()) {
      if (now >= end_time) {
        return false;
      }
    }
    return true;
  }

  // Delivers a copy of `datagram` to the primary, and returns what the primary sends in reply.
  std::vector<RecordedDatagram> inject_datagram(const Address& source, ByteSpan datagram) {
    Bytes copy(datagram.begin(), datagram.end());
    get_primary().gateway.handle_datagram(source, copy, now, now);
    return get_primary().io.sink.take_datagrams();
  }

  // Ends the match on every running replica.
  void close(DisconnectReason reason) {
    is_closed = true;
    for (SessionReplica& replica : replicas) {
      replica.sessions.release(replicated_tick, saved_tick, now);
      replica.sessions.close(reason, now);
    }
  }

  [[nodiscard]] SessionReplica& get_primary() { return replicas[primary_index]; }
  [[nodiscard]] const Match& get_match() { return *get_primary().match; }
  [[nodiscard]] const Seat& get_seat(const SessionClient& client) {
    return get_match().get_seat_table().get_seat(client.get_player());
  }
  [[nodiscard]] TimePoint get_tick_time(Tick tick) const {
    return kStartTime + get_tick_offset(tick, spec.tick_rate);
  }

  // Returns the saved events that `client` must have received, in order.
  [[nodiscard]] std::vector<Event> list_expected_events(const SessionClient& client) {
    const EventLog& log = get_match().get_event_log();
    std::vector<Event> events;
    for (EventSequence sequence = client.connection.get_admission()->first_event;
         sequence <= log.count_events_through(saved_tick); ++sequence) {
      if (log.is_in_audience(sequence, client.get_player())) {
        events.push_back(log.get_event(sequence).to_event());
      }
    }
    return events;
  }

  GameDefinition game;
  MatchSpec spec;
  SeededEntropy entropy{1};
  std::shared_ptr<const Keyring> keyring = std::make_shared<Keyring>(Keyring::generate(entropy));
  ConnectionConfig client_config{.schema = game.schema};
  TimePoint now = kStartTime;
  Duration step = 1ms;
  std::deque<SessionReplica> replicas;
  std::list<SessionClient> clients;
  std::size_t primary_index = 0;
  Term term = 0;

  // While false, the watermark stays where it is.
  bool is_replicating = true;
  bool is_saving = true;
  bool is_closed = false;
  Tick replicated_tick = 0;
  Tick saved_tick = 0;
  std::vector<std::string> backend_commands;  // For the next frame.
  std::map<PlayerIndex, std::vector<AppliedInput>> applied_inputs;
  // Sees every datagram that a replica sends.
  std::function<void(const SessionReplica&, const RecordedDatagram&)> observe_downlink;

 private:
  void run_step() {
    now += step;
    for (SessionClient& client : clients) {
      if (client.is_running && !client.is_frozen) {
        client.run_frame(now);
      }
      deliver_uplink(client.link, client.address);
      if (client.second_link) {
        deliver_uplink(*client.second_link, client.second_address);
      }
    }
    if (get_primary().is_running && !is_closed) {
      run_primary();
    }
    for (SessionReplica& replica : replicas) {
      if (replica.is_running) {
        replica.sessions.handle_timeout(now);
        deliver_downlink(replica);
      }
    }
  }

  void deliver_uplink(LinkModel& link, const Address& source) {
    while (const auto datagram = link.poll_uplink(now)) {
      for (SessionReplica& replica : replicas) {
        if (replica.is_running && replica.get_address() == datagram->address) {
          replica.gateway.handle_datagram(source, datagram->bytes, now, now);
        }
      }
    }
  }

  void deliver_downlink(SessionReplica& replica) {
    for (const RecordedDatagram& datagram : replica.io.sink.take_datagrams()) {
      if (observe_downlink) {
        observe_downlink(replica, datagram);
      }
      for (SessionClient& client : clients) {
        if (client.is_running && client.address == datagram.destination) {
          client.link.push_downlink(replica.get_address(), datagram.bytes, now);
        } else if (client.second_link && client.second_address == datagram.destination) {
          client.second_link->push_downlink(replica.get_address(), datagram.bytes, now);
        }
      }
    }
  }

  // A tick is saved one step after it is replicated.
  void run_primary() {
    SessionReplica& primary = get_primary();
    saved_tick = is_saving ? replicated_tick : saved_tick;
    const Tick first_tick = primary.match->get_tick();
    while (!primary.match->is_over() && get_tick_time(primary.match->get_tick() + 1) <= now) {
      run_tick(primary);
    }
    if (primary.match->get_tick() != first_tick) {
      check(primary.sessions.encode_snapshots(now).is_ok(), "the relevance rule threw");
    }
    replicated_tick = is_replicating ? primary.match->get_tick() : replicated_tick;
    primary.sessions.release(replicated_tick, saved_tick, now);
  }

  void run_tick(SessionReplica& primary) {
    frame_.reset(primary.match->get_tick() + 1, term);
    frame_.backend_commands = std::exchange(backend_commands, {});
    primary.sessions.fill_frame(frame_, now);
    primary.sessions.prepare_tick();
    const Status status = primary.match->produce_frame(frame_);
    check(status.is_ok(), status.get_message());
    primary.sessions.record_tick(now);
    for (const FrameInput& entry : frame_.inputs) {
      applied_inputs[entry.player].push_back({frame_.tick, entry});
    }
    Bytes hints;
    primary.sessions.write_hints(hints);
    for (SessionReplica& replica : replicas) {
      if (replica.is_running && replica.match->get_spec().match_id == spec.match_id &&
          replica.match->get_tick() + 1 == frame_.tick) {
        replica.sessions.prepare_tick();
        check(replica.match->apply_frame(frame_).is_ok(), "a standby diverged");
        replica.sessions.record_tick(now);
        replica.sessions.apply_hints(hints);
        replica.sessions.record_saved_tick(saved_tick);
      }
    }
  }

  Frame frame_;
};

}  // namespace tickwire::test
