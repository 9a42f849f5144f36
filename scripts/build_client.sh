#!/usr/bin/env bash
# Builds the C API as one library that needs only the operating system, and installs it with its
# headers and licences into build/client/PLATFORM.
#
#   build_client.sh linux-x86_64 | linux-x86_64-libcxx | linux-arm64 | windows-x86_64 | wasm32
set -euo pipefail
cd "$(dirname "$0")/.."
source scripts/packages.sh
source scripts/debian_downloads.sh

platform=${1:-}
# The compiler's runtime is linked statically, so its licences ship with the library.
runtime_packages=(gcc-12-base)
case $platform in
  linux-x86_64) compiler_packages=(g++) ;;
  linux-x86_64-libcxx)
    compiler_packages=(clang-19 libc++-19-dev libc++abi-19-dev)
    runtime_packages+=(libc++-19-dev)
    ;;
  linux-arm64) compiler_packages=(g++-aarch64-linux-gnu) ;;
  windows-x86_64)
    compiler_packages=(g++-mingw-w64-x86-64-posix)
    runtime_packages+=(mingw-w64-common)
    ;;
  wasm32)
    compiler_packages=(clang-19 libc++-19-dev-wasm32 libclang-rt-19-dev-wasm32 lld-19 wasi-libc)
    runtime_packages=(libc++-19-dev-wasm32 wasi-libc)
    ;;
  *)
    echo "unknown platform \"$platform\"; the platforms are: linux-x86_64 linux-x86_64-libcxx" \
      "linux-arm64 windows-x86_64 wasm32" >&2
    exit 2
    ;;
esac
install_packages ccache cmake dpkg-dev ninja-build "${compiler_packages[@]}"

sources=$PWD/build/client/sources
build_directory=build/client/$platform.build
output_directory=$PWD/build/client/$platform
mkdir -p build/client
# Builds for several platforms can run at the same time.
{ flock 9 && download_client_dependencies "$sources"; } 9>"$sources.lock"
cmake -S . -B "$build_directory" -G Ninja --log-level=WARNING --no-warn-unused-cli \
  --toolchain "cmake/toolchains/$platform.cmake" -DTICKWIRE_DEPENDENCY_SOURCES="$sources" \
  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_COMPILE_WARNING_AS_ERROR=ON >/dev/null
cmake --build "$build_directory"
cmake --install "$build_directory" --strip --prefix "$output_directory" >/dev/null
for package in "${runtime_packages[@]}"; do
  cp "/usr/share/doc/$package/copyright" "$output_directory/licenses/$package.txt"
done
echo "Installed into $output_directory"
