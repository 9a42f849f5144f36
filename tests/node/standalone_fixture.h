// A simulated standalone node with the result of the match "m".
#pragma once

#include "node/result_fixture.h"

namespace tickwire::test {

class StandaloneTest : public ResultTest {
 protected:
  void SetUp() override {
    play_match({.cluster = {.node_count = 1}, .record_retention = 1min, .is_standalone = true});
    end_match();
  }

  SimulatedNode& get_only_node() { return cluster->get_node(0); }

  // The store of a standalone node ends with its process.
  void restart_node() {
    get_only_node().kill();
    cluster->run_for(100ms);
    delete_all_keys();
    get_only_node().restart();
    cluster->run_for(5s);
  }
};

}  // namespace tickwire::test
