# Surviving two machines at once

Model-written. A tick is released when one standby has it. If that standby dies with the primary, the other cannot know what the
players have seen, and the match is aborted. `failure_tolerance = 2` (rule D4) makes each release wait for all listed standbys, so
that one standby can seal the term alone. Figures are simulated unless marked as real.

## The model came first

`model/log.pml` with `TOLERANCE=2` has no violation in 5.5 million states (two decisions, one tick) and 0.6 million (one decision, two
ticks). Four mutants each violate an invariant. Two of them survived my first version: its lone takeover needed the model's only spare,
so that spare could never be the standby that takes over. The model also shows why the absent standby must not be listed: its log
can be longer than the new primary's.

The setting is in the spec and not in the record, so no stored format of a voter changed.

## Cost

Three seeds per cell. `double_failure` without its faults has eight full matches on the peak's links.

| View lag at p99.9 | `failure_tolerance = 1` | `failure_tolerance = 2` |
| --- | --- | --- |
| `double_failure` without faults | 98.7, 98.0, 98.9 ms | 98.1, 97.8, 100.0 ms |
| `standby_faults`: a paused and two lost standbys; the bound is 70 ms | 43.1, 42.7, 42.4 ms | 64.8, 63.8, 63.8 ms |

`standby_faults` holds unchanged with both. The default stays 1 nevertheless: every fault of a standby costs the players a pause, a
busy standby is replaced after about 35 ms, and I have no figures from real processes at peak load.

## What each change gained

`double_failure`, seed 108. The last row also has a new snapshot codec, which changed the run's placement.

| Step | View lag at p99.9 | Gap at p99 |
| --- | --- | --- |
| A standby is removed, and a peer left out, after the failure timeout. | 108.8 ms | 304 ms |
| Remove a standby that is a third of that timeout behind the other, and leave out a peer after half. | 105.7 ms | 245 ms |
| Start spares when both standbys are overdue. | 101.8 ms | 254 ms |

The scenario's bound of 100 ms is still missed. The view lag excludes the matches that fail over, but not those that lose standbys:
one of eight matches pauses for 60 ms and one for 90 ms, and the links alone leave a margin of 1 to 2 ms. I had assumed that the
takeover would be the hard part.

One real run with two matches, on four cores of a saturated machine, had no violation, a gap of 236 ms at p99, and a view lag of
102.6 ms at p99.9.

## Other gaps between failures

| Gap | Fix | Rejected |
| --- | --- | --- |
| With two zones, a match had its primary and a standby in one, and the loss of that zone aborted it. | Placement and the zone repair treat the primary's zone as the worst. After a change of primary, that costs a further seed. | Making `failure_tolerance = 2` the default for two zones: each tick would wait for the other zone. |
| A spare on the witness's machine left two voters for a few round trips, in which a cut of the primary stalled the match. | The replaced standby stays as the witness, if it answers. | Waiting for a new witness: a stalled match would wait too. |
| Sweep seed 2005591: a spare saw one of two voters gone, took the match for lost, and discarded itself. The other voter then decided alone to list it. | The spare applies rule P7 too. | |
| That fix left a spare running for 60 s. A prolonged read never asked a voter again that had answered once. | It asks again after a second. | |
| Sweep seed 7001250: the primary of two voters added a witness and was paused. Its standby had accepted that record, but missed the notice. | The standby applies rule P9: its acceptance is the second of two. | |

Seed 4007597 passes since a primary without clients hands over within 0.5 s. Seed 117712 passes with 41 seeds, and its failure stays
unexplained. Seeds 7000018 and 7001028 are open (`EndKnownIssueTest`): no voter of one record has a later record on disk, so rule O2
never allows the end. A restarted node could store a later record for its dead voter, which needs a change of `model/outcome.pml` first.

Seed 8100888 is open too. A creation was repeated, the store then lost the row, and the result of the id was `aborted` although the match
had ended. The invariant monitor saw no changed outcome, so the row probably names the first attempt (limit A1). I did not confirm that.
