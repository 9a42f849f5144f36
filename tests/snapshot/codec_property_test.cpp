#include <gtest/gtest.h>
#include <rapidcheck.h>

#include <map>

#include "snapshot/decoder/decoder.h"
#include "snapshot/encoder/encoder.h"
#include "support/random_world.h"
#include "support/simd_targets.h"
#include "world/view.h"

namespace tickwire {
namespace {

struct Conditions {
  double loss_probability = 0;
  int min_delay_ticks = 0;
  int jitter_ticks = 0;
  double failover_probability = 0;
  double skip_probability = 0;  // Of a client's snapshot, before it is encoded.
  std::uint8_t depth = 0;
  // Of a failover after a tick's snapshots, whose new encoder may inherit the clients' baselines.
  double inheritance_probability = 0;
};

struct Snapshot {
  std::optional<Tick> baseline;
  Bytes payload;
  World expected_view;
};

// A client, the server's record of it, and the messages between them by arrival tick.
struct Session {
  std::unique_ptr<SnapshotDecoder> decoder;
  std::optional<Tick> acknowledged_tick;
  bool has_reordered_baselines = false;
  std::multimap<Tick, Snapshot> snapshots;
  std::multimap<Tick, Tick> acknowledgements;
};

// Compares the kinds of the changes with the server's worlds at the two views.
void check_changes(std::span<const ViewChange> changes, const World& previous, const World& world) {
  for (const auto [id, kind] : changes) {
    RC_ASSERT(previous.contains(id) == (kind != ChangeKind::kSpawned));
    RC_ASSERT(world.contains(id) == (kind != ChangeKind::kDespawned));
  }
}

// A server and clients behind lossy links. A failover keeps the history and replaces the encoder.
class Simulation {
 public:
  Simulation(std::uint64_t seed, const Conditions& conditions)
      : conditions_(conditions), random_(seed), source_(seed) {
    for (PlayerIndex viewer = 0; viewer < RandomWorld::kViewerCount; ++viewer) {
      sessions_.push_back({std::make_unique<SnapshotDecoder>(world_.share_layout(), viewer)});
    }
  }

  void run(int tick_count) {
    for (int tick = 0; tick < tick_count; ++tick) {
      history_.finish_step(world_);
      worlds_.push_back(world_);
      if (!encoder_ || random_.draw_bool(conditions_.failover_probability)) {
        encoder_.emplace(history_);
        promotion_tick_ = world_.get_tick();
      }
      send_snapshots();
      for (Session& session : sessions_) {
        deliver_messages(session);
      }
      if (conditions_.inheritance_probability > 0 &&
          random_.draw_bool(conditions_.inheritance_probability)) {
        encoder_.emplace(history_);
        promotion_tick_ = world_.get_tick() + 1;
      }
      history_.begin_step(world_);
      source_.step();
    }
  }

  void enable_followers() { source_.enable_followers(); }
  [[nodiscard]] const Bytes& get_payloads() const { return payloads_; }
  [[nodiscard]] int get_delta_count() const { return delta_count_; }

 private:
  template <class Message>
  void transmit(std::multimap<Tick, Message>& link, Message message) {
    if (!random_.draw_bool(conditions_.loss_probability)) {
      const int delay = conditions_.min_delay_ticks + random_.draw_int(0, conditions_.jitter_ticks);
      link.emplace(world_.get_tick() + static_cast<Tick>(delay), std::move(message));
    }
  }

