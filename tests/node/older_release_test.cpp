// Requests for a match that nodes of an earlier release hold.
#include "node/archive_fixture.h"

namespace tickwire::test {
namespace {

using OlderReleaseTest = ArchiveTest;

TEST_F(OlderReleaseTest, ErrorNamesTheVersionIfTheHoldersDoNotAnswer) {
  play_match();
  end_match();
  const int node_index = find_uninvolved_node(match);
  for (SimulatedNode* holder : find_holders()) {
    holder->kill();
  }
  const auto get_message = [&] {
    return std::string(get_error(GetResultRequest{"m"}, node_index).get_message());
  };
  EXPECT_THAT(get_message(), testing::Not(testing::HasSubstr("a node of 0.2.0")));

  MatchConfig config = read_record();
  config.build = "old";
  config.incarnation = 0;
  delete_key(get_match_key("m"));
  get_store_data().execute({.kind = StoreRequest::Kind::kCompareAndSwap,
                            .key = get_match_key("m"),
                            .value = format_match_config(config)});
  EXPECT_THAT(get_message(), testing::HasSubstr("a node of 0.2.0"));
}

}  // namespace
}  // namespace tickwire::test
