#!/usr/bin/env bash
# Fails if a directory of src/node includes a header of one that follows it in LAYERS.
set -euo pipefail
cd "$(dirname "$0")/../src/node"

LAYERS=(capacity services sessions directory placement voting outbox replica worker requests
  control_plane)

exit_status=0
allowed_pattern=
for layer in "${LAYERS[@]}"; do
  allowed_pattern+=${allowed_pattern:+|}$layer
  if grep -rn '#include "node/' "$layer" | grep -vE "\"node/($allowed_pattern)/" >&2; then
    echo "src/node/$layer may include only these directories: $allowed_pattern" >&2
    exit_status=1
  fi
done
for entry in *; do
  if [[ " ${LAYERS[*]} " != *" $entry "* ]]; then
    echo "src/node/$entry is not listed in LAYERS of $0" >&2
    exit_status=1
  fi
done
exit "$exit_status"