  void send_snapshots() {
    std::vector<SnapshotRequest> requests;
    for (PlayerIndex viewer = 0; viewer < RandomWorld::kViewerCount; ++viewer) {
      if (conditions_.skip_probability > 0 && random_.draw_bool(conditions_.skip_probability)) {
        continue;
      }
      const std::optional<Tick> tick = sessions_[viewer].acknowledged_tick;
      requests.push_back(
          {viewer,
           tick && history_.has_baseline(*tick) ? tick : std::nullopt,
           conditions_.depth != 0 || conditions_.inheritance_probability > 0 ? tick : std::nullopt,
           {.depth = conditions_.depth, .may_inherit_baseline = true}});
    }
    encoder_->encode(requests, payloads_);
    for (const SnapshotRequest& request : requests) {
      const ByteSpan payload = std::span(payloads_).subspan(request.offset, request.size);
      Snapshot snapshot{
          request.baseline, {payload.begin(), payload.end()}, World(world_.share_layout())};
      project_view(world_, *source_.get_rule(), request.viewer, snapshot.expected_view);
      transmit(sessions_[request.viewer].snapshots, std::move(snapshot));
    }
  }

  void receive_snapshot(Session& session, const Snapshot& snapshot) {
    SnapshotDecoder& decoder = *session.decoder;
    const Tick tick = snapshot.expected_view.get_tick();
    const World* newest = decoder.get_newest_view();
    const Tick previous_tick = newest != nullptr ? newest->get_tick() : 0;
    const bool is_stale = newest != nullptr && previous_tick >= tick;
    const Status status = decoder.decode(tick, snapshot.baseline, snapshot.payload);
    if (is_stale) {
      RC_ASSERT(status.get_code() == StatusCode::kFailedPrecondition);
    } else if (status.get_code() == StatusCode::kUnavailable) {
      RC_ASSERT(conditions_.depth != 0U);
    } else if (status.get_code() != StatusCode::kNotFound) {
      RC_ASSERT(status.get_message() == std::string());
      RC_ASSERT(*decoder.get_newest_view() == snapshot.expected_view);
      delta_count_ += snapshot.baseline ? 1 : 0;
      if (snapshot.baseline && previous_tick >= promotion_tick_ &&
          !session.has_reordered_baselines) {
        check_changes(decoder.get_changes(), worlds_[previous_tick], worlds_[tick]);
      }
    }
    transmit(session.acknowledgements, *decoder.get_acknowledged_tick());
  }

  void deliver_messages(Session& session) {
    while (const auto snapshot = session.snapshots.extract(world_.get_tick())) {
      receive_snapshot(session, snapshot.mapped());
    }
    // A reordered acknowledgement moves the baseline backwards.
    while (const auto acknowledgement = session.acknowledgements.extract(world_.get_tick())) {
      session.has_reordered_baselines |= acknowledgement.mapped() < session.acknowledged_tick;
      session.acknowledged_tick = acknowledgement.mapped();
    }
  }

