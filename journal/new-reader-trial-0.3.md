# The 0.3 manual on a fresh machine

## The question

Does a programmer who has only the manual get from an empty Debian 12 machine to a running cluster? A model followed
the README, the installation, the tutorial, the physics guide and the deployment steps at commit 06ce40c, literally and
in order. It opened `src/` only afterwards, for the fixes.

## The set-up

The build machine was a `debootstrap --variant=minbase` system with git, sudo and an ordinary user. The cluster was
eight `systemd-nspawn` containers, each with its own systemd 252 and network namespace, on one bridge with the manual's
own addresses: three etcd members with TLS, four nodes under the shipped unit, and a workstation. The containers' files
were on tmpfs and the host was heavily loaded, so no timing here is a measurement.

## What worked as written

| Step | Result, on real processes unless noted |
| --- | --- |
| `scripts/demo.sh` | Installed its packages, built and passed. |
| The tutorial, with the code taken from the page | It compiled, and played to a result. The simulated report equalled the page's in every digit. |
| Box2D, ten kills, and ten drains with a copy built against the installation | 0 violations in each. |
| Certificates, keys, the unit, the test match | Worked. systemd restarted a killed node, and left a drained one stopped. |
| A backend with `curl`: create, token, events, end, result, acknowledge | Worked, with a kill and a drain under 32 bots meanwhile. |
| BOM and CRLF in `node.toml`, the key files, a scenario and a JSON body; CRLF in the PEM files and the unit | Accepted. |
| Unknown keys, wrong types, bad match ids, and truncated or reused tokens | Each error named its cause. |

## What failed, and the change

| Finding | Change |
| --- | --- |
| **The tutorial's first `cmake` command failed.** Tickwire builds with Ninja, so nothing installed `make`, which CMake's default generator needs. | `BUILD_PACKAGES` has `make`. |
| **`cpack` failed** without `file`. With `file` but without `dpkg-dev`, it made packages without their shared library dependencies, such as the viewer's SDL2. | Both moved from `TEST_PACKAGES` to `BUILD_PACKAGES`. |
| **The runbook's `etcdctl alarm disarm` succeeded and did nothing.** It reached the single-member etcd that Debian's package starts on 127.0.0.1. `etcdctl` was not installed, and "compact" had no command. | The runbook has the endpoints, the TLS files and the commands. The etcd step configures Debian's own unit, so no second etcd remains. |
| A production program lacked 11 shared libraries on a fresh node, and the manual named no package. | The deployment step lists the packages. |
| The deployed Box2D example looked for its map in the builder's home directory. | The physics guide shows the unit's setting. |
| `doctor` passed with another machine's bind addresses and with the key of another certificate, although the node then failed to start. With `peer.bind` left on loopback, it passed, and the node ran unreachable without a warning. | The checks `addresses` and `api_certificate`. |
| After copying `cluster.keys` as root, the reload failed with "Permission denied; `keys generate` creates a key directory". That advice would disconnect the node. `systemctl reload` reported success. | The advice appears only for a missing file. The rotation steps and the runbook say to change the owner and to check the outcome. |
| A missing, an unknown and the other role's credential had one message. | The message names the case. |
| `http://` to a TLS port gave only "Empty reply from server", and a failed verification did not say which CA file was used. | Both messages say so. |
| `match create` before the first node, and `node` without settings, did not suggest the next step. | Both do. |
| `status` directly after the start lacked the new node, or showed it as not ready. | The manual says to allow a few seconds, and has a table of set-up errors. |
| `bots` left unacknowledged results in the cluster. | The manual has the command. `bots` does not acknowledge them itself, because a user may want to read them. |
| Unexplained: "121 aborted matches" in a passing sweep, a kill at 7 s for `at_s = 4`, `curl` without `--cacert`, a fourth node that the certificate did not list, etcd's ports, and "fleet" in `--help`. | One sentence or word each. |

The first two were invisible to `scripts/test_packaging.sh`, because the development machine has those packages for
other reasons. Only a fresh system finds this kind of fault.

The changed steps were run again. The package installation, the example's build and `cpack` ran after `make` and `file`
had been removed. The etcd and node steps ran on six new containers with the Box2D production program, through three
kills and a stop under bots. The runbook's procedures for `TickwireClusterKeyMismatch`, `TickwireEtcdAlarm` (a real
`NOSPACE`, from a small quota that was then raised) and `TickwireGameLoadFailed` each restored the cluster.

## Not changed

- A node that starts with another node's `name` replaces that node's worker records, even if it exits 2 s later. Each
  worker notices at its next check, 30 to 90 s after its previous one, and gets no new matches until then.
- `doctor` runs as root, so it does not notice files that the user `tickwire` cannot read. The node's error names them.
- A scenario saved as UTF-16 is refused with "invalid utf-8 sequence".
- The Debian package brings its `-dev` dependencies to a node: 95 packages and 465 MB.

## Not tried

`scripts/test.sh` on the fresh machine, `tickwire play`, FetchContent, AF_XDP, IPv6, Prometheus, key rotation and a
rollout of a second build. `sysctl --system` was refused in the containers; the host's limits were already sufficient.
The histories of the bots on the containers were not compared with the journals.
