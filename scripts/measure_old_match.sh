#!/usr/bin/env bash
# Measures what a match with millions of saved events does to eight other matches of a local cluster
# when it loses a standby and when it ends.
#
#   scripts/measure_old_match.sh TICKWIRE [STORM_COUNT]    # 3,000 events per storm
# Requires curl, jq and GNU time.
set -euo pipefail
tickwire=$1
storm_count=${2:-1200}
directory=$(mktemp -d)
"$tickwire" cluster up --nodes 4 --enable-fault-injection --json --directory "$directory/cluster" \
  > "$directory/cluster.json" 2> /dev/null &
cluster_pid=$!
trap 'kill -INT "$cluster_pid"; wait; rm -rf "$directory"' EXIT
until [[ -s $directory/cluster.json ]]; do sleep 0.1; done
get_node_field() { jq -r ".nodes[] | select(.name == \"$1\") | .$2" "$directory/cluster.json"; }
TICKWIRE_KEY_DIRECTORY=$(jq -r .key_directory "$directory/cluster.json")
TICKWIRE_API_URL=$(jq -r '.nodes[0].api_url' "$directory/cluster.json")
export TICKWIRE_KEY_DIRECTORY TICKWIRE_API_URL
call_api() {
  curl -s -H "Authorization: Bearer $(tail -1 "$TICKWIRE_KEY_DIRECTORY/admin.credentials")" "$@"
}

call_api "$TICKWIRE_API_URL/v1/matches" -d '{"match_id": "old", "allows_fault_injection": true}' \
  > "$directory/old.json"
lost_node=$(jq -r '.standbys[0].node' "$directory/old.json")
TICKWIRE_API_URL=$(get_node_field "$(jq -r .primary.node "$directory/old.json")" api_url)
mapfile -t nodes < <(jq -r ".nodes[].name | select(. != \"$lost_node\")" "$directory/cluster.json")

read_metrics() {
  for node in "${nodes[@]}"; do curl -s "$(get_node_field "$node" api_url)/metrics"; done
}

# Prints what the surviving nodes have counted since the last call.
report_phase() {
  read_metrics > "$directory/after"
  awk -v phase="$1" '
    { sign = FILENAME ~ /after$/ ? 1 : -1 }
    /^tickwire_events_total.*primary_changed/ { primary_changes += sign * $2 }
    /^tickwire_events_total.*standby_seeded/ { seeds += sign * $2 }
    /^tickwire_tick_start_delay_seconds_bucket/ { split($1, parts, "\""); counts[parts[2]] += sign * $2 }
    /^process_resident_memory_bytes/ && sign > 0 && $2 > memory { memory = $2 }
    END {
      delay = 1e9
      for (bound in counts) if (bound != "+Inf" && counts[bound] == counts["+Inf"] && bound + 0 < delay) delay = bound + 0
      printf "%s: %d primary changes, %d seeds, tick start delay %s, largest node %d MB\n", phase,
        primary_changes, seeds, delay < 1e9 ? "at most " 1000 * delay " ms" : "above every bucket", memory / 1e6
    }' "$directory/before" "$directory/after"
  mv "$directory/after" "$directory/before"
}

# Prints the time until the command succeeds, for at most 30 s.
time_condition() {
  local name=$1 start_ms
  start_ms=$(date +%s%3N)
  shift
  until "$@" &> /dev/null; do
    (($(date +%s%3N) - start_ms < 30000)) || { echo "$name: not within 30 s"; return; }
    sleep 0.1
  done
  echo "$name: $(($(date +%s%3N) - start_ms)) ms"
}

has_new_standby() {
  call_api "$TICKWIRE_API_URL/v1/matches/old" |
    jq -e "[.standbys[].node | select(. != \"$lost_node\")] | length == 2"
}

for index in {1..8}; do "$tickwire" match create "other-$index" > /dev/null; done
read_metrics > "$directory/before"
# shellcheck disable=SC2016 # The dollar sign is part of the command.
call_api "$TICKWIRE_API_URL/v1/matches/old/commands#[1-$storm_count]" \
  -d '{"command": "$tickwire:event_storm:3000"}' > /dev/null
sleep 5
report_phase "emitting"

echo "primaries on the lost node: $(call_api "$TICKWIRE_API_URL/v1/matches" |
  jq "[.matches[] | select(.primary.node == \"$lost_node\")] | length")"
kill -KILL "$(get_node_field "$lost_node" pid)"
sleep 1
report_phase "first second after the loss"
time_condition "new standby, after that" has_new_standby
report_phase "until the new standby"

"$tickwire" match end old > /dev/null || true
time_condition "result" "$tickwire" match result old
sleep 3
report_phase "match ended"

/usr/bin/time -f "match events: %e s, %M kB" "$tickwire" match events old | wc -l
