#!/usr/bin/env bash
# Checks formatting and runs clang-tidy, shellcheck, flake8 and mypy, on the named files or on all
# tracked files. With --fix as the first argument, it reformats the files first.
set -euo pipefail
cd "$(dirname "$0")/.."

format_options=(--dry-run --Werror)
if [[ ${1:-} == --fix ]]; then
  format_options=(-i)
  shift
fi
files=("$@")
((${#files[@]} > 0)) || mapfile -t files < <(git ls-files)

# Prints the files that match the extended regular expression $1.
select_files() { printf '%s\n' "${files[@]}" | { grep -E "$1" || true; }; }

select_files '\.(c|cpp|h)$' | xargs -r clang-format-19 "${format_options[@]}"
select_files '\.sh$|^\.ci/run$' | xargs -r shellcheck -x
select_files '\.py$' | xargs -r flake8 --max-line-length 100
select_files '\.py$' | xargs -r mypy --strict --cache-dir build/mypy
select_files '\.js$' | NODE_PATH=/usr/share/nodejs xargs -r eslint --format unix
tsc --project .
scripts/check_layers.sh
# The asan preset compiles every source file, including the fuzz targets. Unlike version 19,
# clang-tidy 22 skips the system headers, and so takes a quarter of the time.
cmake --preset asan -B build/lint -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON --log-level=WARNING >/dev/null
select_files '\.(c|cpp)$' | xargs -r -n 1 -P "$(nproc)" \
  clang-tidy-22 -p build/lint --quiet --extra-arg=-fno-caret-diagnostics
