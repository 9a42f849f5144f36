// The replicas and witnesses of one match on simulated machines, without a game. The invariants of
// docs/replication.md are checked after every step.
#pragma once

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>
#include <memory>
#include <set>
#include <stdexcept>

#include "replication/consensus/voter.h"
#include "replication/replica.h"

namespace tickwire::test {

struct ReplicaClusterOptions {
  std::uint64_t seed = 1;
  int machine_count = 5;
  int standby_count = 2;
  int failure_tolerance = 1;
  int tick_rate = 60;
  Duration failure_timeout = 100ms;
  Duration link_delay = 500us;
  Duration link_jitter = 100us;  // It reorders messages.
  double loss_probability = 0;
  double duplicate_probability = 0;
  double event_probability = 0.2;
  double large_frame_probability = 0;
  Duration game_load_time{};
  std::size_t checkpoint_padding_bytes = 5000;
  int zone_count = 1;  // Machine `index` is in zone `index % zone_count`.
};

struct TestMachine {
  WorkerEndpoint worker;
  bool is_up = true;
  bool can_send = true;
  bool can_receive = true;
  bool can_reach_voters = true;  // False: its requests to voters are lost, but not its replies.
  Status load_status{};
  bool accepts_replicas = true;
  bool is_draining = false;
  std::set<int> unreachable_machines;  // What this machine sends to them is lost.
  TimePoint resume_time;               // It is paused until then.
  Duration extra_delay{};              // Of what it sends.
  Duration fsync_time = 1ms;
  double load = 0;
};

class ReplicaCluster {
 public:
  // A frame starts with a unique id. A replica's history is the ids of its frames.
  using FrameId = std::uint64_t;
  using History = std::vector<FrameId>;

  class HostedVoter final : public VoterHost {
   public:
    HostedVoter(ReplicaCluster& owner, int machine_index, Incarnation incarnation)
        : cluster(owner),
          machine(machine_index),
          endpoint{.id = owner.entropy_.draw_id(), .worker = owner.machines[machine].worker},
          voter(kMatchId, incarnation, endpoint.id, *this, owner.now) {}

    void send_voter_message(const WorkerEndpoint& destination,
                            const VoterMessage& message) override {
      cluster.send_voter_message(endpoint.worker, destination, message);
    }
    void store_record(const Voter& /*voter*/) override { cluster.store_record(*this); }

    ReplicaCluster& cluster;
    const int machine;
    const VoterEndpoint endpoint;
    Voter voter;
  };

  class Host final : public ReplicaHost {
   public:
    Host(ReplicaCluster& owner, int machine_index, Incarnation incarnation = 1)
        : cluster(owner),
          machine(machine_index),
          voter(owner.add_voter(machine, incarnation).voter),
          endpoint{.id = voter.get_id(), .worker = owner.machines[machine].worker},
          replica({.match_id = kMatchId,
                   .endpoint = endpoint,
                   .tick_rate = owner.options.tick_rate,
                   .failure_timeout = owner.options.failure_timeout,
                   .failure_tolerance = owner.options.failure_tolerance},
                  *this, voter, owner.now) {}

