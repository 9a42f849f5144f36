#!/usr/bin/env bash
# Plays `tickwire play` in a window on a virtual display with real key and mouse events, checks in
# the journal that they reached the server, and plays that journal back.
# Requires a finished build/release.
# shellcheck disable=SC2317  # The functions are called by name.
set -euo pipefail
[[ ${1:-} == --has-display ]] || exec xvfb-run --auto-servernum -s '-screen 0 1280x720x24' "$0" --has-display

cd "$(dirname "$0")/.."
source tests/support/background_jobs.sh
tickwire=$PWD/build/release/bin/tickwire
directory=$(mktemp -d)
cd "$directory"
trap 'stop_background_jobs && rm -rf "$directory"' EXIT

# Succeeds if the jq condition $1 holds for an input in the newest tick of the journals.
has_input() {
  local tick
  tick=$("$tickwire" replay "$match_id" cluster --json | jq .last_tick)
  "$tickwire" replay "$match_id" cluster --tick "$tick" --type player --json |
    jq -e "(.players[] | select(.player_id == \"tester\")).player as \$player
      | any(.inputs[]; .player == \$player and (.fields | $1))"
}

find_match() { match_id=$("$tickwire" match list --json | jq -er '.matches[0].match_id'); }

# Closes the window of the process $1, which must exit with status 0.
close_window() {
  wait_until xdotool search --onlyvisible --name 'Tickwire arena'
  sleep 1
  xdotool key Escape
  wait "$1"
}

"$tickwire" cluster up --directory cluster --json >cluster.json &
wait_until test -s cluster.json
TICKWIRE_API_URL=$(jq -r '.nodes[0].api_url' cluster.json)
export TICKWIRE_API_URL TICKWIRE_KEY_DIRECTORY=cluster/keys

"$tickwire" play --name tester --bots 3 --rtt-ms 40 --loss-percent 5 &
viewer_pid=$!
wait_until find_match
wait_until has_input '.move_direction == -1 and .weapon == 0'
xdotool mousemove 640 600 keydown d keydown space mousedown 1
wait_until has_input '.move_direction == 0 and .jump == 1 and .weapon == 1 and (.yaw - 16384 | fabs) < 100'
xdotool keyup d keyup space mouseup 1
close_window "$viewer_pid"

"$tickwire" play --replay "$match_id" --journals cluster &
viewer_pid=$!
wait_until xdotool search --onlyvisible --name 'Tickwire arena'
xdotool key Right n Left period comma Up space
close_window "$viewer_pid"
echo "The viewer test passed in $SECONDS s."
