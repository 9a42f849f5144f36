# shellcheck shell=bash
# Downloads source packages, and binary packages of another architecture, from the Debian archives
# that this machine uses. It needs no root, and changes only the directory that it is given.

# Runs apt-get with the arguments from $2 on, and with its own state in the directory $1.
run_private_apt() {
  apt-get -qq -o Dir::Etc::SourceList="$1/sources.list" -o Dir::Etc::SourceParts=- \
    -o Dir::State::Lists="$1/lists" -o Dir::State::status=/dev/null -o Dir::Cache="$1" \
    -o APT::Sandbox::User="$(id -un)" -o Debug::NoLocking=1 "${@:2}"
}

# Creates that state for the source type $2 (deb or deb-src), with the apt options from $3 on.
prepare_private_apt() {
  mkdir -p "$1"/{lists,archives}/partial
  apt-get indextargets --no-release-info --format "$2 \$(REPO_URI) \$(RELEASE) \$(COMPONENT)" |
    grep -E ' bookworm(-updates|-security)? main$' | sort -u >"$1/sources.list"
  run_private_apt "$1" "${@:3}" update
}

# Unpacks the sources of the client's dependencies into the directory $1, unless it exists.
download_client_dependencies() {
  [[ ! -d $1 ]] || return 0
  local state=$1.partial name
  local -A packages=([fmt]=fmtlib [highway]=highway [isal]=libisal [mbedtls]=mbedtls
    [xxhash]=xxhash)
  rm -rf "$state"
  prepare_private_apt "$state" deb-src
  (cd "$state" && run_private_apt "$state" source --download-only "${packages[@]}" >/dev/null)
  mkdir "$state/trees"
  # apt has verified the files against the archive's signed index.
  for name in "${!packages[@]}"; do
    dpkg-source -q --no-check --no-copy -x "$state/${packages[$name]}"_*.dsc "$state/trees/$name"
  done
  mv "$state/trees" "$1"
  rm -rf "$state"
}

# Unpacks the ARM64 packages from $2 on, with their dependencies, into the directory $1, unless it
# already has them.
download_arm64_sysroot() {
  [[ $(cat "$1/packages" 2>/dev/null) != "${*:2}" ]] || return 0
  local state=$1.partial archive link
  local options=(-o APT::Architecture=arm64 -o APT::Architectures=arm64)
  rm -rf "$1" "$state"
  prepare_private_apt "$state" deb "${options[@]}"
  run_private_apt "$state" "${options[@]}" install -y --download-only --no-install-recommends \
    "${@:2}" >/dev/null
  for archive in "$state"/archives/*.deb; do
    dpkg-deb --extract "$archive" "$1"
  done
  # An absolute link would point to this machine's own files.
  find "$1" -type l -lname '/*' | while IFS= read -r link; do
    ln -sfn "$1$(readlink "$link")" "$link"
  done
  echo "${*:2}" >"$1/packages"
  rm -rf "$state"
}
