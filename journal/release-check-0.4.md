# The check of version 0.4 after its last fixes

All of it ran once, on the product code of 18e5765, on one machine with 32 cores that also built and ran other tests.
[The record of costs](cost-of-fixes-0.4.md#the-release) compares its failovers with those of 0.3.0.

## The cases of the independent tests

Of 170 cases on real processes, 161 held, 8 did not, and one had no verdict.

| Case that did not hold | Outcome |
| --- | --- |
| `known_k4_two_phases` | Two nodes reported `aborted` and `running`. |
| `known_k14_crash_while_cut_off` | One input ended two nodes. |
| `known_k26_throttled_primary` | The longest gap was 3.3 s. |
| `repeated_divergence_with_large_save` | The match was aborted. |
| `rewind_of_entering_object` | `rewind` differed from the drawn position in 48 of 195 inputs. |
| `known_k9_rejoin_lacks_events` | A restarted client lacks the events from before its rejoin, as the manual says. |
| `upgrade_old_match_unreachable` | A node of 0.2.0 answers only its own version, as the error and the changelog say. |
| `rewind_of_half_turn` | In 1 of 291 inputs, the client drew 1023.5 and the server rewound to 0. The field wraps at 1024, so these are half a unit apart, but the case does not compare them modulo 1024. |
| `overload_then_pause` | No verdict: the hypervisor took 200 ms of one core within a second. |

The first five are among the README's known issues.

## The sweep

Seeds 500001 to 600000 ran 639,370 faults, and checked 100,670 deletions of archive files. No deletion was unjustified. 38 seeds failed,
and 505 failures were marked as known issues.

| Seeds | Failure |
| --- | --- |
| 563768 | Two creations overlap a restore of etcd and start two histories, so the result lacks an event that a player received ([known](bugs/late-sweep-wrong-answers.md)). |
| 542201, 544225 | A result is `not_found` while its holders are down after a loss of keys or a restore ([known](bugs/late-sweep-wrong-answers.md)). |
| 553796 | A result is `not_found` after [a delayed write of the store's identity](bugs/delayed-identity-write.md). |
| 577860 | With a throttled primary, three new standbys do not answer, and the match is aborted. Not analysed further. |
| 506683, 517554, 543099, 578338, 597352 | In a cluster of two or three nodes, a drain waits 15 s or more for a machine to take its result. A creation waits for that node, and the scenario's time runs out. |
| 513206, 523684, 531087, 532024, 534821, 535271, 566632, 578820, 582141 | Play resumes late. Not analysed. |
| 503107, 511501, 517788, 518454, 524679, 531721, 537008, 544114, 550470, 551146, 551599, 554330, 561661, 563133, 569860, 570357, 578856, 580653, 586256 | A second has fewer than 20 snapshots. Not analysed. |

[The causes in an earlier sweep](sweep-0.4.md) include several with the last two symptoms.

## The scenario files

24 files of `scenarios/` and a scenario with an LTE trace ran on real processes, and `fleet` and `power_loss` in the simulator. None had a
violation, and two missed a bound. `region` and `scale` need many machines, and did not run.

| Scenario | Missed bound | One run of 5491534 |
| --- | --- | --- |
| `density` | 1,246 us per match tick against 1,000, and a view lag of 102.9 ms against 100 | 1,282 us and 102.9 ms |
| `overload` | 48% of the clients got a lower snapshot rate, and the scenario requires at least 50%. | Passed |

## Random faults with an independent checker

An independent, model-run test recorded three runs: 88 faults, 347 matches, 728,093 acknowledged inputs and 1,281,050 delivered events. It
used an earlier test's checker, and found no broken promise. The checker's one alarm was an abort by a deliberate game exception, whose
`end_reason` was lost when all keys were deleted. It did not trace 78 clients that timed out. In 43 losses of a primary together with etcd's
leader, the longest gap was 1.35 s.

## Not tested by an independent test

No such test aimed at these fixes: the joining of event pages, the comparison of values in writes to etcd (also with nodes of 0.3.0), the
veto of silent holders, the end that replaces a standby's abort, the wait for holders of 0.3.0, acknowledgements on a full disk, tokens after
a healed partition, the empty final segment, and those of 18e5765. The fixes for a stalled client's backlog and for the gap at 20 snapshots
per second were only read.

A review left three leads, which nobody has tried to reproduce:

- An archive file of 0.3.0 does not say whether its end was recovered after a crash, so it may still turn a standby's abort into `ended`.
- `update_expected_value` accepts any record with the same attempt and phase, so a write at a reused revision may overwrite other fields.
- A holder that returns and is partitioned again while its confirmed suspicion is cached may be unlisted without a veto.
