// A simulated standalone node with the result of the match "m".
#pragma once

#include "node/result_fixture.h"

namespace tickwire::test {

class StandaloneTest : public ResultTest {
 protected:
  void SetUp() override {
    play_match({.cluster = {.node_count = 1}, .outbox_retention = 1min, .is_standalone = true});
    end_match();
  }

  SimulatedNode& get_only_node() { return cluster->get_node(0); }

  void restart_node() {
    get_only_node().kill();
    cluster->run_for(100ms);
    get_only_node().restart();
    cluster->run_for(5s);
  }
};

}  // namespace tickwire::test
