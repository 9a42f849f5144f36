#!/usr/bin/env bash
# Checks the models in model/ with Spin. Runs the lines of model/searches.txt that match the regular
# expression $1, by default the quick ones. A search must be exhaustive and find no error, and a
# mutant must violate its invariant. The output and any counterexample stay in build/model/.
set -euo pipefail
cd "$(dirname "$0")/.."

run_search() {
  local model=$2 expected_violation=$3 macros=("${@:4}")
  local name="$model ${macros[*]}" start_seconds=$SECONDS
  local output_directory="build/model/${name// /-}"
  # A mutant needs few states, so its search takes less time than the optimizer would.
  local optimization=-O0 hash_table_bits=20
  [[ $expected_violation != - ]] || optimization=-O1 hash_table_bits=24
  rm -rf "$output_directory"
  mkdir -p "$output_directory"
  cp model/*.pml "$output_directory"
  cd "$output_directory" || return
  {
    spin "${macros[@]/#/-D}" -a "$model.pml" &&
      gcc "$optimization" -w -DSAFETY -DNOREDUCE -DMEMLIM=12000 -o pan pan.c &&
      ./pan -E -n -m10000 "-w$hash_table_bits"
  } >output.txt 2>&1
  local violation state_count
  violation=$(sed -n 's/^pan:1: assertion violated \([a-z_]*\).*/\1/p' output.txt)
  state_count=$(awk '/states, stored/ { print $1 }' output.txt)
  if [[ -z $violation ]] && grep -q 'errors: 0' output.txt &&
    ! grep -q -E 'Search not completed|max search depth too small' output.txt; then
    violation=-
  fi
  if [[ $violation != "$expected_violation" ]]; then
    echo "FAILED $name: the violation is \"$violation\", expected \"$expected_violation\";" \
      "see $output_directory/output.txt"
    return 1
  fi
  echo "ok $name: violation $violation, $state_count states, $((SECONDS - start_seconds)) s"
}
export -f run_search

if ! searches=$(grep -v -E '^(#|$)' model/searches.txt | grep -E "${1:-^quick}"); then
  echo "no line of model/searches.txt matches \"${1:-^quick}\"" >&2
  exit 2
fi
xargs --max-lines=1 --max-procs="$(nproc)" bash -c 'run_search "$@"' run_search <<<"$searches"
