#!/usr/bin/env bash
# Installs missing packages, builds, and runs the stages in the arguments, by default all of them:
#   release, asan, tsan   the tests: optimized, with ASan, UBSan and the fuzzers, and with TSan
#   lint                  clang-format, clang-tidy and shellcheck
#   model, arm64, client, packaging, viewer, browser    scripts/test_NAME.sh
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source tests/support/background_jobs.sh

ALL_STAGES=(release asan tsan lint model arm64 client packaging viewer browser)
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

# Starts the command from $2 on in the background, with its output in build/logs/$1.log.
job_names=() job_pids=()
start_job() {
  print_step "Starting $1, whose progress is in build/logs/$1.log"
  "${@:2}" >"build/logs/$1.log" 2>&1 &
  job_names+=("$1") job_pids+=($!)
}

# Starts the tests of the preset $1, with the further arguments for ctest.
start_tests() {
  start_job "$1" ctest --test-dir "build/$1" --output-on-failure --no-tests=error "${@:2}"
}

# Prints the output of the started jobs without the passed tests, and exits if any job has failed.
wait_for_jobs() {
  local index failed_names=()
  for index in "${!job_pids[@]}"; do
    wait "${job_pids[index]}" || failed_names+=("${job_names[index]}")
    print_step "Finished ${job_names[index]}"
    sed -E '/^ +Start +[0-9]+: | Passed +[0-9.]+ sec$/d' "build/logs/${job_names[index]}.log"
  done
  ((${#failed_names[@]} == 0)) || { print_step "Failed: ${failed_names[*]}" >&2 && exit 1; }
  job_names=() job_pids=()
}

# Real-time tests mostly wait, so they overlap if each has spare cores.
wait_for_spare_cores() { (($(nproc) >= 24)) || wait_for_jobs; }

# Exits unless the file system of the directory $1 has $2 GiB free.
require_free_space() {
  local free_gib
  free_gib=$(df --output=avail --block-size=1G "$1" | tail -n 1 | tr -d ' ')
  ((free_gib >= $2)) ||
    { echo "$1 has $free_gib GiB free, but the tests need $2 GiB there" >&2 && exit 1; }
}

mkdir -p build/logs
# All stages together leave about 1 GiB each in build/, and an earlier run's files are reused.
require_free_space build $((${#stages[@]} + 2 - $(du --summarize --block-size=1G build | cut -f 1)))
install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
install_conda_programs
trap stop_background_jobs EXIT

# A few simulations take minutes on one core each, so they overlap the later builds and the lint.
for preset in "${presets[@]}"; do
  print_step "Building $preset"
  cmake --preset "$preset" --log-level=WARNING >/dev/null
  nice cmake --build --preset "$preset"
  # These files serve only an incremental build, which CI makes of no other preset.
  if [[ -n ${CI:-} && $preset != release ]]; then
    find "build/$preset" \( -name '*.pch' -o -name '*.o' -o -name '*.a' \) -delete
  fi
  start_tests "$preset" --parallel $((($(nproc) + 1) / 2)) --label-exclude end_to_end
done
! has_stage lint || start_job lint nice scripts/lint.sh
! has_stage model || start_job model nice scripts/test_model.sh
! has_stage arm64 || start_job arm64 nice scripts/test_arm64.sh
wait_for_jobs

# The remaining tests run in real time. The builds among them use SCHED_IDLE.
require_free_space "${TMPDIR:-/tmp}" 4
if has_stage client || has_stage packaging || has_stage viewer || has_stage browser; then
  scripts/build.sh all >/dev/null
fi
for preset in "${presets[@]}"; do
  start_tests "$preset" --parallel $((($(nproc) + 7) / 8)) --label-regex end_to_end
  wait_for_spare_cores
done
for stage in client viewer browser; do
  ! has_stage "$stage" || start_job "$stage" "scripts/test_$stage.sh"
  wait_for_spare_cores
done
if has_stage packaging; then
  for group in installation fetch_content deb; do
    start_job "packaging_$group" scripts/test_packaging.sh "$group"
    wait_for_spare_cores
  done
fi
wait_for_jobs
print_step "Passed: ${stages[*]}"
