#!/usr/bin/env bash
# Builds the examples outside the checkout in each supported way, and plays a match with a failover.
# Requires a finished build/release. The arguments select tests; the default is all of them.
# shellcheck disable=SC2317  # The functions are called by name.
set -euo pipefail
cd "$(dirname "$0")/.."
source_directory=$PWD
work_directory=$(mktemp -d)
trap 'rm -rf "$work_directory"' EXIT
cd "$work_directory"

# With paths relative to the work directory, ccache serves the next run.
export CCACHE_BASEDIR=$work_directory CCACHE_NOHASHDIR=1
export CMAKE_GENERATOR=Ninja CMAKE_CXX_COMPILER_LAUNCHER=ccache

# Prints the output of the command in the arguments only if it fails.
run_quietly() { "$@" >command.log 2>&1 || { cat command.log >&2 && return 1; }; }

# Configures the project in $1 with the options from $3 on, and builds it in $2.
build_project() {
  run_quietly cmake -S "$1" -B "$2" "${@:3}"
  run_quietly chrt --idle 0 cmake --build "$2"
}

play_scenario() { run_quietly "$1" scenario run "$source_directory/examples/hockey/failover.toml"; }

play_through_failover() {
  "$1" schema --output hockey.schema
  "$source_directory/tests/packaging/play_through_failover.sh" "$@"
}

# Builds the hockey example of the installation in $1, in $2.
build_installed_example() {
  build_project "$1/share/tickwire/examples/hockey" "$2" -DCMAKE_PREFIX_PATH="$PWD/$1"
}

# Installs into `prefix` and builds the example in `hockey`, unless an earlier test has.
prepare_installation() {
  [[ ! -d hockey ]] || return 0
  run_quietly cmake --install "$source_directory/build/release" --prefix staging
  mv staging prefix # An installation must be relocatable.
  build_installed_example prefix hockey
}

test_find_package() {
  prepare_installation
  play_scenario hockey/hockey
}

