#include "runtime/process/layout_check.h"

#include <gmock/gmock.h>

namespace tickwire {
namespace {

// Each character of `zones` is a machine in that zone. Zone 'w' has only witnesses.
Finding describe_layout(std::string_view zones) {
  NodeList::Nodes nodes;
  for (const char zone : zones) {
    const std::string name = std::to_string(nodes.size());
    const WorkerEndpoint endpoint{.node = name, .machine = name, .zone = {zone}};
    nodes.push_back(std::make_shared<const NodeRecord>(NodeRecord{.control_plane = endpoint,
                                                                  .build = "b",
                                                                  .workers = {{endpoint}},
                                                                  .is_witness_only = zone == 'w'}));
  }
  return describe_cluster_layout(NodeList(std::move(nodes)));
}

auto is_finding(Severity severity, const std::string& text) {
  return testing::FieldsAre(severity, "cluster_layout", testing::HasSubstr(text));
}

TEST(LayoutCheckTest, DoesNotJudgeABuildOfAnotherProtocolVersion) {
  const WorkerEndpoint endpoint{.node = "old", .machine = "old"};
  NodeRecord record{.control_plane = endpoint, .build = "b", .workers = {{endpoint}}};
  record.versions = {};
  EXPECT_THAT(describe_cluster_layout(NodeList({std::make_shared<const NodeRecord>(record)})),
              is_finding(Severity::kWarning, R"("b" runs only on nodes of another version)"));
}

TEST(LayoutCheckTest, NamesTheFailuresThatAQuorumSurvives) {
  EXPECT_THAT(describe_layout("aa"), is_finding(Severity::kWarning, "no machine"));
  EXPECT_THAT(describe_layout("aaaa"), is_finding(Severity::kWarning, "one machine"));
  EXPECT_THAT(describe_layout("aaaaa"), is_finding(Severity::kOk, "two machines"));
  EXPECT_THAT(describe_layout("aaabbb"), is_finding(Severity::kWarning, "in a third zone"));
  EXPECT_THAT(describe_layout("aaabbbw"), is_finding(Severity::kOk, "or of one zone"));
}

TEST(LayoutCheckTest, PromisesNoFailureThatLeavesOneMachineForReplicas) {
  EXPECT_THAT(describe_layout("aaabw"), is_finding(Severity::kWarning, "a zone can stop it"));
  EXPECT_THAT(describe_layout("abcww"), is_finding(Severity::kWarning, "1 may be witness_only"));
}

TEST(LayoutCheckTest, WitnessesDoNotCountAsHostsOfABuild) {
  EXPECT_THAT(describe_layout("abwww"), is_finding(Severity::kWarning, "runs on 2 machines"));
}

}  // namespace
}  // namespace tickwire
