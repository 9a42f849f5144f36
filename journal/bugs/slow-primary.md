# A slow or throttled primary kept its match

A model-run review found the first bug, and the sweep the other two. Counts are simulated runs of 30 seeds.
The tests are in `SlowMachineScenarioTest`.

## A CPU that is too slow for one match

The match ran at half speed while its standbys were idle. They priced it at the sender's cost, which fits no worker.

A receiver at the full snapshot rate now uses its own cost if an overloaded sender's is more than twice as high. If the
match overloads it too, its own offers say so. A costly match therefore moves once, and does not visit every worker.

## A throttled link with two machines left

The standby sealed itself, but needed a spare, and the only other worker refused a second replica of the match. The
primary re-elected itself and stalled again.

A primary whose frames do not reach its sealed standby now lets its worker host that spare. The frames then cross the link
in the other direction. The old replica is only discarded by the new record, so the invariants do not change. Listing it
as the standby was rejected, because its log is no prefix of the candidate's.

The first attempt still failed, because the primary filled its own link with repeated slices that the standby refused,
and with frequent probes of the dead machine. Both have stopped.

## A third machine that is down or has restarted

A round of probes counted as having two peers even if one could not answer, so either end of a throttled link could blame
itself. A sample now needs two answering machines, here or at the peer. A restarted worker's refusal counts as an answer.
Sending fewer probes once a machine is known to be slow made the latency metric lag, and was dropped.

## Left open

| File in `open-faults` | Late resumes before, after | Cause |
| --- | --- | --- |
| `sweep_9056059` | 30, 30 | 21 kbit/s carries too few of the answers that start a spare. |
| `sweep_9091874` | 25, 9 | The same at 49 kbit/s. |
| `throttled_primary_after_crash` | 21, 20 | The throttled machine also has another match's only standby. |
| `sweep_881016859`, `sweep_9015182` | 14, 13 | The primary finds itself slow, but does not hand over. Its standby was slow shortly before, or is the only one left. |

With real processes, 16 players and 100 kbit/s on two machines, the gap fell from the fault's whole 8 s to 3.6 s in one run.
A link that passes nothing is the loss of two of three machines, after which no tick may be released.

## A failed attempt with fewer probes

Later, the same fault on real processes gave gaps of 4.0 and 5.5 s. In a trace of `sweep_9056059`, the standby sealed only 2.8 s after the fault, and its learner was
seeded only after the link had recovered. The guess was that the primary's probes displace the answers that these steps need. So a primary whose only standby was silent,
sealed or behind probed it less often. That changed nothing, and is not merged. The table has the late resumes in 60 simulated seeds of that file.

| Egress, kbit/s | Unchanged | A probe every 50 ms | Every 100 ms |
| --- | --- | --- | --- |
| 21 | 60 | 60 | 60 |
| 50 | 46 | 45 | 50 |
| 100 | 3 | 3 | 3 |
| 200 | 17 | 17 | 17 |

Giving the voters' and the learner's answers priority over snapshots was not tried. It needs an estimate of the link's rate, because the queue is outside the node.