test_manual_links() {
  prepare_installation
  local links link
  links=$(grep -ohP '\]\(\K[^):# ]+(?=[)#])' prefix/share/doc/tickwire/*.md | sort -u)
  [[ $links == *deploy/node.toml* ]]
  for link in $links; do
    run_quietly ls "prefix/share/doc/tickwire/$link"
  done
}

test_production_node() {
  prepare_installation
  build_project prefix/share/tickwire/examples/box2d_shooter shooter -DCMAKE_PREFIX_PATH="$PWD/prefix"
  run_quietly "$source_directory/tests/packaging/check_production_node.sh" prefix/lib \
    shooter/box2d_shooter shooter/box2d_shooter_node
}

run_cpp_client() { exec stdbuf -oL hockey/hockey_client "$1"; }
run_c_client() { exec c_client/hockey_c_client hockey.schema "$1"; }
run_csharp_client() { LD_LIBRARY_PATH=prefix/lib exec mono HockeyClient.exe hockey.schema "$1"; }
run_client_only_cpp() { exec stdbuf -oL client_project/hockey_client "$1"; }
run_client_only_c() { exec client_project/c_client/hockey_c_client hockey.schema "$1"; }
export -f run_cpp_client run_c_client run_csharp_client run_client_only_cpp run_client_only_c

test_c_api() {
  prepare_installation
  local declared exported
  declared=$(grep -oP '^TW_API .*?\Ktw_\w+(?=\()' prefix/include/tickwire/tickwire.h | sort)
  exported=$(nm --dynamic --defined-only --just-symbols prefix/lib/libtickwire.so | sort)
  diff <(echo "$declared") <(echo "$exported")
  build_project prefix/share/tickwire/examples/c_client c_client -DCMAKE_PREFIX_PATH="$PWD/prefix" \
    -DCMAKE_C_FLAGS="-std=c99 -pedantic -Wall -Wextra -Werror" -DCMAKE_NO_SYSTEM_FROM_IMPORTED=ON
  mcs -unsafe -warnaserror -out:HockeyClient.exe prefix/share/tickwire/bindings/csharp/Native.cs \
    prefix/share/tickwire/examples/csharp_client/*.cs
  play_through_failover hockey/hockey run_cpp_client run_c_client run_csharp_client
}

# Follows docs/engines.md.
test_engines() {
  prepare_installation
  local share=prefix/share/tickwire game
  diff <(grep -oP '^TW_API .*?\Ktw_\w+(?=\()' prefix/include/tickwire/tickwire_server.h | sort) \
    <(nm --dynamic --defined-only --just-symbols prefix/lib/libtickwire_server.so | sort)
  build_project $share/examples/c_server c_server -DCMAKE_PREFIX_PATH="$PWD/prefix" \
    -DCMAKE_C_FLAGS="-std=c99 -pedantic -Wall -Wextra -Werror" -DCMAKE_NO_SYSTEM_FROM_IMPORTED=ON
  build_project $share/bindings/godot3 addon -DCMAKE_PREFIX_PATH="$PWD/prefix" \
    -DCMAKE_CXX_FLAGS="-Wall -Wextra -Wshadow -Werror"
  cp -r $share/examples/{csharp,godot}_shooter .
  cp -r addon/addons godot_shooter
  mcs -unsafe -out:csharp_shooter/Shooter.exe csharp_shooter/*.cs $share/bindings/csharp/*.cs
  for game in c_server/coins.toml {csharp,godot}_shooter/shooter.toml; do
    LD_LIBRARY_PATH=$PWD/prefix/lib XDG_DATA_HOME=$PWD run_quietly prefix/bin/tickwire \
      --game "$game" scenario run csharp_shooter/failover.toml --set match.player_count=16
  done
}

# This client encrypts with OpenSSL, and on x86-64 the server does not.
test_client_only() {
  prepare_installation
  local disabled=(-DCMAKE_DISABLE_FIND_PACKAGE_{CLI11,CURL,GTest,nlohmann_json,spdlog}"=ON")
  build_project "$source_directory" client_build -DTICKWIRE_BUILD_SERVER=OFF "${disabled[@]}"
  run_quietly cmake --install client_build --prefix "$PWD/client_prefix"
  build_project "$source_directory/tests/packaging/client_only" client_project "${disabled[@]}" \
    -DCMAKE_PREFIX_PATH="$PWD/client_prefix" -DEXAMPLE_DIRECTORY="$source_directory/examples"
  play_through_failover hockey/hockey run_client_only_cpp run_client_only_c
}

# Tests the last commit, not the working tree.
test_fetch_content() {
  build_project "$source_directory/tests/packaging/fetch_content" fetched \
    -DREPOSITORY_URL="file://$source_directory" \
    -DREVISION="$(git -C "$source_directory" rev-parse HEAD)"
  play_scenario fetched/hockey/hockey
}

# Unpacks the packages instead of installing them, so that the machine stays unchanged.
test_deb() {
  run_quietly cpack --config "$source_directory/build/release/CPackConfig.cmake" -B package
  run_quietly apt-get install --simulate ./package/tickwire_*.deb ./package/tickwire-viewer_*.deb
  [[ $(dpkg-deb --field package/tickwire_*.deb Depends) != *sdl* ]]
  dpkg-deb --extract package/tickwire_*.deb root
  dpkg-deb --extract package/tickwire-viewer_*.deb root
  run_quietly root/usr/bin/tickwire play --help
  diff -r "$source_directory/deploy" root/usr/share/tickwire/deploy
  # The image of deploy/Dockerfile has the listed packages, and those of Debian's base system.
  local library
  for library in $(objdump -p root/usr/bin/tickwire | awk '$1 == "NEEDED" {print $2}'); do
    dpkg-query --search "*/$library" | cut -d: -f1 |
      grep -x -F -f "$source_directory/deploy/runtime-packages.txt" \
        -e libc6 -e libgcc-s1 -e libstdc++6 -e zlib1g -e libipsec-mb1 >/dev/null ||
      { echo "deploy/runtime-packages.txt lacks the package of $library" >&2 && return 1; }
  done
  local version
  version=$(dpkg-deb --field package/tickwire_*.deb Version)
  [[ $(root/usr/bin/tickwire --version) == *"$version"* ]]
  grep -q -x -F "## $version" "$source_directory/CHANGELOG.md"
  build_installed_example root/usr deb_hockey
  play_scenario deb_hockey/hockey
}

test_installation() {
  local name
  for name in find_package production_node manual_links c_api engines client_only; do
    echo "Packaging test: $name"
    "test_$name"
  done
}

tests=("$@")
((${#tests[@]} > 0)) || tests=(installation fetch_content deb)
for name in "${tests[@]}"; do
  echo "Packaging test: $name"
  "test_$name"
done
echo "The packaging tests passed in $SECONDS s."
