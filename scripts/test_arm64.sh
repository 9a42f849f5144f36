#!/usr/bin/env bash
# Cross-compiles the server and the client for ARM64, and runs the tests of the codec, the client
# and the stored formats, and one simulated match, under qemu-user.
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/debian_downloads.sh

TESTS=(world_test snapshot_test transport_test client_test journal_test)

sysroot=$PWD/build/arm64-sysroot
mapfile -t libraries < <(printf '%s\n' "${BUILD_PACKAGES[@]}" | grep -e '-dev$' |
  grep -v -E 'dpkg|sdl2|ipsec-mb')
download_arm64_sysroot "$sysroot" libc6-dev "${libraries[@]}"
PKG_CONFIG_SYSROOT_DIR=$sysroot \
  PKG_CONFIG_LIBDIR=$sysroot/usr/lib/aarch64-linux-gnu/pkgconfig:$sysroot/usr/share/pkgconfig \
  cmake -S . -B build/arm64 -G Ninja --log-level=WARNING --no-warn-unused-cli \
  --toolchain cmake/toolchains/linux-arm64.cmake -DCMAKE_SYSROOT="$sysroot" \
  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache \
  -DCMAKE_CXX_FLAGS_RELEASE="-O1 -DNDEBUG" -DTICKWIRE_BUILD_VIEWER=OFF >/dev/null
cmake --build build/arm64 --target tickwire "${TESTS[@]}" >build/arm64/build.log ||
  { cat build/arm64/build.log >&2 && exit 1; }

export QEMU_LD_PREFIX=$sysroot
printf '%s\n' "${TESTS[@]}" |
  xargs -P "$(nproc)" -I{} qemu-aarch64 build/arm64/bin/{} --gtest_brief=1
qemu-aarch64 build/arm64/bin/tickwire scenario sim scenarios/demo.toml --set match.player_count=4
echo "The ARM64 tests passed in $SECONDS s."
