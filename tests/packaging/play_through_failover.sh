#!/usr/bin/env bash
# Starts a cluster of the hockey example, joins each client to one match, kills the primary, and
# checks that every client plays on until the match ends.
#
#   play_through_failover.sh HOCKEY_SERVER CLIENT_FUNCTION...
#
# Each CLIENT_FUNCTION is a command or an exported bash function that takes a token.
set -euo pipefail
# shellcheck source=tests/support/background_jobs.sh
source "$(dirname "$0")/../support/background_jobs.sh"

server=$1
clients=("${@:2}")
directory=$(mktemp -d)
client_pids=()

clean_up() {
  local status=$?
  ((status == 0)) || tail -n 20 "$directory"/*.log >&2
  stop_background_jobs
  rm -rf "$directory"
}
trap clean_up EXIT

count_frames() { grep -c '^puck' "$directory/client-$1.log" || true; }
has_frames() { (($(count_frames "$1") >= $2)); }

wait_for_two_more_frames() {
  for index in "${!clients[@]}"; do
    wait_until has_frames "$index" $(($(count_frames "$index") + 2))
  done
}

has_new_primary() { [[ $(get_primary_node) != "$primary_node" ]]; }
get_primary_node() { "$server" match list --json | jq -r '.matches[0].primary.node'; }

"$server" cluster up --nodes 4 --json >"$directory/cluster.json" 2>"$directory/cluster.log" &
wait_until test -s "$directory/cluster.json"
query_cluster() { jq -r "$1" "$directory/cluster.json"; }
TICKWIRE_API_URL=$(query_cluster '.nodes[0].api_url')
TICKWIRE_KEY_DIRECTORY=$(query_cluster .key_directory)
export TICKWIRE_API_URL TICKWIRE_KEY_DIRECTORY

"$server" match create match-1 --set winning_goal_count=1000000 >"$directory/create.log"
for index in "${!clients[@]}"; do
  token=$("$server" match token match-1 "player-$index")
  "${clients[index]}" "$token" >"$directory/client-$index.log" 2>&1 &
  client_pids+=($!)
done
wait_for_two_more_frames

primary_node=$(get_primary_node)
TICKWIRE_API_URL=$(query_cluster "[.nodes[] | select(.name != \"$primary_node\")][0].api_url")
kill -KILL "$(query_cluster ".nodes[] | select(.name == \"$primary_node\") | .pid")"
wait_until has_new_primary
wait_for_two_more_frames
"$server" match end match-1 >"$directory/end.log"

# A client exits with 0 only if the new primary has told it that the match has ended.
for index in "${!clients[@]}"; do
  wait "${client_pids[index]}"
  log=$directory/client-$index.log
  echo "${clients[index]}: $(tail -n 1 "$log")"
  if grep -q ' corrections$' "$log"; then
    grep -q '^failover to term' "$log"
    grep -q ' 0 corrections$' "$log"
  fi
done
