#!/usr/bin/env bash
# Installs missing packages, lints, builds, and runs all tests: optimized, with ASan and UBSan, and
# with TSan.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

install_packages "${BUILD_PACKAGES[@]}" "${TEST_PACKAGES[@]}"
scripts/lint.sh
for preset in release asan tsan; do
  cmake --preset "$preset" --log-level=WARNING
  cmake --build --preset "$preset"
  ctest_command=(ctest --test-dir "build/$preset" --output-on-failure --no-tests=error)
  "${ctest_command[@]}" --parallel "$(nproc)" --label-exclude end_to_end
  "${ctest_command[@]}" --parallel "$((($(nproc) + 7) / 8))" --label-regex end_to_end
done
scripts/test_packaging.sh
scripts/test_viewer.sh
