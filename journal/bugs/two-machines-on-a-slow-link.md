# Play stops if the link between the last two machines is too slow (open)

**Found by** the simulator's sweep, and by independent, model-run tests with real processes. Four expected failures share this limit.

| Test | Link |
| --- | --- |
| `PlayResumesIfAPrimaryIsThrottledAndTwoMachinesAreLeft` | The primary can send 21 kbit/s. |
| `ThrottledPrimaryKnownIssueTest` | The primary's datagrams wait in a queue for 500 ms. |
| `ThrottledStandbyKnownIssueTest` | The only standby receives 80% of the frames, and cannot send a checkpoint. |
| `ThrottledPeerKnownIssueTest` | The only machine for a new standby can send 1 kbit/s. |

## No design keeps 2 s for every such link

A tick is released only when two machines have it. If only two are usable, the releasing machine must therefore receive a datagram that the other has sent after
that tick, and the tick must have crossed in the opposite direction. This holds whichever of them leads.

- With a rate or a queue that passes no datagram in 2 s, nothing can be released in that time. To the other machine, that run is the same as a crash of its peer.
- If both directions pass less than the frames need, ticks are released more slowly than real time, in either assignment of the roles.

The tests' own figures are above those limits, so this does not prove that they must fail. The last is close: 1 kbit/s passes three of the smallest datagrams, of 70 bytes, in 2 s.
The takeover needs that machine's promise and acceptance, and the acknowledgement of a tick, before any message of the placement or the checkpoint.

## Attempts

All figures are simulated, and none of these changes is merged.

### Less traffic from a throttled primary

With two voters, a takeover needs three answers from the primary, of about 120 bytes each. A stalled primary offered its link 10 to 60 times what it could carry, so
few of them passed. Most bytes were probes for a learner and for a witness, latency probes, and answers to other machines' requests.

Late resumptions in 64 seeds. Each row adds to the one above.

| Change | Seed 189, 26 kbit/s | Seed 347, 12 kbit/s | Seed 71016991, 13 kbit/s | Seed 9056059, 21 kbit/s |
| --- | --- | --- | --- | --- |
| None | 37 | 62 | 6 | 64 |
| A stalled primary repeats a search only after a quorum has answered. | 34 | 62 | 5 | 64 |
| Latency probes never overlap, and a standby that asks for a takeover gets fewer heartbeats. | 17 | 58 | 2 | 64 |
| The candidate repeats its requests every 10 ms. | 20 | 51 | 4 | 64 |

Answers to other machines then filled the link. The one change with a clear gain removes the overlapping probes, which [detect a throttled primary](../throttled-primary.md)
in the common case of three or more machines. A fix needs priorities on the whole machine's egress, at a rate that the node does not know.

### A limit on the wait for a candidate

The primary re-elected itself 1.5 s after the seal in any case. That let `ThrottledStandbyKnownIssueTest` pass, but cancelled the takeovers that do restore play.
Behind the queue of 500 ms, play did not resume in 20 s instead of after 2.56 s. With `slow_machines/two_machines.toml` and a state of 256 KiB, 15 of 40 seeds had
seconds under 20 snapshots, instead of none. [Two rules that use the checkpoint's rate](primary-yields-to-throttled-standby.md) had failed in the same way.

### A longer wait behind a queue

Yielding for 10 s instead of 1 s changed nothing. The 2.56 s are five crossings of the queue: the learner's status, its checkpoint, its first heartbeat, the promise and
the acceptance. Merging two of them would let that test pass, but not a node, whose placement needs two more crossings and gives each at most 200 ms.
