#!/usr/bin/env bash
# Installs missing packages and builds the CMake targets in the arguments into build/release. The
# default is the tickwire command, its viewer, the C API and the benchmarks.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

install_packages "${BUILD_PACKAGES[@]}"
(($# > 0)) || set -- tickwire tickwire-play tickwire_c bench/all
cmake --preset release --log-level=WARNING >/dev/null
cmake --build --preset release --target "$@"
