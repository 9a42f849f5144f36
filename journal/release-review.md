# The release review

**Problem.** Release 0.1.0 had been tested but not read by anyone who had not written it, and its README
commands had only run on the development machine. The review was done by a model with no part in the code.

## What reading found

Read in full: `runtime`, `cli`, `c_api`, `node`, `match`, `journal`, the client's connection and the
transport's ciphers and tokens. The most productive method was to ask of each caveat in the manual what a
fleet with default settings does when it applies.

| Finding | Options | Choice |
| --- | --- | --- |
| The game's relevance rule ran outside the guard of a step. A rule that read a spectator's missing avatar ended the process, and then that of each next primary, because the crash notice named no match. | Wrap the rule and return an empty selection: clients would get a wrong view. Guard the whole encoding. | Guard the encoding, drop its batch and abort that match. |
| Misuse of a `World` aborted the process. | Keep it: the match survives, since the player whose input was executing is evicted, but every match of the node fails over. Throw: only that match is lost. | Throw. A player name that is too long must not restart a node. |
| A journal above its quota was unhealthy. At 15 replicas per core, 32 cores write the default 16 GiB in under 10 minutes (extrapolated from 61 kB/s per replica), and one open log keeps all later segments. An evenly loaded fleet would have refused matches on all nodes at once, with empty disks. | A larger default only moves the limit. Let only free space decide. | Free space decides. The quota limits what is kept of finished matches. |
| A stalled worker failed `/healthz`, which neither the systemd unit nor an alert read. | `WatchdogSec` kills the healthy workers too, and works only under systemd. | The node drains itself and exits. |
| `match result > FILE` on a full disk exited with 0, after which a script would acknowledge the result. Only `match export` checked. | | One check after every command. |
| `sudo tickwire keys add` left a file that only root could read, so the node's next start failed. | | A rewritten file keeps its owner. |
| The unit named `/usr/local/bin/tickwire`, and the package installs `/usr/bin/tickwire`. | | The unit names no directory. |

