# Where does the game's code run?

## Problem

The game ran on the worker's thread. One crashing input ended a node with all its matches, an input that got its process
killed ended four, and a 0.7 s tick paused every match of its worker. Five messages, a watchdog signal, input tracing and a
crash budget only limited the damage. An engine that owns `main` could not be a game at all.

## Decisions

Figures are measured on real processes unless marked. The VM (AMD EPYC, Zen 5, one L3 cache for 32 cores) had a load
average of 80 to 125 from compilers, which makes every cache miss dearer and the runs noisy.

| Question | Option | Result |
| --- | --- | --- |
| The boundary | Each `Game` call | About 66 round trips per arena tick at 30 us each (extrapolated from an earlier prototype's round trip). Not built. |
| | **The whole tick** | One round trip, with 1.15 context switches of the child per tick. |
| The response | The encoded frame and its delta | The worker would have to apply a delta to validate it, 15 to 19 us, and an input frame has none. Not built. |
| | **The raw arrays of the `World`** | 84 kB for the arena, copied twice. The worker computes the delta and the hash, so its frames are valid by construction. |
| Waiting | Never | Simulated with a round trip of 300 us: 300 sweep seeds had no violation, but 4 of 856 node tests failed, three of them of load control. The tick is split into two tasks, and other matches run between them. |
| | **Up to 4 ms, then asynchronously** | The order of tasks and their measured cost stay as before. A looping game delays no neighbour by a tick (simulated). |
| A late game | Always `SCHED_IDLE` | Any busy process would starve it. Not built. |
| | **`SCHED_IDLE` after 20 ms, if that can be undone** | An unprivileged process cannot raise its priority again, so the unit file sets `LimitNICE`. For the same reason a load has a thread of its own. |
| The eviction | A frame without a game tick | The game would miss a tick number, and with it any `tick == deadline`. Not built. |
| | **In the record of the handover** | It reaches every later primary, with no new message. |
| A crash outside an input | Abort the match | The OOM killer would then abort a match that used to fail over. |
| | **Retry, and abort at the third** | A crash is now cheap enough to repeat. |
| A custom relevance rule | Masks of all 128 baseline ticks in the worker | 2.7 MB per match of 64 players (extrapolated), and a new primary would still lack them. |
| | **The newest tick, and 0.5 s of old worlds at a promotion** | No snapshot without a baseline after a failover (simulated). |
| The memory limit | A cgroup per child | Needs delegation, which containers rarely give. Not built. |
| | **`RLIMIT_DATA` and `oom_score_adj`** | Unlike `RLIMIT_AS`, it ignores reserved address space. |

## Cost

`scenario run` with two nodes of one core each, one standby, and six arena matches of 64 players. CPU time per match tick,
in us, alternating with an earlier commit without game processes:

| Frames | In the node's process | In child processes |
| --- | --- | --- |
| State | 1,419, 1,644, 1,688, 1,769, 1,611, 1,679 | 1,736, 1,725, 1,819, 1,934, 2,061, 1,946 |
| State, with the world prefetched in the child | | 1,964, 1,870, 2,034 |
| Selected by the primary, for a deterministic arena | 1,388, 1,580 | 1,719, 1,707 |

That is 8 to 24% more for the second kind, and 14% in the mean for state frames. **The target of 5% is missed on this
loaded machine.** Profiles that are scaled by the unchanged network and encoder code give 4 to 14%. Of one profile's 9.5%,
context switches and wake-ups are 1.8, copies 0.7, decoding the inputs again 0.6, and canonicalizing and recording the world
twice 0.4. The rest is spread thinly over code that runs with a cold cache and TLB. The prefetch lowered the child's share of
all samples from 7.0, 7.0 and 7.4% to 6.7, 6.7 and 6.8%. A game process has a PSS of 0.63 MiB, or 0.8 MiB once it runs.

Later runs had three nodes of one core each, two standbys and 15 matches. The other cores were 60 to 100% busy:

| Frames | In the node's process | In child processes | Mean difference |
| --- | --- | --- | --- |
| State | 1,454, 1,350, 1,436 | 1,426, 1,482, 1,508 | 4% |
| Selected by the primary, for a deterministic arena | 1,384, 1,405, 1,363 | 1,488, 1,458, 1,637 | 10% |

In the second row, the p99.9 of the view lag rose from 97.1, 97.4 and 98.3 ms to 99.2, 98.7 and 105.4 ms. In the first it
was 102 to 118 ms before and 100 to 103 ms after. Only an idle machine can decide either target.

`scenarios/game_faults.toml` passes in the simulator. Two real runs on that machine had no violation, abort or node exit,
and disconnected only the two players. Both failed the bound of 100 ms on the lag, with 104 and 152 ms, and warned that the
bots were short of CPU. The first also had a third primary change, and the second had 20 seconds below the minimum rate.

## Wrong guesses

- The first validation of the `World` checked only live objects. A test that corrupts responses found that a changed
  generation in a padding slot gave a frame that no standby could apply.
- The record first got a field for the crashes, and lost the unused abort cause. Both change stored bytes, which a format
  test caught. The crashes are now in the record's extension.
- A join that arrived during an asynchronous tick would have been dropped at that tick's end, and for a game that is always
  slow, at every repeat.
- Three scenario files used `game_crash` to lose a machine. Two of them kept passing with a weaker fault.
