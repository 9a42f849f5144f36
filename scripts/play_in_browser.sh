#!/usr/bin/env bash
# Builds the arena and its page, starts a local cluster with bots, and serves the page until Ctrl-C.
# Takes `--port PORT`.
set -euo pipefail
cd "$(dirname "$0")/.."

scripts/build.sh tickwire tickwire-web >&2
scripts/build_client.sh wasm32 >&2
page_directory=build/web
mkdir -p $page_directory
cp games/arena/web/*.{html,js} build/client/wasm32/*.{js,wasm} $page_directory
build/release/bin/tickwire schema --output $page_directory/arena.schema
exec build/release/bin/tickwire-web $page_directory "$@"