Not fixed then, and [contained since](../docs/replication.md#crashes-and-endless-loops): a game that loops forever on a player's input stalls each next primary too. The takeover starts
after 100 ms, long before a stall can be told from a slow tick, so no notice can name the player.

A duplicate scan gave 107 pairs, nearly all lists of constants. The three real ones were found by reading:
two file writers, two audience formatters and the shell function `wait_until`.

## The changes since 0.1.0

A second reading covered most changes to the node, replication, the transport, the client and the
snapshot decoder. The encoder's vector kernels and the simulator were not read.

- A record was deleted a day after its match's end, however late the acknowledgement came, and a backend
  could not tell that an aborted match's machines were still down. The retention now starts at the
  acknowledgement, and the result has `missing_nodes`.
- A changed scenario check let a late fault of the only standby extend the deadline of a client that had
  not resumed. That client now keeps its deadline.
- Only the sanitizer presets showed two faults: a capture that Clang refuses, and a memory test that
  looked for GCC's `__SANITIZE_ADDRESS__` under Clang.
- An arena journal and history that 0.1.0 wrote still replay and pass `check`. Changing the arena's build
  would have separated old nodes from new ones, but also ended that, so the changelog has a step instead.

## The third reading

It covered the control plane, the store dispatcher, replication, the simulator, the client, the C API, the
snapshot decoder, and the changes after 4486df6 except for the encoder's vector kernels. Finished matches and
the sweep have their own entries: [archive](archive.md), [record sweep](record-sweep.md).

A cluster of five nodes with three workers each, TLS on the API and to three etcd members, and settings saved
with CRLF and a byte order mark, played six matches through a key rotation, a certificate reload, a cordon, a
kill, a drain and the loss of an etcd member. `check` found no violation in 91,482 inputs and 30,651 events
(real, one run). The faults were elsewhere:

| Found by | Finding | Choice |
| --- | --- | --- |
| Restarting a standalone node with 6,000 results | For seconds it denied that they exist, and a creation with such an id deleted the result. | It answers once the records are restored. A 503 meanwhile would have broken scripts that start a node and create a match. |
| Starting a node with another's name | The first vanished from placement without a word. | An event. Refusing to start is not possible: a restarted node also finds a record with its name. |
| Reading the etcd client | Endpoints of separate clusters pass every check, and would each accept a takeover. | `doctor` and the start-up check compare the cluster and member ids. |
| Writing a backend | `null`, `8.0` and `HEAD` were refused, `..` was a valid id that no URL reaches, and nothing showed which results were waiting. | Accepted, refused, and a field and a metric. |
| A scenario with `node_count = 1` | It passed, because every refusal was excused. | Refused as bad input. |
| Reading the stall notice | Its signal handler could expire peers or derive a cipher, and so enter `malloc` twice. | Both moved out of `PeerLink::send`. |

Four tests passed only by their seed, which showed when one more request to the store changed the random
stream. Over other seeds, each showed a fault of the product: a slow worker gathered passive standbys (11 of
28 seeds), takeovers spread unevenly (5 of 28), a client on a thin link resumed late (4 of 24), and a node
without a replica issued no token during an etcd outage (12 of 40). All four were fixed in the product.

## Release 0.2.0

The reading covered the encoder's vector kernels, and found no wrong result. Their four property tests, one of which
compares the payloads of all instruction sets, passed with 3,000 cases each. The two known faults have their own entries:
[archive](archive.md), [key mismatch](key-mismatch.md). Both fixes were also run on real processes and etcd 3.4.23, the
first with a match that release 4486df6 had archived and with a restore 3 s after the backup.

The key check changed the random stream again, and three tests failed.

| Test | Cause | Fix |
| --- | --- | --- |
| A command during an etcd outage | It worked only on a node that knew the match. | The node asks all workers, as it did for tokens. |
| A lone standby leads within 1 s | Its sample of workers lacked a node that had just started, and stayed valid for up to 1 s: 10 of 1,500 seeds were late (simulated). | An exhausted sample expires. None is late, and the test has 400 seeds in place of 40. |
| Expensive ticks are not slowness | The test loaded node 0, which can be a passive standby. | It loads the primary. |

Of 55 rewritten scenario and settings files, none was misread, but an empty scenario played the defaults and passed. A
duplicate scan gave 124 pairs; the 70 longest were declarations and lists of constants.

In a new minimal Debian 12 root, both scripts installed all that they needed. On 2 cores, `scripts/demo.sh` passed, and
`scripts/test.sh release` passed in 337 s once built. A soak of 20 minutes with tombstones stayed between 3,228 and 3,367 etcd keys
from its seventh minute on, about 650 more than without them. All real, one run each, beside other load. Three runs of
`client_bench` at twice as many runnable threads as cores were slower than the manual's: 11 us per frame for the datagrams.

## A new user's machine

Both in a `debootstrap --variant=minbase` root of Debian 12.

- With only `git` and `sudo`, as an ordinary user: no package was missing. `scripts/demo.sh` passed on 2
  cores. It built the viewer and all benchmarks first, and now builds only the command. Once built, the tests
  of all three presets passed on 2 cores, and `scripts/test.sh release packaging viewer` took 7.5 minutes.
- With only the two Debian packages and a compiler: the tutorial, the HTTP example, `bots`, `check`, `doctor`
  and the journal tools ran as documented.
- Scenario files, node settings, key files and credentials were rewritten in 71 ways. CRLF, a byte order
  mark and `2.0` for an integer give the same result. Misspelled keys, quoted numbers and bare CR are
  refused with the line. None was misread.

## The time of the tests

Four simulations of eight full matches took 88 to 141 s each on a busy machine, and ctest started them last.
The guess that one function dominated was wrong: no function has 10% of the profile, and most of it is the
512 clients' decoding. Fewer matches or seconds would have weakened the bounds on p99.9. So the tests are
unchanged. They now start first, and run beside the later builds and the lint.
