#!/usr/bin/env bash
# Installs missing packages, builds, and runs the stages in the arguments, by default all of them:
#   release, asan, tsan   the tests: optimized, with ASan, UBSan and the fuzzers, and with TSan
#   lint                  clang-format, clang-tidy and shellcheck
#   arm64, client, packaging, viewer    scripts/test_NAME.sh
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source tests/support/background_jobs.sh

ALL_STAGES=(release asan tsan lint arm64 client packaging viewer)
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

# Sets `ctest_command` to the command that runs the tests of the preset $1.
select_ctest_command() {
  ctest_command=(ctest --test-dir "build/$1" --output-on-failure --no-tests=error)
}

install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
trap stop_background_jobs EXIT

# A few simulations take minutes on one core each, so they overlap the later builds and the lint.
declare -A test_pids
for preset in "${presets[@]}"; do
  print_step "Building $preset"
  cmake --preset "$preset" --log-level=WARNING >/dev/null
  nice cmake --build --preset "$preset"
  select_ctest_command "$preset"
  "${ctest_command[@]}" --parallel "$(nproc)" --label-exclude end_to_end \
    >"build/$preset/ctest.log" 2>&1 &
  test_pids[$preset]=$!
done
if has_stage lint; then
  print_step "Linting"
  nice scripts/lint.sh
fi
if has_stage arm64; then
  print_step "Running the arm64 test"
  nice scripts/test_arm64.sh
fi
for preset in "${presets[@]}"; do
  print_step "Waiting for the tests of $preset, whose progress is in build/$preset/ctest.log"
  exit_status=0
  wait "${test_pids[$preset]}" || exit_status=$?
  grep -v -E '^ +Start +[0-9]+: | Passed +[0-9.]+ sec$' "build/$preset/ctest.log"
  ((exit_status == 0)) || exit "$exit_status"
done

# The remaining tests run in real time, so nothing else runs beside them.
for preset in "${presets[@]}"; do
  print_step "Running the end-to-end tests of $preset"
  select_ctest_command "$preset"
  "${ctest_command[@]}" --parallel "$((($(nproc) + 7) / 8))" --label-regex end_to_end
done
for stage in client packaging viewer; do
  if has_stage "$stage"; then
    print_step "Running the $stage test"
    scripts/build.sh >/dev/null
    "scripts/test_$stage.sh"
  fi
done
print_step "Passed: ${stages[*]}"
