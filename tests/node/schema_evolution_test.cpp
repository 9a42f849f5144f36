// Arrays, long strings and server-only fields, from a server's game to its clients.
#include "client/schema_file.h"
#include "node/cluster_fixture.h"

namespace tickwire::test {
namespace {

constexpr FieldOptions kServerOnly{.visibility = Visibility::kServer};
constexpr std::size_t kTextSize = 1024;

struct UnitSchema {
  // The later version has server-only fields before and between the others.
  explicit UnitSchema(bool is_later_version) {
    const auto add_server_field = [&](const char* name) {
      return is_later_version ? schema->add_int(unit, name, kServerOnly) : IntField();
    };
    secret = add_server_field("secret");
    x = schema->add_int(unit, "x");
    const IntField secret_velocity = add_server_field("secret_velocity");
    y = schema->add_int(unit, "y");
    ammunition = schema->add_int(unit, "ammunition", {.visibility = Visibility::kOwner});
    const IntField velocity = schema->add_int(unit, "velocity");
    text = schema->add_bytes(unit, "text", kTextSize);
    items = schema->add_int_array(unit, "items", 70, {.visibility = Visibility::kOwner});
    heights = schema->add_float_array(unit, "heights", 2, 0.5F);
    schema->set_position({x, y});
    schema->add_motion(y, velocity);
    if (is_later_version) {
      schema->add_motion(x, secret_velocity);
    }
  }

  std::shared_ptr<Schema> schema = std::make_shared<Schema>();
  TypeId unit = schema->add_type("unit", {.capacity = 1, .has_owner = true});
  IntField secret, x, y, ammunition;
  BytesField text;
  std::vector<IntField> items;
  std::vector<FloatField> heights;
};

std::string make_text(PlayerIndex player, Tick tick) {
  std::string text(kTextSize - tick % 7, static_cast<char>('a' + player));
  text[tick % 1000] = '\0';
  return text;
}

// The avatars of even and of odd seats are too far apart to see each other.
class UnitGame : public Game {
 public:
  explicit UnitGame(const UnitSchema& schema) : schema_(schema) {}

  void start(TickContext& /*context*/) override {}
  void handle_join(TickContext& context, const JoinInfo& join) override {
    World& world = context.get_world();
    const ObjectId id = world.spawn(schema_.unit);
    EXPECT_EQ(world.get(id, schema_.text), "");
    world.set_owner(id, join.player);
    world.set(id, schema_.x, 1000 * (join.player % 2));
    world.set_viewer(join.player, {id});
  }
  void handle_leave(TickContext& context, PlayerIndex player, LeaveReason /*reason*/) override {
    context.get_world().despawn(context.get_world().get_viewer(player).avatar);
  }
  void apply_input(TickContext& /*context*/, InputContext& /*input*/) override {}
  void step(TickContext& context) override {
    World& world = context.get_world();
    const auto tick = static_cast<std::int32_t>(world.get_tick());
    world.for_each(schema_.unit, [&](ObjectId id) {
      world.set(id, schema_.secret, 3 * tick);
      world.set(id, schema_.y, tick);
      world.set(id, schema_.ammunition, tick);
      world.set(id, schema_.items.back(), tick);
      world.set(id, schema_.heights[1], static_cast<float>(tick));
      world.set(id, schema_.text, make_text(world.get_owner(id), world.get_tick()));
    });
  }

 private:
  const UnitSchema& schema_;
};

class SchemaEvolutionTest : public ClusterTest {
 protected:
  SchemaEvolutionTest() {
    game.schema = server_schema.schema;
    game.create_match = [this](const MatchInfo& info) {
      return MatchSetup{.game = std::make_unique<UnitGame>(server_schema),
                        .relevance = make_radius_rule(100),
                        .capacities = {{server_schema.unit, info.player_capacity}}};
    };
    start_cluster({.cluster = {.node_count = 4}});
    api_node = find_uninvolved_node(create_match("m"));
  }

