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
