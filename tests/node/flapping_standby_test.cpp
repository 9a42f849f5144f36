// What a standby leaves behind that is removed and seeded again many times.
#include "node/upload_fixture.h"

namespace tickwire::test {
namespace {

using FlappingStandbyTest = UploadTest;

TEST_F(FlappingStandbyTest, NodeKeepsOnlyItsNewestFiles) {
  play_match({.cluster = {.node_count = 3}});
  SimulatedNode& standby = get_node(match.standbys.at(0));
  std::set<std::string> file_names;
  for (int count = 0; count < 30; ++count) {
    standby.set_conditions({.is_paused = true});
    cluster->run_for(500ms);
    standby.set_conditions({});
    cluster->run_for(2500ms);
    const std::vector<OutboxFile> files = *list_outbox_files(standby.get_disk());
    ASSERT_LE(files.size(), 3);
    std::ranges::transform(files, std::inserter(file_names, file_names.end()),
                           &OutboxFile::get_name);
  }
  EXPECT_GE(file_names.size(), 20);
  end_match();
  expect_complete_archive();
  EXPECT_THAT(drain_node(standby, 30s), is_success());
}

}  // namespace
}  // namespace tickwire::test