  Conditions conditions_;
  Random random_;
  RandomWorld source_;
  const World& world_ = source_.get_world();
  TickHistory history_{world_.share_layout(), source_.get_rule()};
  std::optional<SnapshotEncoder> encoder_;
  std::vector<Session> sessions_;
  int delta_count_ = 0;
  Bytes payloads_;
  std::vector<World> worlds_;  // By tick.
  Tick promotion_tick_ = 0;
};

// Checks `property` on `case_count` cases. RC_PARAMS="seed=N" selects other cases.
template <class Property>
void check_property(int case_count, Property property) {
  rc::detail::TestParams parameters = rc::detail::configuration().testParams;
  if (std::getenv("RC_PARAMS") == nullptr) {
    parameters.seed = 1;
    parameters.maxSuccess = case_count;
  }
  const auto result = rc::detail::checkTestable(property, rc::detail::TestMetadata{}, parameters);
  std::ostringstream message;
  rc::detail::printResultMessage(result, message);
  EXPECT_TRUE(result.template is<rc::detail::SuccessResult>()) << message.str();
}

int generate_int(int low, int high) {
  return *rc::gen::resize(100, rc::gen::inRange(low, high + 1));
}

TEST(CodecPropertyTest, FollowersDecodeTheProjectedView) {
  check_property(20, [] {
    Simulation simulation(generate_int(0, 1 << 30),
                          {.loss_probability = 0.1,
                           .min_delay_ticks = generate_int(0, 4),
                           .jitter_ticks = 2,
                           .failover_probability = 0.02,
                           .depth = static_cast<std::uint8_t>(generate_int(0, 3))});
    simulation.enable_followers();
    simulation.run(100);
    RC_ASSERT(simulation.get_delta_count() > 0);
  });
}

TEST(CodecPropertyTest, AnyLossReorderingAndFailoverDecodesToTheProjectedView) {
  check_property(40, [] {
    Simulation simulation(generate_int(0, 1 << 30),
                          {.loss_probability = generate_int(0, 90) / 100.0,
                           .min_delay_ticks = generate_int(0, 8),
                           .jitter_ticks = generate_int(0, 1) * generate_int(1, 8),
                           .failover_probability = generate_int(0, 10) / 100.0});
    simulation.run(generate_int(1, 120));
  });
}

TEST(CodecPropertyTest, SkippedTicksAndFoldedChunksDecodeToTheProjectedView) {
  check_property(30, [] {
    Simulation simulation(generate_int(0, 1 << 30),
                          {.loss_probability = generate_int(0, 50) / 100.0,
                           .min_delay_ticks = generate_int(1, 8),
                           .failover_probability = generate_int(0, 2) / 100.0,
                           .skip_probability = generate_int(0, 60) / 100.0,
                           .depth = static_cast<std::uint8_t>(generate_int(2, 6))});
    simulation.run(200);
    RC_ASSERT(simulation.get_delta_count() > 20);
  });
}

TEST(CodecPropertyTest, StreamsThatStartAtInheritedBaselinesDecodeToTheProjectedView) {
  check_property(60, [] {
    Simulation simulation(generate_int(0, 1 << 30),
                          {.loss_probability = generate_int(0, 60) / 100.0,
                           .min_delay_ticks = generate_int(0, 8),
                           .jitter_ticks = generate_int(0, 1) * generate_int(1, 8),
                           .skip_probability = generate_int(0, 1) * 0.3,
                           .depth = static_cast<std::uint8_t>(generate_int(0, 1) * 4),
                           .inheritance_probability = generate_int(1, 20) / 100.0});
    simulation.run(150);
    RC_ASSERT(simulation.get_delta_count() > 20);
  });
}

TEST(CodecPropertyTest, RoundTripsUpToTheHistoryLengthKeepDecodingDeltas) {
  check_property(6, [] {
    Simulation simulation(generate_int(0, 1 << 30), {.loss_probability = 0.1,
                                                     .min_delay_ticks = generate_int(30, 58),
                                                     .jitter_ticks = 1,
                                                     .failover_probability = 0.01});
    simulation.run(300);
    RC_ASSERT(simulation.get_delta_count() > 300);
  });
}

TEST(CodecPropertyTest, RewindRestoresEveryRecordedTickExactly) {
  check_property(10, [] {
    RandomWorld source(generate_int(0, 1 << 30));
    TickHistory history(source.get_world().share_layout(), source.get_rule());
    std::vector<World> worlds;
    for (int count = generate_int(2, 300); count > 0; --count, source.step()) {
      history.record(worlds.emplace_back(source.get_world()));
    }
    World rewound = worlds.back();
    for (Tick age = 1; age <= kMaxBaselineAge && age < worlds.size(); age += age % 3 + 1) {
      history.rewind(rewound, worlds.back().get_tick() - age);
      RC_ASSERT(rewound == worlds[worlds.size() - 1 - age]);
    }
  });
}

TEST(CodecPropertyTest, EverySimdTargetDecodesAndProducesIdenticalPayloads) {
  check_property(8, [] {
    const int seed = generate_int(0, 1 << 30);
    std::optional<Bytes> first_payloads;
    for_each_simd_target([&] {
      Simulation simulation(
          seed, {.loss_probability = 0.2, .jitter_ticks = 6, .failover_probability = 0.05});
      simulation.run(40);
      first_payloads = first_payloads.value_or(simulation.get_payloads());
      RC_ASSERT(simulation.get_payloads() == *first_payloads);
    });
  });
}

}  // namespace
}  // namespace tickwire
