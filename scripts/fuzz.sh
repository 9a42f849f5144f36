#!/usr/bin/env bash
# Runs each fuzzer for SECONDS from its corpus, and replaces tests/fuzz/corpus/NAME.tar.xz with a
# small set of inputs that covers the same edges. A failing input is kept in build/asan.
#
#   fuzz.sh SECONDS [NAME_fuzzer...]
set -euo pipefail
cd "$(dirname "$0")/.."

duration_s=${1:?usage: fuzz.sh SECONDS [NAME_fuzzer...]}
names=("${@:2}")
((${#names[@]} > 0)) || mapfile -t names < <(basename -a -s .cpp tests/fuzz/*_fuzzer.cpp)

run_fuzzer() {
  local fuzzer=build/asan/bin/$2 corpus=build/asan/tests/corpus/$2 log=build/asan/$2.log
  rm -rf "$corpus.merged" && mkdir "$corpus.merged"
  if ! "$fuzzer" -max_total_time="$1" -timeout=60 -artifact_prefix="build/asan/$2-" "$corpus" 2>"$log" ||
    ! "$fuzzer" -set_cover_merge=1 -use_counters=0 "$corpus.merged" "$corpus" 2>>"$log"; then
    tail -n 40 "$log" >&2
    return 1
  fi
  tar --sort=name --mtime=@0 --owner=0 --group=0 -C "$corpus.merged" -cJf \
    "tests/fuzz/corpus/$2.tar.xz" .
}
export -f run_fuzzer

cmake --preset asan --log-level=WARNING >/dev/null
cmake --build --preset asan --target "${names[@]}"
mkdir -p tests/fuzz/corpus
printf '%s\n' "${names[@]}" | xargs -n 1 -P "$(nproc)" bash -c 'run_fuzzer "$@"' _ "$duration_s"
