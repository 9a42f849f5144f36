#!/usr/bin/env bash
# Installs missing packages and builds build/release/bin/tickwire and the benchmarks.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

install_packages "${BUILD_PACKAGES[@]}"
cmake --preset release --log-level=WARNING
cmake --build --preset release --target tickwire tickwire-play tickwire_c bench/all