    void send_message(const ReplicaEndpoint& destination, ByteSpan message) override {
      cluster.send_message(*this, destination, message);
    }
    void find_standby(const StandbyRequest& request, StandbyCallback callback) override {
      cluster.find_standby(*this, request, std::move(callback));
    }
    void create_initial_checkpoint(ReplicaId learner_id) override {
      Bytes seed = serialize(History(history.begin(), history.begin() + simulated_tick));
      seed.resize(seed.size() + cluster.options.checkpoint_padding_bytes);
      cluster.run_on_host(endpoint.id, cluster.options.link_delay, [learner_id, seed](Host& host) {
        host.replica.provide_initial_checkpoint(learner_id, seed, host.cluster.now);
      });
    }
    void load_initial_checkpoint(Bytes seed, Tick tick) override {
      cluster.run_on_host(endpoint.id, cluster.options.link_delay, [seed, tick](Host& host) {
        host.replica.finish_checkpoint_load(host.restore_history(seed, tick), host.cluster.now);
      });
    }
    Status restore_history(ByteSpan seed, Tick tick) {
      ByteReader reader(seed);
      read_values(reader, history);
      if (!reader.is_ok() || history.size() != tick) {
        history.clear();
        return {StatusCode::kDataLoss, "the seed is malformed"};
      }
      simulated_tick = tick;
      cluster.record_copies(*this, 0);
      return {};
    }
    void handle_hints(ByteSpan /*hints*/, Tick tick) override { hint_tick = tick; }
    void schedule_poll() override {}
    bool defers_events() override { return cluster.defers_events; }
    StandbyRank get_takeover_rank() override {
      return StandbyRank::of_load(cluster.machines[machine].load);
    }
    void report_event(ReplicaEventKind kind, std::string_view detail) override {
      cluster.event_log_ += fmt::format("{:.3f} s, machine {}, event {}: {}\n",
                                        to_seconds(cluster.now - TimePoint(1h)), machine,
                                        static_cast<int>(kind), detail);
      ++cluster.event_counts_[kind];
      if (cluster.event_hook) {
        cluster.schedule(0s, [&owner = cluster, kind] { owner.event_hook(kind); });
      }
    }
    EntropySource& get_entropy() override { return cluster.entropy_; }
    WallTime get_wall_time() override { return WallTime(cluster.now.time_since_epoch()); }
    void find_witness(const WitnessRequest& request, WitnessCallback callback) override {
      cluster.find_witness(*this, request, std::move(callback));
    }
    ClusterLayout get_cluster_layout() override { return {cluster.zone_sizes, cluster.zone_sizes}; }
    void register_match(const MatchRecord& record, RegistrationCallback callback) override {
      cluster.register_match(endpoint.id, record, callback);
    }

    ReplicaCluster& cluster;
    const int machine;
    Voter& voter;
    const ReplicaEndpoint endpoint;
    Replica replica;
    History history;
    Tick simulated_tick = 0;
    Tick hint_tick = 0;
    bool diverges = false;  // At its next frame.
    bool has_diverged = false;
    bool is_simulating = true;
    bool is_syncing = false;
    Tick synced_tick = 0;
    TimePoint wake_time = kNever;
  };

  static constexpr const char* kMatchId = "match";

  explicit ReplicaCluster(const ReplicaClusterOptions& cluster_options)
      : options(cluster_options), random(options.seed), entropy_(~options.seed) {
    for (int index = 0; index < options.machine_count; ++index) {
      const Address address = Address::from_ipv4(0x7f000001, static_cast<std::uint16_t>(index + 1));
      const std::string name = fmt::format("machine-{}", index);
      const std::string zone = fmt::format("zone-{}", index % options.zone_count);
      machines.push_back({.worker = {entropy_.draw_id(), address, address, name, name, zone}});
      ++zone_sizes[zone];
    }
  }

  Host& create_match(int machine = 0) {
    Host& host = add_host(machine, ++incarnation_count_);
    host.replica.create_match({.incarnation = incarnation_count_,
                               .build = "test",
                               .standby_count = options.standby_count},
                              now);
    poll(host);
    return host;
  }

  void schedule(Duration delay, std::function<void()> action) {
    actions_.emplace(now + delay, std::move(action));
  }

  void run_for(Duration duration) {
    const TimePoint end_time = now + duration;
    while (!actions_.empty() && actions_.begin()->first <= end_time) {
      const auto action = actions_.extract(actions_.begin());
      now = action.key();
      action.mapped()();
    }
    now = end_time;
  }

