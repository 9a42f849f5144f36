#!/usr/bin/env bash
# Tests the self-contained client of each platform: its size, its dependencies, and a match with a
# failover, natively, under qemu-user and under Wine. Requires a finished build/release, with hockey.
set -euo pipefail
cd "$(dirname "$0")/.."
root=$PWD
work_directory=$(mktemp -d)
export WINEPREFIX=$work_directory/wine WINEDEBUG=-all WINEDLLOVERRIDES="mscoree,mshtml="
trap 'wineserver --kill --wait || true; rm -rf "$work_directory"' EXIT

MAX_LIBRARY_BYTES=3000000

fail() { echo "$*" >&2 && exit 1; }

# Checks the size of the library $1, and that the libraries which it loads match the pattern $2.
check_library() {
  local size
  size=$(stat --dereference --format %s "$1")
  ((size <= MAX_LIBRARY_BYTES)) || fail "$1 has $size bytes; the limit is $MAX_LIBRARY_BYTES"
  llvm-readobj-19 --needed-libs "$1" | sed -n 's/^  //p' >"$work_directory/needed"
  [[ -s $work_directory/needed ]] || fail "cannot list the libraries that $1 needs"
  ! grep -v -i -x -E "$2" "$work_directory/needed" || fail "$1 needs the libraries above"
  echo "$1: $size bytes"
}

# Builds the C example against the installed library of the platform $1.
build_example() {
  cmake -S examples/c_client -B "$work_directory/$1" -G Ninja --log-level=WARNING \
    --no-warn-unused-cli --toolchain "$root/cmake/toolchains/$1.cmake" \
    -DCMAKE_PREFIX_PATH="$root/build/client/$1" >/dev/null
  cmake --build "$work_directory/$1" >/dev/null
}

# GCC's -Wpedantic accepts builtins, attributes and pragmas, so this searches for them.
check_standard_cpp() {
  # With ccache's base_dir, the paths are relative to the build directory.
  (cd build/client/linux-x86_64.build && ninja -t deps | sed -n 's/^    //p' | sort -u |
    xargs -d '\n' realpath --relative-base="$root") | sed -n '\|^src/|p' >"$work_directory/sources"
  [[ -s $work_directory/sources ]] || fail "cannot list the client's sources"
  mapfile -t sources <"$work_directory/sources"
  ! grep -n -E '\basm\b|__builtin|__attribute__|__int128|__restrict|\[\[gnu::|pragma GCC' \
    "${sources[@]}" || fail "the client must be standard C++20"
}

list_api_names() { grep -ohP '\b(TW_\w+[A-Z]\b|tw_\w+(?=\(| \{|\) ==))' "$@" | sort -u; }

check_csharp_binding() {
  mcs -unsafe -warnaserror -out:"$work_directory/Assertions.exe" bindings/csharp/Native*.cs \
    tests/packaging/BindingAssertions.cs
  mono "$work_directory/Assertions.exe" >"$work_directory/assertions.cpp"
  g++ -std=c++20 -fsyntax-only -Iinclude "$work_directory/assertions.cpp"
  diff <(list_api_names include/tickwire/tickwire*.h | grep -v -x -E 'TW_API|TW_BUILDING_LIBRARY') \
    <(list_api_names "$work_directory/assertions.cpp") ||
    fail "the C# binding lacks the declarations above"
}

# A server needs AES-NI, and must say so instead of aborting.
check_server_without_aes() {
  local command exit_status
  for command in doctor node; do
    exit_status=0
    timeout 60 qemu-x86_64 -cpu core2duo build/release/bin/hockey $command --standalone \
      >"$work_directory/output" 2>&1 || exit_status=$?
    if ((exit_status != 1)) || ! grep -q "lacks AES-NI" "$work_directory/output"; then
      fail "$command exited with $exit_status without AES-NI: $(cat "$work_directory/output")"
    fi
  done
}

check_server_without_aes
check_csharp_binding
for platform in linux-x86_64 linux-x86_64-libcxx linux-arm64 windows-x86_64; do
  chrt --idle 0 scripts/build_client.sh $platform >"$work_directory/build.log" 2>&1 ||
    fail "$(cat "$work_directory/build.log")"
  build_example $platform
done
check_standard_cpp
for platform in linux-x86_64 linux-x86_64-libcxx linux-arm64; do
  check_library build/client/$platform/lib/libtickwire.so 'libc\.so\.6|libm\.so\.6|ld-linux.*'
done
check_library build/client/windows-x86_64/bin/tickwire.dll '(advapi32|kernel32|msvcrt|ws2_32)\.dll'

cd "$work_directory"
cp "$root/build/client/windows-x86_64/bin/tickwire.dll" windows-x86_64
wineboot --init >/dev/null 2>&1
"$root/build/release/bin/hockey" schema --output hockey.schema

run_linux() { exec linux-x86_64/hockey_c_client hockey.schema "$1"; }
run_libcxx() { exec linux-x86_64-libcxx/hockey_c_client hockey.schema "$1"; }
# This processor has neither AES-NI nor SSE4.
run_old_processor() { exec qemu-x86_64 -cpu core2duo linux-x86_64/hockey_c_client hockey.schema "$1"; }
run_arm64() { exec qemu-aarch64 -L /usr/aarch64-linux-gnu linux-arm64/hockey_c_client hockey.schema "$1"; }
run_windows() { wine windows-x86_64/hockey_c_client.exe hockey.schema "$1" | stdbuf -oL tr -d '\r'; }
export -f run_linux run_libcxx run_old_processor run_arm64 run_windows
for clients in "run_linux run_windows" "run_old_processor run_arm64" "run_libcxx run_libcxx"; do
  # shellcheck disable=SC2086  # Each word is a client.
  "$root/tests/packaging/play_through_failover.sh" "$root/build/release/bin/hockey" $clients
done
echo "The client tests passed in $SECONDS s."
