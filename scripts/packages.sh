# shellcheck shell=bash
# The Debian 12 packages that Tickwire needs, and a function that installs the missing ones.

# shellcheck disable=SC2034
BUILD_PACKAGES=(
  fonts-dejavu-core libsdl2-dev libsdl2-ttf-dev
  ccache cmake dpkg-dev file g++ make mold ninja-build pkg-config postgresql
  libcivetweb-dev libcli11-dev libmicrohttpd-dev libcurl4-openssl-dev libfmt-dev
  libhwy-dev libisal-dev libspdlog-dev libssl-dev libtomlplusplus-dev libxxhash-dev
  libzstd-dev nlohmann-json3-dev prometheus-cpp-dev robin-map-dev zlib1g-dev
  libboost1.81-dev libgnutls28-dev libmbedtls-dev libpq-dev libsqlite3-dev
  clang-19 libbpf-dev libmnl-dev libxdp-dev
  libbenchmark-dev libbox2d-dev libgmock-dev libgtest-dev librapidcheck-dev liburing-dev
)
[[ $(uname -m) != x86_64 ]] || BUILD_PACKAGES+=(libipsec-mb-dev)

# shellcheck disable=SC2034
TEST_PACKAGES=(
  clang-format-19 clang-tidy-22 libclang-rt-19-dev libclang-rt-22-dev llvm-19
  libc++-19-dev libc++abi-19-dev
  git spin
  ethtool iproute2 tayga
  nginx-light openssl prometheus python3-jsonschema python3-yaml
  pg-auto-failover-cli postgresql-15-auto-failover procps
  flake8 mypy shellcheck
  chromium-headless-shell eslint node-typescript
  libc++-19-dev-wasm32 libclang-rt-19-dev-wasm32 lld-19 wasi-libc
  xauth xdotool xvfb
  g++-mingw-w64-x86-64-posix godot3-server jq mono-mcs mono-runtime
  g++-aarch64-linux-gnu qemu-user wine wine64
)

# Installs those of the named packages that are missing.
install_packages() {
  local package missing=() sudo=()
  for package in "$@"; do
    [[ $(dpkg-query -W -f '${db:Status-Status}' "$package" 2>/dev/null) == installed ]] ||
      missing+=("$package")
  done
  ((${#missing[@]} > 0)) || return 0
  ((EUID == 0)) || sudo=(sudo)
  echo "Installing: ${missing[*]}"
  # These packages start a system service when they are installed. Tickwire starts its own
  # processes, so the service is masked first. `systemctl unmask postgresql prometheus` undoes this.
  for package in "${missing[@]}"; do
    if [[ $package == postgresql || $package == prometheus ]]; then
      "${sudo[@]}" mkdir -p /etc/systemd/system
      "${sudo[@]}" ln -sf /dev/null "/etc/systemd/system/$package.service"
    fi
  done
  "${sudo[@]}" apt-get update -qq
  "${sudo[@]}" env DEBIAN_FRONTEND=noninteractive \
    apt-get install -y -qq --no-install-recommends "${missing[@]}"
}

# Programs for the tests that Debian lacks, as PROGRAM:PACKAGE of conda-forge.
CONDA_PROGRAMS=(minio:minio-server helm:kubernetes-helm)

# Installs those in build/tools/bin, where the tests look for them, unless all are there.
install_conda_programs() {
  local entry prefix=$PWD/build/tools is_complete=true
  for entry in "${CONDA_PROGRAMS[@]}"; do
    [[ -x $prefix/bin/${entry%:*} ]] || is_complete=false
  done
  ! $is_complete || return 0
  if ! command -v micromamba >/dev/null; then
    echo "micromamba is required to install ${CONDA_PROGRAMS[*]#*:}; or put the programs" \
      "${CONDA_PROGRAMS[*]%:*} in $prefix/bin" >&2
    return 1
  fi
  echo "Installing: ${CONDA_PROGRAMS[*]#*:}"
  rm -rf "$prefix"
  micromamba create --yes --quiet --prefix "$prefix" --channel conda-forge "${CONDA_PROGRAMS[@]#*:}"
}