  // Returns whether `condition` became true within `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    for (const TimePoint end_time = now + timeout; !condition() && now < end_time;) {
      run_for(250us);
    }
    return condition();
  }

  // Runs `action` and then the host's duties, unless the replica is destroyed first.
  void run_on_host(ReplicaId id, Duration delay, std::function<void(Host&)> action) {
    schedule(delay, [this, id, action = std::move(action)]() mutable {
      Host* const host = find_host(id);
      if (host != nullptr && now < machines[host->machine].resume_time) {
        run_on_host(id, machines[host->machine].resume_time - now, std::move(action));
      } else if (host != nullptr) {
        action(*host);
        poll(*host);
      }
    });
  }

  // The same for a voter, whose replica may have to act afterwards.
  void run_on_voter(VoterId id, Duration delay, std::function<void(Voter&)> action) {
    schedule(delay, [this, id, action = std::move(action)]() mutable {
      const auto entry = voters.find(id);
      if (entry == voters.end()) {
        return;
      }
      if (const TimePoint time = machines[entry->second->machine].resume_time; now < time) {
        run_on_voter(id, time - now, std::move(action));
        return;
      }
      Voter& voter = entry->second->voter;
      action(voter);
      if (voter.get_record().config.is_final() && voter.is_publishable()) {
        publish_outcome(voter.get_record().config.phase);
      }
      if (Host* const host = find_host(id)) {
        poll(*host);
      } else if (voter.is_dismissed(now)) {
        voters.erase(id);
      }
    });
  }

  // Runs one step of outcome recovery from the record of `revision`. Returns the published outcome,
  // or kUnresolved while a report is missing.
  MatchPhase recover_outcome(Revision revision) {
    const MatchPhase phase = follow_reports(revision, [this](const VoterEndpoint& endpoint) {
      const auto entry = voters.find(endpoint.id);
      if (entry == voters.end()) {
        return machines[get_machine(endpoint)].is_up;
      }
      run_on_voter(endpoint.id, 0s, [this](Voter& target) { target.stop(now); });
      const Voter& voter = entry->second->voter;
      return (voter.is_stopped() || voter.get_record().config.is_final()) &&
             voter.get_durable_revision() == voter.get_record().revision;
    });
    publish_outcome(phase);
    return phase;
  }

  void kill_machine(int machine) {
    machines[machine].is_up = false;
    std::erase_if(hosts, [&](const auto& entry) { return entry.second->machine == machine; });
    std::erase_if(voters, [&](const auto& entry) { return entry.second->machine == machine; });
  }

  void restart_machine(int machine) {
    kill_machine(machine);
    machines[machine].is_up = true;
    machines[machine].worker.id = entropy_.draw_id();
  }

  void isolate_machine(int machine, bool is_isolated) {
    machines[machine].can_send = machines[machine].can_receive = !is_isolated;
  }

  void set_draining(int machine, bool is_draining) {
    machines[machine].accepts_replicas = !is_draining;
    if (std::exchange(machines[machine].is_draining, is_draining) != is_draining) {
      zone_sizes[machines[machine].worker.zone] += is_draining ? -1 : 1;
    }
    for (const auto& [id, hosted] : voters) {
      if (hosted->machine == machine) {
        hosted->voter.set_draining(is_draining);
      }
    }
    for (const auto& [id, host] : hosts) {
      if (host->machine == machine) {
        run_on_host(id, 0s,
                    [=, this](Host& target) { target.replica.set_draining(is_draining, now); });
      }
    }
  }

  void request_handover(ReplicaId successor_id, Duration timeout) {
    run_on_host(config.primary.id, 0s, [=, this](Host& target) {
      target.replica.request_handover({successor_id, HandoverReason::kHighLoad, now + timeout},
                                      now);
    });
  }

  Host* find_host(ReplicaId id) {
    const auto entry = hosts.find(id);
    return entry == hosts.end() ? nullptr : entry->second.get();
  }

  static int get_machine(const ReplicaEndpoint& replica) {
    return replica.worker.peer_address.port - 1;
  }
  [[nodiscard]] int get_primary_machine() const { return get_machine(config.primary); }
  [[nodiscard]] int get_standby_machine(std::size_t index) const {
    return get_machine(config.standbys.at(index));
  }
  [[nodiscard]] int get_witness_machine(std::size_t index) const {
    return get_machine(config.witnesses.at(index));
  }
  Host& get_primary() { return *hosts.at(config.primary.id); }
  Host& get_standby(std::size_t index) { return *hosts.at(config.standbys.at(index).id); }
  int count_events(ReplicaEventKind kind) { return event_counts_[kind]; }

  // True if the members are exactly the live replicas, no standby is missing, and ticks flow.
  [[nodiscard]] bool is_steady() const {
    const auto is_healthy_member = [&](const auto& entry) {
      return config.has_member(entry.first) && !entry.second->has_diverged;
    };
    return config.phase == MatchPhase::kRunning &&
           std::ssize(config.standbys) == options.standby_count &&
           hosts.size() == config.standbys.size() + 1 &&
           std::ranges::all_of(hosts, is_healthy_member) && !released.empty() &&
           now - release_time < 100ms;
  }

  // For failure messages.
  [[nodiscard]] std::string describe_state() const {
    std::string text = fmt::format("seed {}: {}, {} released\n{}", options.seed,
                                   to_string(config.phase), released.size(), event_log_);
    for (const auto& [id, host] : hosts) {
      text += fmt::format("machine {}: role {}, member {}, term {}, last tick {}, diverged {}\n",
                          host->machine, static_cast<int>(host->replica.get_role()),
                          config.has_member(id), host->replica.get_term(),
                          host->replica.get_last_tick(), host->has_diverged);
    }
    return text;
  }

  ReplicaClusterOptions options;
  Random random;
  TimePoint now{1h};
  std::vector<TestMachine> machines;
  // The list of nodes, which keeps the machines that are down.
  ZoneSizes zone_sizes;
  std::map<VoterId, std::unique_ptr<HostedVoter>> voters;
  std::map<ReplicaId, std::unique_ptr<Host>> hosts;

  bool can_register = true;  // Otherwise, registrations wait.
  Duration registration_response_delay = 1ms;
  bool can_vote = true;              // False: every request to a voter is lost.
  Duration vote_delay{};             // Added to each request to a voter.
  double late_vote_probability = 0;  // Such a request arrives up to 2 s later.
  bool are_workers_full = false;
  Tick final_tick = ~Tick{0};
  std::size_t next_frame_padding_bytes = 0;
  std::function<void(ReplicaEventKind)> event_hook;
  // May change a message in flight, or drop it by returning false.
  std::function<bool(const Host& sender, const ReplicaEndpoint& destination, Bytes&)> message_hook;
  // May drop a message by returning false.
  std::function<bool(const VoterMessage&)> voter_message_hook;
  bool checks_invariants = true;

  // Observations.
  MatchConfig config;  // Of the newest decided record.
  std::map<Revision, MatchConfig> records;
  MatchPhase published_phase = MatchPhase::kRunning;
  std::optional<MatchRecord> registered_record;
  History released;
  Tick saved_tick = 0;
  TimePoint release_time;
  Duration max_release_gap{};
  std::vector<Status> discard_reasons;
  bool defers_events = false;  // See ReplicaHost.
  std::size_t message_count = 0;
  std::size_t timeout_count = 0;
  std::size_t voter_message_count = 0;
  std::size_t ballot_message_count = 0;  // Prepare and accept requests.

 private:
  void require(bool condition, std::string_view invariant) const {
    if (!condition && checks_invariants) {
      throw std::logic_error(fmt::format("violated at {:.3f} s: {}; {}",
                                         to_seconds(now - TimePoint(1h)), invariant,
                                         describe_state()));
    }
  }

  Duration draw_duration(Duration limit) {
    return from_seconds(random.draw_real(0, to_seconds(limit)));
  }

  HostedVoter& add_voter(int machine, Incarnation incarnation) {
    auto hosted = std::make_unique<HostedVoter>(*this, machine, incarnation);
    const VoterId id = hosted->endpoint.id;
    run_on_voter(id, kDismissalTimeout, [](Voter& /*voter*/) {});
    return *voters.emplace(id, std::move(hosted)).first->second;
  }

  Host& add_host(int machine, Incarnation incarnation) {
    auto host = std::make_unique<Host>(*this, machine, incarnation);
    const ReplicaId id = host->endpoint.id;
    Host& added = *hosts.emplace(id, std::move(host)).first->second;
    schedule_wake(added);
    run_on_host(id, options.game_load_time, [this](Host& target) {
      target.replica.finish_game_load(machines[target.machine].load_status, now);
    });
    return added;
  }

  [[nodiscard]] bool is_connected(int source, int destination) const {
    return machines[source].can_send && machines[destination].can_receive &&
           machines[destination].is_up &&
           !machines[source].unreachable_machines.contains(destination);
  }

  void send_message(const Host& sender, const ReplicaEndpoint& destination, ByteSpan message) {
    ++message_count;
    message_buffer_.assign(message.begin(), message.end());
    const int target = get_machine(destination);
    if (target < 0 || target >= options.machine_count || !is_connected(sender.machine, target) ||
        (message_hook && !message_hook(sender, destination, message_buffer_))) {
      return;
    }
    const Bytes bytes = message_buffer_;
    for (int count = random.draw_bool(options.duplicate_probability) ? 2 : 1; count > 0; --count) {
      if (!random.draw_bool(options.loss_probability)) {
        schedule(
            options.link_delay + machines[sender.machine].extra_delay +
                draw_duration(options.link_jitter),
            [=, this, source = sender.endpoint] { deliver_message(source, destination, bytes); });
      }
    }
  }

  void deliver_message(const ReplicaEndpoint& source, const ReplicaEndpoint& destination,
                       const Bytes& message) {
    const int target = get_machine(destination);
    if (find_host(destination.id) != nullptr) {
      run_on_host(destination.id, 0s, [=, this](Host& host) {
        require(host.replica.handle_message(source.worker, message, now),
                "messages are well-formed");
      });
    } else if (machines[target].is_up && now >= machines[target].resume_time &&
               is_connected(target, get_machine(source))) {
      const bool has_restarted = machines[target].worker.id != destination.worker.id;
      run_on_host(source.id, options.link_delay, [=, this](Host& host) {
        has_restarted ? host.replica.handle_worker_successor(destination.worker.id,
                                                             machines[target].worker, now)
                      : host.replica.handle_replica_gone(destination.id, now);
      });
    }
  }

  void find_standby(const Host& host, const StandbyRequest& request,
                    ReplicaHost::StandbyCallback callback) {
    std::vector<int> candidates;
    for (int index = 0; index < options.machine_count; ++index) {
      const TestMachine& machine = machines[index];
      if (is_connected(host.machine, index) && is_connected(index, host.machine) &&
          machine.accepts_replicas && now >= machine.resume_time &&
          std::ranges::count(request.excluded_workers, machine.worker.id) == 0 &&
          std::ranges::count(request.excluded_nodes, machine.worker.node) == 0 &&
          std::ranges::count(request.retained_workers, machine.worker.machine,
                             &WorkerEndpoint::machine) == 0) {
        candidates.push_back(index);
      }
    }
    Result<ReplicaEndpoint> result = Status(
        are_workers_full ? StatusCode::kResourceExhausted : StatusCode::kNotFound, "no worker");
    // All machines are in one zone.
    if (!candidates.empty() && !are_workers_full && !request.requires_better_zone) {
      result =
          add_host(candidates[random.draw_bits() % candidates.size()], host.voter.get_incarnation())
              .endpoint;
    }
    run_on_host(host.endpoint.id, 4 * options.link_delay,
                [=, this, callback = std::move(callback)](Host&) { callback(result, now); });
  }

  void find_witness(const Host& host, const WitnessRequest& request,
                    ReplicaHost::WitnessCallback callback) {
    std::vector<int> candidates;
    for (int index = 0; index < options.machine_count; ++index) {
      const TestMachine& machine = machines[index];
      if (is_connected(host.machine, index) && is_connected(index, host.machine) &&
          !machine.is_draining && now >= machine.resume_time &&
          std::ranges::count(request.excluded_machines, machine.worker.machine) == 0 &&
          std::ranges::count(request.excluded_zones, machine.worker.zone) == 0) {
        candidates.push_back(index);
      }
    }
    Result<VoterEndpoint> result = Status(StatusCode::kNotFound, "no worker");
    if (!candidates.empty()) {
      HostedVoter& witness = add_voter(candidates[random.draw_bits() % candidates.size()],
                                       request.record.config.incarnation);
      witness.voter.adopt_record(request.record, now);
      result = witness.endpoint;
    }
    run_on_host(host.endpoint.id, 2 * options.link_delay,
                [=, this, callback = std::move(callback)](Host&) { callback(result, now); });
  }

  void register_match(ReplicaId id, const MatchRecord& record,
                      const ReplicaHost::RegistrationCallback& callback) {
    run_on_host(id, 2ms, [=, this](Host&) {
      if (!can_register) {
        register_match(id, record, callback);
        return;
      }
      registered_record = registered_record.value_or(record);
      const bool is_owner = registered_record->config.incarnation == record.config.incarnation;
      run_on_host(id, registration_response_delay, [=, this](Host&) {
        callback(is_owner ? Status() : Status(StatusCode::kAlreadyExists, "the id is taken"), now);
      });
    });
  }

  void send_voter_message(const WorkerEndpoint& source, const WorkerEndpoint& destination,
                          const VoterMessage& message) {
    const int origin = source.peer_address.port - 1;
    const int target = destination.peer_address.port - 1;
    const bool is_vote = is_request(message.body);
    ++voter_message_count;
    ballot_message_count += is_vote && !std::holds_alternative<VoterQuery>(message.body) ? 1 : 0;
    if (target < 0 || target >= options.machine_count || !is_connected(origin, target) ||
        (is_vote && !(can_vote && machines[origin].can_reach_voters)) ||
        (voter_message_hook && !voter_message_hook(message))) {
      return;
    }
    for (int count = random.draw_bool(options.duplicate_probability) ? 2 : 1; count > 0; --count) {
      Duration delay =
          options.link_delay + machines[origin].extra_delay + draw_duration(options.link_jitter);
      if (is_vote) {
        delay += random.draw_bool(late_vote_probability) ? draw_duration(2s) : vote_delay;
      }
      if (!random.draw_bool(options.loss_probability)) {
        schedule(delay, [=, this, bytes = encode_voter_message(message)] {
          deliver_voter_message(source, destination, bytes);
        });
      }
    }
  }

  void deliver_voter_message(const WorkerEndpoint& source, const WorkerEndpoint& destination,
                             const Bytes& bytes) {
    VoterMessage message;
    if (!decode_voter_message(bytes, message)) {
      require(false, "voter messages are well-formed");
      return;
    }
    const int target = destination.peer_address.port - 1;
    const TestMachine& machine = machines[target];
    if (voters.contains(message.receiver)) {
      run_on_voter(message.receiver, 0s,
                   [=, this](Voter& voter) { voter.handle_message(source, message, now); });
    } else if (!machine.is_up || now < machine.resume_time) {
      return;
    } else if (machine.worker.id == destination.id) {
      if (const std::optional<VoterMessage> reply = make_gone_reply(message)) {
        send_voter_message(machine.worker, source, *reply);
      }
    } else if (is_connected(target, source.peer_address.port - 1)) {
      run_on_host(message.sender, options.link_delay, [=, this](Host& host) {
        host.replica.handle_worker_successor(destination.id, machines[target].worker, now);
      });
    }
  }

  void store_record(const HostedVoter& hosted) {
    const MatchRecord& record = hosted.voter.get_record();
    const auto [entry, is_new] = records.try_emplace(record.revision, record.config);
    require(entry->second == record.config, "at most one record is decided for each revision");
    if (is_new) {
      event_log_ += fmt::format("{:.3f} s, machine {}, revision {}, term {}, {} standbys, voters:",
                                to_seconds(now - TimePoint(1h)), hosted.machine, record.revision,
                                record.config.term, record.config.standbys.size());
      std::set<std::string> voter_machines;
      for (const VoterEndpoint& voter : record.config.list_voters()) {
        event_log_ += fmt::format(" {}", get_machine(voter));
        require(voter_machines.insert(voter.worker.machine).second, "voters share no machine");
      }
      event_log_ += "\n";
      require(validate_match_config(record.config).is_ok() && !config.is_final() &&
                  record.config.term >= config.term && record.revision == records.size(),
              "records are valid and consecutive, terms do not decrease, and the end is final");
      config = record.config;
      check_configuration();
    }
    run_on_voter(hosted.endpoint.id, machines[hosted.machine].fsync_time,
                 [this, record](Voter& voter) {
                   Revision& revision = durable_revisions_[voter.get_id()];
                   revision = std::max(revision, record.revision);
                   voter.set_durable_revision(record.revision, now);
                 });
    run_on_voter(hosted.endpoint.id, kDismissalTimeout, [](Voter& /*voter*/) {});
  }

  // Rule O4. `has_report` says whether a voter's disk is readable and can no longer change.
  MatchPhase follow_reports(Revision revision,
                            const std::function<bool(const VoterEndpoint&)>& has_report) {
    const MatchConfig& start = records.at(revision);
    if (start.is_final()) {
      return start.phase;
    }
    bool has_all_reports = true;
    for (const VoterEndpoint& voter : start.list_voters()) {
      if (!has_report(voter)) {
        has_all_reports = false;
      } else if (durable_revisions_[voter.id] > revision) {
        return follow_reports(durable_revisions_[voter.id], has_report);
      }
    }
    return has_all_reports ? MatchPhase::kAborted : MatchPhase::kUnresolved;
  }

  void publish_outcome(MatchPhase phase) {
    if (phase == MatchPhase::kUnresolved || phase == published_phase || !checks_invariants) {
      return;
    }
    require(published_phase == MatchPhase::kRunning, "all published outcomes are equal");
    published_phase = phase;
    for (const auto& [revision, start] : records) {
      require(follow_reports(revision, [](const VoterEndpoint&) { return true; }) == phase,
              "recovery from any record finds the published outcome after a power loss");
    }
  }

  void poll(Host& host) {
    Replica& replica = host.replica;
    if (replica.get_role() != ReplicaRole::kDiscarded) {
      simulate_frames(host);
      while (replica.can_append_frame() && now >= get_next_tick_time(host)) {
        run_tick(host);
      }
      start_fsync(host);
      check_release(host);
    }
    if (replica.get_role() >= ReplicaRole::kFinished) {
      if (replica.get_role() == ReplicaRole::kFinished) {
        publish_outcome(replica.get_config().phase);
      } else {
        require(!config.has_member(host.endpoint.id) || replica.is_unresolved(),
                "a member is not discarded");
      }
      discard_reasons.push_back(replica.get_discard_reason());
      run_on_voter(host.endpoint.id, 0s, [](Voter& /*voter*/) {});
      hosts.erase(ReplicaId{host.endpoint.id});
    } else {
      schedule_wake(host);
    }
  }

  [[nodiscard]] TimePoint get_next_tick_time(const Host& host) const {
    return host.replica.get_start_time() +
           get_tick_offset(host.replica.get_last_tick() + 1, options.tick_rate);
  }

  void schedule_wake(Host& host) {
    const TimePoint wake_time = std::max(
        now, std::min(host.replica.get_next_deadline(),
                      host.replica.can_append_frame() ? get_next_tick_time(host) : kNever));
    if (wake_time >= host.wake_time) {
      return;
    }
    host.wake_time = wake_time;
    // The extra microsecond puts a resumed machine's timers after its queued messages.
    run_on_host(host.endpoint.id, wake_time - now, [this, wake_time](Host& paused) {
      run_on_host(paused.endpoint.id, 1us, [this, wake_time](Host& woken) {
        if (woken.wake_time == wake_time) {
          woken.wake_time = kNever;
          if (now >= woken.replica.get_next_deadline()) {
            ++timeout_count;
            woken.replica.handle_timeout(now);
          }
        }
      });
    });
  }

  void simulate_frames(Host& host) {
    Replica& replica = host.replica;
    const Tick previous_tick = host.history.size();
    while (host.history.size() < replica.get_last_tick()) {
      host.history.push_back(
          ByteReader(replica.get_frame(host.history.size() + 1)).read_fixed<FrameId>());
    }
    record_copies(host, previous_tick);
    if (host.simulated_tick == host.history.size() || host.has_diverged || !host.is_simulating) {
      return;
    }
    if (host.diverges) {
      host.has_diverged = true;
      replica.set_diverged("the hash differs", now);
    } else {
      host.simulated_tick = host.history.size();
      replica.set_simulated_tick(host.simulated_tick, now);
    }
  }

  void run_tick(Host& host) {
    require(!host.has_diverged, "a diverged replica runs no tick");
    if (now - get_next_tick_time(host) > 2s) {
      host.replica.set_start_time(host.replica.get_start_time() + (now - get_next_tick_time(host)));
    }
    Bytes frame;
    ByteWriter(frame).write_fixed(host.history.emplace_back(++frame_count_));
    frame.resize(random.draw_bool(options.large_frame_probability) ? random.draw_int(4000, 90000)
                                                                   : random.draw_int(8, 400));
    frame.resize(frame.size() + std::exchange(next_frame_padding_bytes, 0));
    host.simulated_tick = host.history.size();
    record_copies(host, host.simulated_tick - 1);
    host.replica.append_frame(frame,
                              {.has_events = random.draw_bool(options.event_probability),
                               .is_last = host.simulated_tick >= final_tick},
                              to_byte_span("hints"), now);
  }

  void record_copies(const Host& host, Tick previous_tick) {
    for (Tick tick = previous_tick; tick < host.history.size(); ++tick) {
      memory_copies_[host.history[tick]].insert(host.machine);
    }
  }

  void start_fsync(Host& host) {
    if (host.is_syncing || host.synced_tick == host.history.size()) {
      return;
    }
    host.is_syncing = true;
    run_on_host(host.endpoint.id, machines[host.machine].fsync_time,
                [this, tick = host.history.size()](Host& synced) {
                  for (; synced.synced_tick < tick; ++synced.synced_tick) {
                    disk_copies_[synced.history[synced.synced_tick]].insert(synced.machine);
                  }
                  synced.is_syncing = false;
                  synced.replica.set_durable_tick(tick, now);
                });
  }

  static bool is_prefix(const History& prefix, std::size_t size, const History& history) {
    return size <= history.size() &&
           std::equal(prefix.begin(), prefix.begin() + size, history.begin());
  }

  void check_release(const Host& host) {
    const Tick replicated_tick = host.replica.get_replicated_tick();
    const std::size_t min_copy_count = options.standby_count == 0 ? 1 : 2;
    require(replicated_tick <= host.history.size() &&
                is_prefix(released, std::min<Tick>(replicated_tick, released.size()), host.history),
            "a match has one history");
    require(host.replica.get_saved_tick() <= replicated_tick, "a saved tick is replicated");
    const bool has_released = released.size() < replicated_tick;
    while (released.size() < replicated_tick) {
      released.push_back(host.history[released.size()]);
      require(memory_copies_[released.back()].size() >= min_copy_count,
              "nothing is released from one copy");
    }
    for (; saved_tick < host.replica.get_saved_tick(); ++saved_tick) {
      require(disk_copies_[released[saved_tick]].size() >= min_copy_count,
              "a saved tick is on two disks");
    }
    if (has_released) {
      max_release_gap =
          std::max(max_release_gap, release_time == TimePoint() ? 0s : now - release_time);
      release_time = now;
    }
    check_configuration();
  }

  void check_configuration() {
    if (config.phase != MatchPhase::kRunning) {
      return;
    }
    const Host* const primary = find_host(config.primary.id);
    const bool is_leading = primary != nullptr && primary->replica.get_term() == config.term;
    require(!is_leading || is_prefix(released, released.size(), primary->history),
            "a released tick is in the log of every later primary");
    bool is_recoverable = false;
    std::set<int> member_machines{get_primary_machine()};
    for (const ReplicaEndpoint& member : config.standbys) {
      require(member_machines.insert(get_machine(member)).second, "members share no machine");
      const Host* const standby = find_host(member.id);
      require(!is_leading || standby == nullptr ||
                  is_prefix(standby->history, standby->history.size(), primary->history),
              "a listed standby's log is a prefix of its primary's");
      require(options.failure_tolerance == 1 || standby == nullptr ||
                  standby->history.size() >= released.size() ||
                  standby->history.size() < config.min_tick,
              "every listed standby that has min_tick holds every released tick");
      is_recoverable |= standby == nullptr || standby->history.size() >= released.size();
    }
    // A candidate that has found no learner in time is the only holder of min_tick.
    require(is_recoverable || released.size() <= config.min_tick || options.standby_count == 0,
            "a listed standby holds every released tick");
  }

  SeededEntropy entropy_;
  std::multimap<TimePoint, std::function<void()>> actions_;
  std::map<ReplicaEventKind, int> event_counts_;
  Bytes message_buffer_;
  std::string event_log_;
  Incarnation incarnation_count_ = 0;
  std::map<VoterId, Revision> durable_revisions_;  // They survive a restart.
  FrameId frame_count_ = 0;
  std::map<FrameId, std::set<int>> memory_copies_;  // The machines that have held each frame.
  std::map<FrameId, std::set<int>> disk_copies_;
};

}  // namespace tickwire::test
