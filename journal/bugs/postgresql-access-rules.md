# The manual's PostgreSQL set-up refused the manual's restore, and servers in other subnets

**Found by** an independent, model-run test of the operator's tools.

**How it showed.** `no pg_hba.conf entry`, for the database `restored` and for `autoctl_node` from another subnet.

**Cause.** The rules named one database and the monitor's subnet. The check ran on 127.0.0.1, which the default rules trust.

**Fix.** Both rules admit any address over TLS with a password, and the user `tickwire` any database.

**Cost.** An existing installation needs the two `hostssl` lines of `create-member.sh` added to its `pg_hba.conf` files.

**Tests.** `scripts/check-store-failover.sh` now uses two subnets, and reaches a second database.