  // The client has the earlier version, as it reads it from a schema file.
  Client& join_player(const std::string& player_id, ClientListener* listener = nullptr) {
    const auto schema =
        std::make_shared<Schema>(*parse_schema_file(encode_schema_file(*fields.schema)));
    Client& client =
        players
            .emplace_back(*cluster, ClientOptions{.schema = schema, .listener = listener},
                          call<IssuedToken>(IssueTokenRequest{"m", player_id}, api_node).token)
            .get_client();
    EXPECT_TRUE(cluster->run_until([&] { return client.has_view(); }, 3s));
    return client;
  }

  void expect_exact_view(const Client& client, std::size_t unit_count) {
    const World& view = client.get_view();
    const auto tick = static_cast<std::int32_t>(view.get_tick());
    EXPECT_EQ(view.count_objects(fields.unit), unit_count);
    EXPECT_EQ(view.count_objects(fields.text.type), unit_count) << "a page is not as relevant";
    view.for_each(fields.unit, [&](ObjectId id) {
      const bool is_own = view.get_owner(id) == client.get_session().player;
      EXPECT_EQ(view.get(id, fields.y), tick);
      EXPECT_EQ(view.get(id, fields.ammunition), is_own ? tick : 0);
      EXPECT_EQ(view.get(id, fields.items.back()), is_own ? tick : 0);
      EXPECT_EQ(view.get(id, fields.text), make_text(view.get_owner(id), view.get_tick()));
    });
    EXPECT_EQ(client.get_stats(cluster->get_time()).undecodable_snapshot_count, 0U);
  }

  const UnitSchema server_schema{true};
  const UnitSchema fields{false};
  int api_node = 0;
};

// With 8 viewers, the radius rule runs on a grid.
TEST_F(SchemaEvolutionTest, OlderClientGetsExactViewsThroughAFailover) {
  Client& client = join_player("0");
  join_player("1");
  join_player("2");
  cluster->run_for(500ms);
  expect_exact_view(client, 2);
  for (int player = 3; player < 8; ++player) {
    join_player(std::to_string(player));
  }
  cluster->run_for(500ms);
  expect_exact_view(client, 4);

  const Tick tick = client.get_view().get_tick();
  cluster->find_node(cluster->get_record("m").config.primary.worker.node).kill();
  cluster->run_for(1s);
  EXPECT_GT(client.get_view().get_tick(), tick + 30);
  expect_exact_view(client, 4);
  const RenderFrame frame = client.interpolate(cluster->get_time()).value();
  EXPECT_NEAR(frame.blend(frame.to.get_viewer(0).avatar, fields.heights[1]),
              frame.get_render_tick(), 0.01);
}

TEST_F(SchemaEvolutionTest, ViewChangesListNoPagesAndAReusedSlotStartsEmpty) {
  struct Listener : ClientListener {
    void handle_view(const World& /*view*/, const ViewChanges& changes) override {
      std::ranges::transform(changes, std::back_inserter(kinds), &ViewChange::kind);
    }
    std::vector<ChangeKind> kinds;
  } listener;
  const Client& client = join_player("0", &listener);
  join_player("1");
  join_player("2");
  call<AppliedTick>(KickPlayerRequest{"m", "2"});
  join_player("3");
  cluster->run_for(200ms);
  expect_exact_view(client, 2);
  using enum ChangeKind;
  EXPECT_THAT(listener.kinds, testing::ElementsAre(kEntered, kSpawned, kDespawned, kSpawned));
  players.clear();
}

TEST_F(SchemaEvolutionTest, ClientWithAnotherVisibleFieldIsRefused) {
  const UnitSchema other(true);
  other.schema->add_int(other.unit, "armour", {.visibility = Visibility::kOwner});
  const Result<Client> client =
      Client::connect({.schema = other.schema},
                      call<IssuedToken>(IssueTokenRequest{"m", "0"}).token, cluster->get_time());
  EXPECT_THAT(client.get_status().get_message(), testing::HasSubstr("schema"));
}

}  // namespace
}  // namespace tickwire::test
