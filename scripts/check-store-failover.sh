#!/usr/bin/env bash
# Sets up the PostgreSQL cluster of docs/store.md in a network namespace. Then kills its primary,
# pauses the next one, and prints how long the store was unavailable each time. Requires root.
#
# Usage: scripts/check-store-failover.sh PATH_OF_TICKWIRE
set -euo pipefail
if [[ $# -ne 1 || ! -x $1 ]] || ((EUID != 0)); then
  echo "Usage, as root: $0 PATH_OF_TICKWIRE" >&2
  exit 2
fi
# The end of the process namespace ends every server.
if (($$ != 1)); then
  exec unshare --net --ipc --pid --mount-proc --kill-child "$0" "$@"
fi
ip link set lo up
# The default rules trust 127.0.0.1 and the monitor's subnet, so the servers are in another one.
monitor_address=192.0.2.4 server_address=198.51.100.1
ip address add "$monitor_address/24" dev lo
ip address add "$server_address/24" dev lo
ip route change table local local "$monitor_address" dev lo src "$server_address"
mount -t tmpfs tmpfs /dev/shm
mount -t tmpfs tmpfs /run
install -d -o postgres /run/postgresql

tickwire=$(realpath "$1")
directory=$(mktemp -d)
declare -A member_pids
cp "$(dirname "$0")"/../deploy/postgresql/* "$directory"
cd "$directory"

signal_tree() {
  local child
  kill -STOP "$2" 2>/dev/null || return 0
  for child in $(pgrep -P "$2"); do
    signal_tree "$1" "$child"
  done
  kill "-$1" "$2" 2>/dev/null || true
}

clean_up() {
  local status=$? pid
  ((status == 0)) || tail -n 20 ./*.log >&2
  for pid in "${member_pids[@]}"; do
    signal_tree KILL "$pid"
  done
  rm -rf "$directory"
}
trap clean_up EXIT

run_as_member() {
  setpriv --reuid postgres --regid postgres --clear-groups env HOME="$directory" USER=postgres \
    PGPASSFILE="$directory/.pgpass" XDG_RUNTIME_DIR="$directory" PGDATA="$directory/$1" \
    PGPORT="$1" "${@:2}"
}

start_member() {
  run_as_member "$1" pg_autoctl run >>"$1.log" 2>&1 &
  member_pids[$1]=$!
  disown
}

wait_until() {
  local deadline=$((SECONDS + 120))
  until "$@" >last-attempt.log 2>&1; do
    ((SECONDS < deadline)) || { echo "Timeout after 120 s: $*" >&2 && exit 1; }
    sleep 0.2
  done
}

list_ports() {
  run_as_member 5430 psql -At pg_auto_failover -c "SELECT nodeport FROM pgautofailover.node
    WHERE reportedstate = '$1' AND goalstate = '$1' AND health = 1"
}

has_members() { [[ $(list_ports "$1" | wc -l) -eq $2 ]]; }

run_store_command() {
  "$tickwire" store "$@" --store-password-file store-password --store-url \
    "postgresql://tickwire@$server_address:5431,$server_address:5432,$server_address:5433/${database:-tickwire}?sslrootcert=ca.pem"
}

openssl req -x509 -newkey rsa:2048 -nodes -subj "/CN=$server_address" \
  -addext "subjectAltName=IP:$monitor_address,IP:$server_address,DNS:$monitor_address" \
  -keyout server.key -out server.pem 2>openssl.log
cp server.pem ca.pem
openssl rand -hex 16 >member-password
openssl rand -hex 16 >store-password
chown -R postgres: .

for member in 5430:monitor 5431:primary 5432:standby 5433:standby; do
  port=${member%:*}
  address=$( ((port == 5430)) && echo "$monitor_address" || echo "$server_address")
  run_as_member "$port" timeout 120 ./create-member.sh "${member#*:}" "$address" \
    "$monitor_address:5430" . >"$port.log" 2>&1
  start_member "$port"
  wait_until pg_isready --port "$port"
done
wait_until run_store_command init
run_store_command recover >/dev/null
# A restore uses a second database.
wait_until has_members primary 1
run_as_member "$(list_ports primary)" createdb --owner tickwire restored
database=restored run_store_command init >/dev/null

for signal in KILL STOP; do
  wait_until has_members secondary 2
  wait_until has_members primary 1
  port=$(list_ports primary)
  start_time_ms=$(date +%s%3N)
  signal_tree "$signal" "${member_pids[$port]}"
  wait_until run_store_command status --json
  echo "SIG$signal of the primary: the store was unavailable for $(($(date +%s%3N) - start_time_ms)) ms"
  jq --exit-status .is_recovering last-attempt.log >/dev/null
  if [[ $signal == KILL ]]; then
    start_member "$port"
  else
    signal_tree CONT "${member_pids[$port]}"
  fi
done
wait_until has_members secondary 2
echo "Both old primaries have rejoined as standbys."
