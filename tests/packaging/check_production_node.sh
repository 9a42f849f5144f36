#!/usr/bin/env bash
# Checks that a program on tickwire::node contains no test code, and that its nodes carry a match of
# the Box2D example through a failover.
#
#   check_production_node.sh LIBRARY_DIRECTORY DEVELOPMENT_PROGRAM PRODUCTION_PROGRAM
set -euo pipefail
# shellcheck source=tests/support/background_jobs.sh
source "$(dirname "$0")/../support/background_jobs.sh"

library_directory=$1
development=$2
production=$3
directory=$(mktemp -d)
trap 'stop_background_jobs; rm -rf "$directory"' EXIT

fail() { echo "error: $*" >&2 && exit 1; }

# Prints the functions of the program $1 that belong to scenarios, local clusters or fault injection.
list_test_functions() {
  nm --defined-only --just-symbols --demangle "$1" >"$directory/symbols"
  grep -F -x -f "$directory/scenario_functions" "$directory/symbols" || true
}

nm --defined-only --demangle \
  "$library_directory"/libtickwire_{test_support,local_cluster,scenario,development_cli}.a |
  sed -n 's/^[0-9a-f]* T //p' >"$directory/scenario_functions"
list_test_functions "$development" >"$directory/found"
for name in simulate_scenario run_scenario_on_processes LocalCluster FaultFile FaultyPeerLink \
  make_event_storm_command; do
  grep -q "tickwire::$name" "$directory/found" || fail "$development lacks $name"
done
found=$(list_test_functions "$production")
[[ -z $found ]] || fail "$production contains: $found"
if grep -q -F "tickwire:crash" "$production"; then
  fail "$production contains the crash command"
fi

for arguments in scenario cluster bots check "node --enable-fault-injection"; do
  status=0
  # shellcheck disable=SC2086  # The arguments are split on purpose.
  "$production" $arguments 2>"$directory/error" || status=$?
  if ((status != 2)) || ! grep -q "not expected" "$directory/error"; then
    fail "$production accepts \"$arguments\""
  fi
done

# Only the development program can repeat the ticks of a match with injected faults.
cat >"$directory/storm.toml" <<'END'
duration_s = 2
match = { player_count = 1 }
world = { crate_count = 10 }
fault = [{ at_s = 0.5, action = "event_storm", count = 10 }]
END
"$development" scenario sim "$directory/storm.toml" --history "$directory/storm"
"$development" replay match-0 "$directory/storm/cluster"
if "$production" replay match-0 "$directory/storm/cluster" 2>"$directory/error" ||
  ! grep -q "links tickwire::server" "$directory/error"; then
  fail "$production does not refuse a match with allows_fault_injection"
fi

"$development" cluster up --nodes 4 --node-executable "$production" \
  --directory "$directory/cluster" --json >"$directory/up.json" &
cluster_pid=$!
wait_until test -s "$directory/up.json"
query_cluster() { jq -r "$1" "$directory/up.json"; }
TICKWIRE_KEY_DIRECTORY=$(query_cluster .key_directory)
export TICKWIRE_KEY_DIRECTORY
cat >"$directory/scenario.toml" <<'END'
warmup_s = 3
duration_s = 6
match = { player_count = 4 }
world = { crate_count = 100 }
expect = { primary_change_count = { min = 1 } }
END
"$development" bots "$directory/scenario.toml" --history "$directory/history" --quiet \
  --api-url "$(query_cluster '[.nodes[].api_url] | join(",")')" &
bots_pid=$!

wait_until grep -q "started on map" "$directory"/cluster/node-*.log
sleep 4 # The scenario's warm-up.
primary_node=$("$production" match list --api-url "$(query_cluster '.nodes[0].api_url')" --json |
  jq -r '.matches[0].primary.node')
primary_pid=$(query_cluster ".nodes[] | select(.name == \"$primary_node\") | .pid")
[[ /proc/$primary_pid/exe -ef $production ]] || fail "the primary does not run $production"
kill -KILL "$primary_pid"
wait "$bots_pid"
kill "$cluster_pid"
wait "$cluster_pid"
"$development" check "$directory/history" --journal "$directory/cluster"
