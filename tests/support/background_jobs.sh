# shellcheck shell=bash
# Functions for the test scripts that start processes in the background.

# Ends the background jobs of this shell, and waits for them.
stop_background_jobs() {
  # shellcheck disable=SC2046
  kill $(jobs -p) 2>/dev/null || true
  wait
}

# Runs the command in the arguments, without its output, until it succeeds, for at most 60 s.
wait_until() {
  local deadline=$((SECONDS + 60))
  until "$@" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || { echo "timed out waiting for: $*" >&2 && return 1; }
    sleep 0.1
  done
}
