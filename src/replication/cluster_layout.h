// The machines of a cluster, as far as the placement of one match depends on them.
#pragma once

#include <map>
#include <string>

namespace tickwire {

// A number of machines, by zone.
using ZoneSizes = std::map<std::string, int>;

struct ClusterLayout {
  ZoneSizes voter_machines;
  ZoneSizes replica_machines;  // Those of `voter_machines` that can host the match's build.
};

}  // namespace tickwire
