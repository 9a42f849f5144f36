#!/usr/bin/env bash
# Installs missing packages, builds, and plays a match with 64 bots on a local cluster while its
# primary is killed. Arguments go to `tickwire scenario run`, such as --html demo.html.
set -euo pipefail
root=$(cd "$(dirname "$0")/.." && pwd)

"$root/scripts/build.sh" tickwire
echo
echo "Starting PostgreSQL and 4 nodes. 64 bots play at 10% burst loss; the primary is killed after 9 s."
exec "$root/build/release/bin/tickwire" scenario run "$root/scenarios/demo.toml" "$@"
