# The 0.5 manual, from the installed package

A model that had written none of Tickwire built commit 0412b079, installed it into an empty prefix, and followed the installed
manual: the tutorial, the deployment steps, the store's set-up and the broadcast page. Everything ran on three cores of one busy
machine, in a private network namespace.

## What failed

| Step | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| The tutorial's first two commands | `cmake --install` cannot find `libtickwire_server.so.1`. | `scripts/build.sh` did not build `tickwire_c_server`. The packaging test installs a tree in which all targets are built. | The script builds it. |
| Starting a node | It never becomes ready: `could not open certificate file "~/.postgresql/postgresql.crt": Permission denied`. | libpq accepts a missing client certificate, but not an unreadable home directory. The unit had `ProtectHome=yes`, and `useradd` puts the home under `/home`. | The unit has `ProtectHome=tmpfs`, and the set-up errors list the message. |
| The store's set-up | The two pages disagree. | One had three database machines at .1 to .3 in its certificate, and the other four, with the data at .2 to .4. Five file names differed too. | Both use the same addresses, and the store's page maps the names. |
| nginx in front of the nodes | 502 | The example uses `http`, and the deployment steps turn on TLS. With `https` and verification it still fails, because nginx matches no IP address in a certificate. | The certificate gets `DNS:tickwire-api`, and the example has the three directives. |
| `broadcast record` at a node | It retries for 60 s before it reports the certificate. | It takes `--ca-file`, but not `TICKWIRE_CA_FILE`. | The page names the option. |
| `doctor` on the first node | A warning about "0 machines" | No node has started yet. | The page says so. |

The second row was found by accident: the trial's nodes ran as `nobody` with root's `HOME`. systemd was not used. A mount namespace
with an inaccessible `/home`, as `ProtectHome=yes` makes it, gave the same error, and one with an empty read-only tmpfs did not.
`doctor --user` runs with the caller's `HOME`, and so reports no problem in either case.

## What worked as written

| Step | Result |
| --- | --- |
| The tutorial's five files, concatenated from the installed page | They compile. A match plays to its result, and `verify-determinism` passes. |
| `failover.toml` | It passes with no violation. The gap is 96 ms at p50 in the simulator, and 104 ms on real processes. |
| The tutorial's sweep of 1,000 seeds | It passes, with 4 seeds marked as known issues. |
| A monitor, a primary and two standbys from `create-member.sh`, with the page's certificates | All reach their state, and `doctor` verifies TLS and two standbys. |
| Three nodes from `deploy/node.toml`, and the test match | A primary and two standbys on three machine names. |
| A new API certificate and SIGHUP; a drain | `secrets_reloaded` on each node. The drained node stops after 8 s. |
| A broadcast, recorded through nginx and from a node while a standby's node is killed | Both files have the same 9 segments, byte for byte. |
| The links of the installed manual | All resolve. |

## Not tried

systemd, `useradd`, `sysctl`, the Debian package, several machines, and AF_XDP. The database servers had their own ports, the nodes had
one thread each, and all files were outside `/etc`.
