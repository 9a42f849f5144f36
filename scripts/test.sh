#!/usr/bin/env bash
# Installs missing packages, builds, and runs the stages in the arguments, by default all of them:
#   release, asan, tsan   the tests: optimized, with ASan, UBSan and the fuzzers, and with TSan
#   lint                  clang-format, clang-tidy and shellcheck
#   model, arm64, client, packaging, viewer    scripts/test_NAME.sh
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source tests/support/background_jobs.sh

ALL_STAGES=(release asan tsan lint model arm64 client packaging viewer)
stages=("${@:-${ALL_STAGES[@]}}")
presets=()
for stage in "${stages[@]}"; do
  if [[ " ${ALL_STAGES[*]} " != *" $stage "* ]]; then
    echo "unknown stage \"$stage\"; the stages are: ${ALL_STAGES[*]}" >&2
    exit 2
  fi
  [[ ! $stage =~ ^(release|asan|tsan)$ ]] || presets+=("$stage")
done

has_stage() { [[ " ${stages[*]} " == *" $1 "* ]]; }
print_step() { echo "[$SECONDS s] $*"; }

# Starts the tests of the preset $1 in the background, with the further arguments for ctest.
declare -A test_pids
start_tests() {
  ctest --test-dir "build/$1" --output-on-failure --no-tests=error "${@:2}" >"build/$1/ctest.log" 2>&1 &
  test_pids[$1]=$!
}

# Prints the results of the started tests of each preset, and exits if any test has failed.
wait_for_tests() {
  local preset exit_status=0
  for preset in "${presets[@]}"; do
    print_step "Waiting for the tests of $preset, whose progress is in build/$preset/ctest.log"
    wait "${test_pids[$preset]}" || exit_status=$?
    grep -v -E '^ +Start +[0-9]+: | Passed +[0-9.]+ sec$' "build/$preset/ctest.log"
  done
  ((exit_status == 0)) || exit "$exit_status"
}

install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
trap stop_background_jobs EXIT

# A few simulations take minutes on one core each, so they overlap the later builds and the lint.
for preset in "${presets[@]}"; do
  print_step "Building $preset"
  cmake --preset "$preset" --log-level=WARNING >/dev/null
  nice cmake --build --preset "$preset"
  start_tests "$preset" --parallel "$(nproc)" --label-exclude end_to_end
done
if has_stage lint; then
  print_step "Linting"
  nice scripts/lint.sh
fi
if has_stage model; then
  print_step "Checking the models"
  nice scripts/test_model.sh
fi
if has_stage arm64; then
  print_step "Running the arm64 test"
  nice scripts/test_arm64.sh
fi
wait_for_tests

# The remaining tests run in real time and mostly wait. They overlap only if each has spare cores.
# Builds beside them use SCHED_IDLE, as level loads do, which would otherwise starve.
is_overlapping=$(($(nproc) >= 24))
end_to_end_job_count=$((($(nproc) + 7) / 8))
for preset in "${presets[@]}"; do
  print_step "Running the end-to-end tests of $preset"
  start_tests "$preset" --parallel "$end_to_end_job_count" --label-regex end_to_end
  ((is_overlapping)) || tail --pid "${test_pids[$preset]}" --follow /dev/null
done
for stage in client packaging viewer; do
  if has_stage "$stage"; then
    print_step "Running the $stage test"
    scripts/build.sh >/dev/null
    "scripts/test_$stage.sh"
  fi
done
wait_for_tests
print_step "Passed: ${stages[*]}"
