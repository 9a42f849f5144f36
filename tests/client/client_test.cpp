#include "tickwire/client.h"

#include <gmock/gmock.h>

#include <set>

#include "common/histogram.h"
#include "support/player_network.h"

namespace tickwire {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Checks each notification against the earlier ones.
struct CheckingListener final : ClientListener {
  void handle_state_change(ConnectionState state) override { states.push_back(state); }
  void handle_primary_change(Term term) override { terms.push_back(term); }
  void handle_input_acknowledgement(InputSequence sequence) override {
    EXPECT_GT(sequence, std::exchange(acknowledged_sequence, sequence));
  }
  void handle_spawn_confirmed(std::int32_t spawn_key, ObjectId id) override {
    EXPECT_TRUE(confirmed_keys.insert(spawn_key).second);
    EXPECT_TRUE(objects.contains(id));
  }
  void handle_view(const World& view, const ViewChanges& changes) override {
    EXPECT_GT(view.get_tick(), std::exchange(tick, view.get_tick()));
    for (const auto [id, kind] : changes) {
      if (kind == ChangeKind::kSpawned || kind == ChangeKind::kEntered) {
        EXPECT_TRUE(objects.insert(id).second && view.contains(id));
      } else if (kind != ChangeKind::kTeleported) {
        EXPECT_EQ(objects.erase(id), 1);
      }
    }
    EXPECT_EQ(objects.size(), view.get_alive_mask().count());
  }

  std::vector<ConnectionState> states;
  std::vector<Term> terms;
  InputSequence acknowledged_sequence = 0;
  std::set<std::int32_t> confirmed_keys;
  std::set<ObjectId> objects;
  Tick tick = 0;
};

class ClientTest : public testing::Test {
 protected:
  void connect(const LinkOptions& link_options = test::make_clean_link(),
               bool is_spectator = false) {
    link = &network.add_link(link_options);
    client = *Client::connect(options, network.issue_token("player", is_spectator), get_time());
  }

  [[nodiscard]] TimePoint get_time() const {
    return cluster.now +
           from_seconds(to_seconds(cluster.now - test::SessionCluster::kStartTime) * clock_drift);
  }

  void play(Duration duration) {
    network.run_for(duration, [&] { run_frame(); });
  }

  void run_frame() {
    const TimePoint now = get_time();
    while (const auto datagram = link->poll_downlink(cluster.now)) {
      client->handle_datagram(datagram->address, datagram->bytes, now);
    }
    while (submits_inputs && client->is_input_due(now)) {
      const Input input = test::draw_test_input(random);
      fire_count += input.get(schema.fire);
      last_sequence = *client->submit_input(input, now);
    }
    while (const auto datagram = client->poll_datagram(now)) {
      link->push_uplink(datagram->destination, datagram->payload, cluster.now);
    }
    if (const auto frame = client->interpolate(now)) {
      ASSERT_GE(frame->get_render_tick() + 1e-4, render_tick);
      render_tick = frame->get_render_tick();
      render_ages_ms.record(to_milliseconds(cluster.now - cluster.get_tick_time(0)) -
                            render_tick * 1000 / cluster.spec.tick_rate);
    }
    while (const auto event = client->poll_event()) {
      events.push_back(*event);
      early_event_count += event->tick > listener.tick ? 1 : 0;
      undrawn_event_count += static_cast<double>(event->tick) > render_tick + 1e-4 ? 1 : 0;
    }
  }

  // Stops the inputs, and compares the prediction with the server's avatar.
  void expect_agreement_with_server() {
    const std::int32_t predicted_x =
        client->get_predicted_world().get(client->get_avatar(), schema.avatar_x);
    submits_inputs = false;
    play(1s);
    EXPECT_EQ(client->get_acknowledged_sequence(), last_sequence);
    EXPECT_EQ(listener.acknowledged_sequence, last_sequence);
    EXPECT_EQ(cluster.get_match().get_world().get(client->get_avatar(), schema.avatar_x),
              predicted_x);
    EXPECT_DOUBLE_EQ(client->get_smoothed(client->get_avatar(), schema.avatar_x, get_time()),
                     predicted_x);
    EXPECT_EQ(get_stats().correction_count, 0);
    EXPECT_EQ(get_stats().undecodable_snapshot_count, 0);
  }

  [[nodiscard]] ClientStats get_stats() const { return client->get_stats(get_time()); }

