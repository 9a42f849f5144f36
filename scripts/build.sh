#!/usr/bin/env bash
# Installs missing packages and builds the CMake targets in the arguments into build/release. The
# default is everything that `cmake --install` needs, and the benchmarks.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh

install_packages "${BUILD_PACKAGES[@]}"
(($# > 0)) || set -- tickwire tickwire-play tickwire_c tickwire_c_server bench/all
cmake --preset release --log-level=WARNING >/dev/null
cmake --build --preset release --target "$@"
