# The check of version 0.4 after its last fixes

All of it ran on the product code of 50d96c7, on one machine with 32 cores that also built and ran other tests.

## The cases of the independent tests

169 of the 170 cases ran once each on real processes, and 161 held. The run of `fleet_under_load` is not counted here.

| Case that did not hold | Outcome |
| --- | --- |
| `deleted_keys_fork_matches` | 2 of 200 running matches were replaced. Its etcd shared one core with other cases, and primaries noticed the loss after up to 13.5 s. A second run, alone, held. The wait after a loss is a multiple of a worker's own latency, so it fails if others are much slower (`RunningMatchKeepsItsIdWhileItsNodesGetNoAnswer`). No fix was attempted. |
| `known_k4_two_phases` | Two nodes reported `aborted` and `running`. |
| `known_k14_crash_while_cut_off` | One input ended two nodes. |
| `known_k26_throttled_primary` | The longest gap was 5.2 s. |
| `repeated_divergence_with_large_save` | The match was aborted. |
| `rewind_of_entering_object` | `rewind` differed from the drawn position in 46 of 196 inputs. |
| `known_k9_rejoin_lacks_events` | A restarted client lacks the events from before its rejoin, as the manual says. |
| `upgrade_old_match_unreachable` | A node of 0.2.0 answers only its own version, as the error and the changelog say. |

The first six are among the README's known issues.

## Random faults with an independent checker

Two runs of 240 s by an independent, model-run test both held: 156 faults, 719,123 acknowledged inputs and 1,217,956 events.
281 matches ended and 48 were aborted. Its alarms were for aborts after restores of etcd or failures of several machines, and
for timeouts in a zone that was cut off. The copies of one aborted match were orphaned after its acknowledgement, perhaps without need.

## The sweep

Seeds 300001 to 335000 ran 224,909 faults, and checked 35,561 deletions of archive files. No deletion was unjustified. 16 seeds failed,
and 179 failures were marked as known issues.

| Seeds | Failure |
| --- | --- |
| 330831 | After three takeovers at the last tick, no node reports a complete copy ([fixed since](bug-unrecognised-last-frame.md)). |
| 328055 | After a restore of etcd, clients of a deposed primary get `match_aborted` for a match that had ended ([narrowed since](bug-deposed-primary-reports-abort.md)). |
| 306071, 310439, 329308, 330512 | Play resumes late. Not analysed. |
| 304009, 307430, 309040, 310417, 311956, 326392, 331290 | A second has fewer than 20 snapshots. Not analysed. |
| 303816, 304821, 313968 | A node refuses load before it has lowered its rate to 20 snapshots per second. Not analysed. |

## Not run

The other 65,000 seeds of a full sweep, and the scenario files on real processes, except the three in
[the record of costs](cost-of-fixes-0.4.md#the-late-fixes).