  const test::TestSchema& schema = test::get_test_schema();
  test::SessionCluster cluster;
  test::PlayerNetwork network{cluster};
  CheckingListener listener;
  ClientOptions options{.schema = schema.schema,
                        .predict_input = test::apply_test_input,
                        .listener = &listener,
                        .entropy_seed = 1};
  LinkModel* link = nullptr;
  std::optional<Client> client;
  Random random{1};
  double clock_drift = 0;
  bool submits_inputs = true;

  InputSequence last_sequence = 0;
  std::size_t fire_count = 0;
  double render_tick = 0;
  Histogram render_ages_ms;
  std::vector<Event> events;
  int early_event_count = 0;
  int undrawn_event_count = 0;
};

// The second client gets the same datagrams at the same times, and sends nothing.
TEST_F(ClientTest, AHeadlessClientInASharedWorkspaceHasTheSameViewsAndRenderTicks) {
  const std::string token = network.issue_token("player");
  link = &network.add_link(LinkOptions{.rtt_ms = 120});
  options.workspace = std::make_shared<ClientWorkspace>();
  submits_inputs = false;
  client = *Client::connect(options, token, get_time());
  options.listener = nullptr;
  Client headless = *Client::connect(options, token, get_time());
  network.run_for(3s, [&] {
    const TimePoint now = get_time();
    while (const auto datagram = link->poll_downlink(now)) {
      headless.handle_datagram(datagram->address, datagram->bytes, now);
      client->handle_datagram(datagram->address, datagram->bytes, now);
    }
    while (headless.poll_datagram(now)) {
    }
    run_frame();
    ASSERT_EQ(headless.advance_render_tick(now).value_or(0), render_tick);
    if (client->has_view()) {
      const World view = client->get_view();
      ASSERT_TRUE(headless.get_view() == view);
    }
  });
  EXPECT_GT(headless.get_stats(get_time()).view_count, 100);
}

TEST_F(ClientTest, PredictsEveryInputCorrectlyThroughBurstLoss) {
  connect(LinkOptions{.rtt_ms = 200});
  play(20s);
  expect_agreement_with_server();
  EXPECT_GT(get_stats().submitted_input_count, 1100);
  EXPECT_EQ(get_stats().predicted_input_count, get_stats().submitted_input_count);
  EXPECT_EQ(listener.confirmed_keys.size(), fire_count);
}

TEST_F(ClientTest, FollowsAFailoverAndReportsIt) {
  connect();
  play(1s);
  cluster.get_primary().is_running = false;
  play(400ms);
  cluster.promote(1);
  play(1s);
  expect_agreement_with_server();
  EXPECT_THAT(listener.terms, ElementsAre(2));
  EXPECT_EQ(get_stats().primary_change_count, 1);
  EXPECT_THAT(listener.states,
              ElementsAre(ConnectionState::kConnected, ConnectionState::kReconnecting,
                          ConnectionState::kConnected));
}

TEST_F(ClientTest, DrawsWithin100MsOfTheServerOnANearLink) {
  connect(LinkOptions{.rtt_ms = 60, .loss_percent = 2, .loss_model = LossModel::kUniform});
  play(20s);
  EXPECT_LE(render_ages_ms.get_percentile(0.99), 100);
  EXPECT_LT(get_stats().starved_frame_count, get_stats().frame_count / 50);
  EXPECT_NEAR(to_milliseconds(get_stats().view_age),
              to_milliseconds(cluster.now - cluster.get_tick_time(listener.tick)), 10);
}

class DriftingClientTest : public ClientTest, public testing::WithParamInterface<double> {};

TEST_P(DriftingClientTest, NeitherTheDelayNorTheInputQueueGrowsInTenMinutes) {
  clock_drift = GetParam();
  cluster.step = 8ms;
  connect();
  play(10min);
  EXPECT_GT(get_stats().view_count, 35900);
  EXPECT_LE(render_ages_ms.get_percentile(0.999), 65);
  EXPECT_LT(get_stats().starved_frame_count, get_stats().frame_count / 50);
  EXPECT_LE(get_stats().connection.unacknowledged_input_count, 8);
  EXPECT_GT(get_stats().view_count, 35900);
  expect_agreement_with_server();
}

INSTANTIATE_TEST_SUITE_P(FastAndSlow, DriftingClientTest, testing::Values(0.005, -0.005));

using LargeDriftTest = DriftingClientTest;

TEST_P(LargeDriftTest, ClientInterpolatesAndKeepsTheInputRate) {
  clock_drift = GetParam();
  connect();
  play(10s);
  render_ages_ms = {};
  const ClientStats start_stats = get_stats();
  const InputSequence start_sequence = last_sequence;
  play(20s);

  EXPECT_NEAR(static_cast<double>(last_sequence - start_sequence) / 20, 60, 0.5);
  EXPECT_LE(render_ages_ms.get_percentile(0.5), 100);
  EXPECT_LT(get_stats().starved_frame_count - start_stats.starved_frame_count,
            (get_stats().frame_count - start_stats.frame_count) / 20);
}

INSTANTIATE_TEST_SUITE_P(FastAndSlow, LargeDriftTest, testing::Values(-0.08, -0.025, 0.025, 0.07));

TEST_F(ClientTest, ClientWithAFastClockInterpolatesAfterFourSeconds) {
  clock_drift = 0.07;
  connect();
  play(4s);
  const ClientStats start_stats = get_stats();
  play(6s);
  EXPECT_LT(get_stats().starved_frame_count - start_stats.starved_frame_count,
            (get_stats().frame_count - start_stats.frame_count) / 20);
}

TEST_F(ClientTest, TheDelayReturnsToItsTargetAfterStepsOfTheRoundTripTime) {
  connect();
  for (const double rtt_ms : {40, 200, 40}) {
    *link = LinkModel(test::make_clean_link(rtt_ms), 1, cluster.now);
    play(25s);
    render_ages_ms = {};
    const std::uint64_t starved_count = get_stats().starved_frame_count;
    play(2s);
    EXPECT_LE(render_ages_ms.get_max(), rtt_ms / 2 + 25) << "rtt_ms " << rtt_ms;
    EXPECT_LE(get_stats().starved_frame_count, starved_count + 20);
  }
  expect_agreement_with_server();
}

// The frame interval in milliseconds, and the inputs per second that it should give.
class SlowClientTest : public ClientTest,
                       public testing::WithParamInterface<std::pair<int, int>> {};

TEST_P(SlowClientTest, InputRateFallsGraduallyWithTheFrameRate) {
  const auto [interval_ms, expected_rate] = GetParam();
  connect();
  play(1s);
  const auto play_slowly = [&,
                            interval = std::chrono::milliseconds(interval_ms)](Duration duration) {
    for (Duration time{}; time < duration; time += interval) {
      run_frame();
      network.run_for(interval, [] {});
    }
  };
  play_slowly(4s);
  const InputSequence first_sequence = client->get_acknowledged_sequence();
  play_slowly(10s);
  EXPECT_NEAR(static_cast<double>(client->get_acknowledged_sequence() - first_sequence) / 10,
              expected_rate, 2);
  play(1s);
  expect_agreement_with_server();
}

INSTANTIATE_TEST_SUITE_P(TenToOneFramePerSecond, SlowClientTest,
                         testing::Values(std::pair(100, 60), std::pair(125, 60), std::pair(200, 60),
                                         std::pair(250, 60), std::pair(333, 48), std::pair(500, 32),
                                         std::pair(1000, 16)));

TEST_F(ClientTest, AfterAFreezeOfFiveSecondsThePlayerRegainsControlWithoutABurst) {
  connect();
  play(1s);
  network.run_for(5s, [] {});
  const InputSequence sequence_before = last_sequence;
  play(500ms);
  EXPECT_LE(last_sequence - sequence_before, 45);
  render_ages_ms = {};
  play(1s);
  EXPECT_LE(render_ages_ms.get_max(), 130);
  EXPECT_EQ(get_stats().predicted_input_count, get_stats().submitted_input_count);
  expect_agreement_with_server();
}

TEST_F(ClientTest, AFullInputQueueIsReportedAndLosesNothing) {
  connect();
  play(1s);
  link->add_blackout(cluster.now, cluster.now + 3s);
  play(2900ms);
  EXPECT_FALSE(client->is_input_due(get_time()));
  EXPECT_EQ(client->submit_input({}, get_time()).get_status().get_code(),
            StatusCode::kResourceExhausted);
  EXPECT_LT(get_stats().predicted_input_count, get_stats().submitted_input_count);
  play(5s);
  expect_agreement_with_server();
}

TEST_F(ClientTest, InputsAreClampedAndCommandsShareTheirSequence) {
  submits_inputs = false;
  connect();
  EXPECT_EQ(client->submit_input({}, get_time()).get_status().get_code(),
            StatusCode::kFailedPrecondition);
  play(500ms);
  const std::int32_t start_x = client->get_view().get(client->get_avatar(), schema.avatar_x);
  EXPECT_EQ(*client->submit_command(to_byte_span("hello"), get_time()), 1);
  last_sequence = *client->submit_input({{1000, 0, 0, 7}}, get_time());
  EXPECT_EQ(last_sequence, 2);
  expect_agreement_with_server();
  EXPECT_EQ(client->get_view().get(client->get_avatar(), schema.avatar_x), start_x + 3);
  EXPECT_EQ(std::ranges::count(events, schema.echo_event, &Event::type), 1);
}

TEST_F(ClientTest, AnInputCarriesTheTimeThatWasDrawn) {
  connect();
  play(1s);
  submits_inputs = false;
  const ViewTime drawn = client->interpolate(get_time())->get_view_time();
  ASSERT_TRUE(client->submit_input({}, get_time()).is_ok());
  play(200ms);
  EXPECT_EQ(cluster.applied_inputs[0].back().entry.view_time, drawn);
}

TEST_F(ClientTest, EventsComeAtOnceOrWaitForTheViewOrTheFrame) {
  for (const auto timing :
       {EventTiming::kImmediate, EventTiming::kAfterView, EventTiming::kAfterRender}) {
    options.event_timing = timing;
    cluster.get_primary().sessions.set_snapshot_rate_limit(20);
    early_event_count = undrawn_event_count = 0;
    events.clear();
    listener.objects.clear();
    listener.acknowledged_sequence = 0;
    render_tick = 0;
    connect();
    play(3s);
    EXPECT_GT(events.size(), 20);
    EXPECT_EQ(early_event_count > 0, timing == EventTiming::kImmediate);
    EXPECT_EQ(undrawn_event_count > 0, timing != EventTiming::kAfterRender);
  }
}

TEST_F(ClientTest, TheEndOfTheMatchReleasesTheEventsThatWaited) {
  options.event_timing = EventTiming::kAfterRender;
  connect();
  play(1s);
  cluster.backend_commands = {"emit"};
  play(20ms);
  cluster.close(DisconnectReason::kMatchEnded);
  play(500ms);
  EXPECT_EQ(client->get_disconnect_reason(), DisconnectReason::kMatchEnded);
  EXPECT_EQ(listener.states.back(), ConnectionState::kDisconnected);
  EXPECT_EQ(std::ranges::count(events, schema.echo_event, &Event::type), 1);
  EXPECT_TRUE(client->has_view());
}

TEST_F(ClientTest, ASpectatorHasAViewAndNoInputs) {
  connect(test::make_clean_link(), true);
  play(1s);
  EXPECT_TRUE(client->get_session().is_spectator);
  EXPECT_TRUE(client->get_avatar().is_null());
  EXPECT_EQ(&client->get_predicted_world(), &client->get_view());
  EXPECT_EQ(last_sequence, 0);
  EXPECT_EQ(client->submit_input({}, get_time()).get_status().get_code(),
            StatusCode::kFailedPrecondition);
}

TEST_F(ClientTest, DisconnectingFreesTheSeat) {
  connect();
  play(500ms);
  client->disconnect();
  play(500ms);
  EXPECT_EQ(client->get_disconnect_reason(), DisconnectReason::kClosedByClient);
  EXPECT_EQ(cluster.get_match().get_world().count_objects(schema.avatar), 0);
}

TEST_F(ClientTest, AnotherBuildIsRefusedWithItsReason) {
  options.build = "other";
  connect();
  play(500ms);
  EXPECT_EQ(client->get_disconnect_reason(), DisconnectReason::kBuildMismatch);
  EXPECT_FALSE(client->interpolate(get_time()));
}

TEST_F(ClientTest, ConnectNamesTheInvalidArgument) {
  const std::string token = network.issue_token("player");
  const auto get_error = [&](const ClientOptions& changed) {
    return Client::connect(changed, token, {}).get_status().get_message();
  };
  auto other_schema = std::make_shared<Schema>(*schema.schema);
  other_schema->add_event("extra");
  EXPECT_THAT(get_error({}), HasSubstr("schema is null"));
  EXPECT_THAT(get_error({.schema = other_schema}), HasSubstr("schema mismatch"));
  EXPECT_THAT(get_error({.schema = schema.schema, .max_predicted_input_count = 0}),
              HasSubstr("max_predicted_input_count (0)"));
  EXPECT_THAT(get_error({.schema = schema.schema, .interpolation_coverage = NAN}),
              HasSubstr("interpolation_coverage (nan)"));
  EXPECT_THAT(get_error({.schema = schema.schema, .max_interpolation_delay = -1ms}),
              HasSubstr("max_interpolation_delay (-1 ms)"));
  EXPECT_THAT(Client::connect(options, "token", {}).get_status().get_message(), HasSubstr("tw1."));
}

}  // namespace
}  // namespace tickwire
