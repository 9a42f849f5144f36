#!/usr/bin/env bash
# Builds the C API as one library that needs only the operating system, and installs it with its
# headers and licences into build/client/PLATFORM.
#
#   build_client.sh linux-x86_64 | linux-x86_64-libcxx | linux-arm64 | windows-x86_64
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
  *)
    echo "unknown platform \"$platform\"; the platforms are: linux-x86_64 linux-x86_64-libcxx" \
      "linux-arm64 windows-x86_64" >&2
    exit 2
    ;;
esac
install_packages ccache cmake dpkg-dev ninja-build "${compiler_packages[@]}"

sources=$PWD/build/client/sources
build_directory=build/client/$platform.build
output_directory=$PWD/build/client/$platform
download_client_dependencies "$sources"
cmake -S . -B "$build_directory" -G Ninja --log-level=WARNING --no-warn-unused-cli \
  --toolchain "cmake/toolchains/$platform.cmake" -DTICKWIRE_DEPENDENCY_SOURCES="$sources" \
  -DCMAKE_CXX_COMPILER_LAUNCHER=ccache -DCMAKE_COMPILE_WARNING_AS_ERROR=ON >/dev/null
cmake --build "$build_directory"
cmake --install "$build_directory" --strip --prefix "$output_directory" >/dev/null
for package in "${runtime_packages[@]}"; do
  cp "/usr/share/doc/$package/copyright" "$output_directory/licenses/$package.txt"
done
echo "Installed into $output_directory"
