#!/usr/bin/env bash
# Plays the arena's page in headless Chromium through a failover.
set -euo pipefail
cd "$(dirname "$0")/.."
source tests/support/background_jobs.sh
directory=$(mktemp -d)
trap 'stop_background_jobs && rm -rf "$directory"' EXIT

node tests/browser/sockets_test.mjs
chrt --idle 0 scripts/build_client.sh wasm32 >"$directory/build.log" 2>&1 ||
  { cat "$directory/build.log" >&2 && exit 1; }
scripts/play_in_browser.sh --port 0 >"$directory/url" 2>"$directory/server.log" &
wait_until test -s "$directory/url" || { cat "$directory/server.log" >&2 && exit 1; }
timeout 300 node tests/browser/play_through_failover.js "$(cut -d ' ' -f 2 "$directory/url")" \
  "$directory/profile"
echo "The browser test passed in $SECONDS s."
