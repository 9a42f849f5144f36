#include "development_cli/scenario_options.h"

#include <gmock/gmock.h>

#include "support/test_game.h"

namespace tickwire {
namespace {

using testing::HasSubstr;

TEST(ScenarioOptionsTest, InvalidApplicationIsRefusedBeforeTheFileIsRead) {
  Application application{.game = test::make_test_game(), .create_bot = nullptr};
  const auto get_error = [&] { return load_scenario({}, application).get_status().get_message(); };
  EXPECT_THAT(get_error(), HasSubstr("Application::create_bot"));

  const auto schema = std::make_shared<Schema>();
  schema->add_bytes(schema->add_type("tank"), "name", 5000);
  application.game.schema = schema;
  EXPECT_THAT(get_error(), HasSubstr(R"(type "tank", field "name")"));

  application.game.schema = nullptr;
  EXPECT_THAT(get_error(), HasSubstr("GameDefinition::schema is null"));
}

}  // namespace
}  // namespace tickwire
