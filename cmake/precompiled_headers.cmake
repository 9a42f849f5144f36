# Precompiles the headers that most sources of each large target include (journal/test-duration.md).
# The lint configures without them, so it finds a missing #include.

set(standard_headers <algorithm> <chrono> <deque> <filesystem> <functional> <map> <memory>
  <optional> <ranges> <set> <span> <string> <unordered_map> <variant> <vector>)

# The arguments after `target` are further headers.
function(tickwire_precompile_headers target)
  target_precompile_headers(${target} PRIVATE ${standard_headers} ${ARGN})
endfunction()

foreach(module client journal local_cluster match replication runtime scenario store)
  tickwire_precompile_headers(tickwire_${module} src/common/error.h)
endforeach()
tickwire_precompile_headers(tickwire_node src/common/error.h src/node/services/service_context.h)
tickwire_precompile_headers(tickwire_cli src/cli/commands.h)

foreach(directory client journal match replication runtime scenario transport)
  tickwire_precompile_headers(${directory}_test <gmock/gmock.h>)
endforeach()
tickwire_precompile_headers(end_to_end_test tests/support/cluster_fixture.h)
tickwire_precompile_headers(node_test tests/node/cluster_fixture.h)
tickwire_precompile_headers(sessions_test tests/sessions/session_checks.h)
tickwire_precompile_headers(simulation_test <gmock/gmock.h> src/scenario/simulation/simulation.h)
