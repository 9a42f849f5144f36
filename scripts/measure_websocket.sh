#!/usr/bin/env bash
# Prints the view lag over UDP and over WebSocket for several links, with the kernel's own TCP.
#
#   measure_websocket.sh [SECONDS]
set -euo pipefail
cd "$(dirname "$0")/.."
source tests/support/background_jobs.sh

if [[ ${1:-} != --in-namespace ]]; then
  scripts/build.sh tickwire websocket_bench >/dev/null
  exec unshare --map-root-user --net "$0" --in-namespace "$@"
fi
export PATH=$PWD/build/release/bin:$PATH:/usr/sbin
directory=$(mktemp -d)
cd "$directory"
trap 'stop_background_jobs && rm -rf "$directory"' EXIT

ip link set lo up
ip route replace local 10.9.0.1 dev lo table local
echo "TCP congestion control: $(cat /proc/sys/net/ipv4/tcp_congestion_control)"
export TICKWIRE_KEY_DIRECTORY=keys
tickwire keys generate keys >/dev/null
tickwire node --standalone --threads 1 --key-directory keys --client-bind 10.9.0.1:7000 2>node.log &
wait_until tickwire match create lag
link_number=0
player_pids=()
for link in "40 0" "40 0.5" "80 0.5" "40 2" "80 2" "80 10"; do
  for transport in udp websocket; do
    # shellcheck disable=SC2086  # A link is a round trip and a loss.
    websocket_bench $((link_number + 1)) $transport $link "${2:-60}" \
      "$(tickwire match token lag "player-$link_number")" &
    player_pids+=($!) link_number=$((link_number + 1))
  done
done
wait "${player_pids[@]}"
