#!/usr/bin/env bash
# Measures what replication costs a game. Plays a scenario without faults on a standalone node and
# on a cluster of four, and prints one JSON line for each. Both play at the same time, because the
# speed of a shared machine varies by more than their difference. Needs curl and jq.
#
#   bench/replication_cost.sh GAME_SERVER SCENARIO_FILE [OPTION_OF_BOTS...]
#
# The figures are totals of all nodes over WINDOW_S seconds (20 by default) after the joins. The CPU
# time includes SQLite's. The standalone node has THREAD_COUNT workers (1 by default).
set -euo pipefail
# shellcheck source=tests/support/background_jobs.sh
source "$(dirname "$0")/../tests/support/background_jobs.sh"

server=$1
bots_arguments=("${@:2}")
window_s=${WINDOW_S:-20}
settling_s=6
directory=$(mktemp -d)
trap 'stop_background_jobs; rm -rf "$directory"' EXIT

# Prints the counters of the nodes at `api_urls` and of the processes `server_pids`, as JSON.
read_counters() {
  local pid url
  {
    for url in "${api_urls[@]}"; do curl -sSf "$url/metrics"; done
    for pid in "${server_pids[@]}"; do awk '{ print "cpu", $2, $14 + $15 }' "/proc/$pid/stat"; done
  } | awk -v rate="$(getconf CLK_TCK)" '
    /^cpu / { cpu += $NF / rate; if ($NF / rate > busiest) busiest = $NF / rate }
    /^tickwire_primary_ticks_total/ { ticks += $NF }
    /^tickwire_sent_bytes_total.*"peer"/ { peer += $NF }
    /^tickwire_journal_bytes/ { journal += $NF }
    END { print cpu, busiest, ticks, peer, journal }' |
    jq -s '{ cpu: .[0], busiest: .[1], ticks: .[2], peer: .[3], journal: .[4] }'
}

# Plays on the nodes, whose keys are in $2, and prints the result under the name $1.
measure_nodes() {
  "$server" bots "${bots_arguments[@]}" --set warmup_s=$settling_s --set "duration_s=$((window_s + 2))" \
    --api-url "${api_urls[0]}" --key-directory "$2" --history "$directory/$1-history" \
    --report "$directory/$1.json" --quiet >&2 &
  local bots_pid=$! before after
  sleep $((settling_s + 1))
  before=$(read_counters)
  sleep "$window_s"
  after=$(read_counters)
  wait "$bots_pid" || (($? == 1)) # A missed bound does not invalidate the figures.
  jq -c --arg name "$1" --argjson before "$before" --argjson after "$after" '
    def per_tick(key): ($after[key] - $before[key]) / ($after.ticks - $before.ticks);
    { nodes: $name, cpu_us_per_match_tick: (per_tick("cpu") * 1e6 | round),
      busiest_node_us_per_match_tick: (per_tick("busiest") * 1e6 | round),
      peer_bytes_per_match_tick: (per_tick("peer") | round),
      journal_bytes_per_match_tick: (per_tick("journal") | round),
      view_lag_ms: (.view_lag_ms | { p50, p999 }), downlink_kbit_s: .downlink_kbit_s.mean }' \
    "$directory/$1.json"
}

"$server" node --standalone --threads "${THREAD_COUNT:-1}" \
  --data-directory "$directory/standalone" 2>"$directory/node.log" &
standalone_pid=$!
wait_until grep -q node_started "$directory/node.log"
"$server" cluster up --nodes 4 --directory "$directory/cluster" --json >"$directory/up.json" &
cluster_pid=$!
wait_until test -s "$directory/up.json"

server_pids=("$standalone_pid")
api_urls=(http://127.0.0.1:7400)
measure_nodes standalone "$directory/standalone/keys" &
measurement_pid=$!

mapfile -t server_pids < <(pgrep --parent "$cluster_pid")
mapfile -t api_urls < <(jq -r '.nodes[].api_url' "$directory/up.json")
measure_nodes cluster "$(jq -r .key_directory "$directory/up.json")" >"$directory/cluster.line"
wait "$measurement_pid"
cat "$directory/cluster.line"
