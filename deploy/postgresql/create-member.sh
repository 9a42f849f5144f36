#!/usr/bin/env bash
# Creates one member of a pg_auto_failover cluster for Tickwire's store. Run it as the user
# "postgres", and then start the member with `pg_autoctl run`. See docs/store.md.
set -euo pipefail

if [[ $# -ne 4 || ! $1 =~ ^(monitor|primary|standby)$ || -z ${PGDATA:-} ]]; then
  cat >&2 <<EOF
Usage: PGDATA=DIRECTORY [PGPORT=5432] $0 ROLE ADDRESS MONITOR SECRETS
  ROLE     monitor, primary or standby; create them in this order
  ADDRESS  of this machine, as its certificate has it
  MONITOR  the monitor's ADDRESS:PORT
  SECRETS  a directory with ca.pem, server.pem, server.key, member-password and store-password
EOF
  exit 2
fi
role=$1 address=$2 monitor=$3
secrets=$(realpath "$4")
settings_file=$(realpath "$(dirname "$0")/tickwire.conf")
export PATH=/usr/lib/postgresql/15/bin:$PATH PGPORT=${PGPORT:-5432}
for name in ca.pem server.pem server.key member-password store-password; do
  [[ -s $secrets/$name ]] || { echo "$secrets/$name is missing or empty" >&2 && exit 2; }
done
umask 077
cd /

# Runs the statements on standard input on the stopped member, without opening its TCP port.
run_sql() {
  pg_ctl start --silent --log "$PGDATA/startup.log" -o "-h '' -k '$PGDATA'"
  MEMBER_PASSWORD=$(<"$secrets/member-password") STORE_PASSWORD=$(<"$secrets/store-password") \
    psql --quiet --host "$PGDATA" --dbname postgres --set ON_ERROR_STOP=1 \
    -c '\getenv member_password MEMBER_PASSWORD' -c '\getenv store_password STORE_PASSWORD' -f -
  pg_ctl stop --silent
}

for user in autoctl_node pgautofailover_replicator; do
  echo "*:*:*:$user:$(sed 's/[\\:]/\\&/g' "$secrets/member-password")"
done >>"${PGPASSFILE:-$HOME/.pgpass}"

options=(--hostname "$address" --pgport "$PGPORT" --pgctl "$(command -v pg_ctl)"
  --auth scram-sha-256 --ssl-mode verify-full --ssl-ca-file "$secrets/ca.pem"
  --server-cert "$secrets/server.pem" --server-key "$secrets/server.key")

if [[ $role == monitor ]]; then
  pg_autoctl create monitor "${options[@]}"
  # The generated rule admits only the monitor's own subnet.
  echo "hostssl pg_auto_failover autoctl_node all scram-sha-256" >>"$PGDATA/pg_hba.conf"
  # With the default timeouts, a failover takes about a minute.
  run_sql <<'EOF'
ALTER USER autoctl_node PASSWORD :'member_password';
ALTER SYSTEM SET pgautofailover.health_check_period = 1000;
ALTER SYSTEM SET pgautofailover.health_check_timeout = 1000;
ALTER SYSTEM SET pgautofailover.health_check_retry_delay = 500;
ALTER SYSTEM SET pgautofailover.node_considered_unhealthy_timeout = 5000;
ALTER SYSTEM SET pgautofailover.primary_demote_timeout = 5000;
EOF
  exit
fi

pg_autoctl create postgres "${options[@]}" \
  --monitor "postgres://autoctl_node@$monitor/pg_auto_failover?sslmode=verify-full&sslrootcert=$secrets/ca.pem"

# The standbys copy all of this from the primary.
if [[ $role == primary ]]; then
  cp "$settings_file" "$PGDATA/tickwire.conf"
  echo "include 'tickwire.conf'" >>"$PGDATA/postgresql.conf"
  # A restore uses a second database.
  echo "hostssl all tickwire all scram-sha-256" >>"$PGDATA/pg_hba.conf"
  run_sql <<'EOF'
SELECT 'CREATE USER pgautofailover_replicator REPLICATION'
  WHERE to_regrole('pgautofailover_replicator') IS NULL \gexec
ALTER USER pgautofailover_replicator PASSWORD :'member_password';
CREATE USER tickwire PASSWORD :'store_password';
CREATE DATABASE tickwire OWNER tickwire;
EOF
fi
