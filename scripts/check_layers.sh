#!/usr/bin/env bash
# Fails if a directory of src/node or src/runtime includes a header of a higher layer.
set -euo pipefail
cd "$(dirname "$0")/../src"

exit_status=0

# Checks the module $1. The further arguments are its directories, from the lowest layer up.
check_layers() {
  local module=$1 layers=("${@:2}") layer entry allowed_pattern=
  for layer in "${layers[@]}"; do
    allowed_pattern+=${allowed_pattern:+|}$layer
    if grep -rn "#include \"$module/" "$module/$layer" |
      grep -vE "\"$module/($allowed_pattern)/" >&2; then
      echo "src/$module/$layer may include only these directories: $allowed_pattern" >&2
      exit_status=1
    fi
  done
  for entry in "$module"/*; do
    if [[ " ${layers[*]} " != *" ${entry#*/} "* ]]; then
      echo "src/$entry is not listed as a layer in $0" >&2
      exit_status=1
    fi
  done
}

check_layers node capacity services broadcast sessions directory placement voting outbox replica \
  worker requests control_plane
check_layers runtime system network disk game http replays sql process
exit "$exit_status"
