# An independent check of consensus and the store

Per-match consensus and PostgreSQL replaced etcd, and had run mostly in the simulator. A model that wrote none of that code
listed the promises of `docs/`, read `src/store` and `src/node/{voting,outbox,requests}` for weak points, and applied faults to real
processes. It changed no product code. The harnesses are outside this repository.

Everything here is measured on real processes, unless it says simulated. The runs shared five cores of a busy 32-core VM, so they
judge answers and not speed. The builds are 5dac974c, 06775c90 and 0d85ff36 with clang `-O1`, and 46f22a9c and a3f1bb27 with GCC
`-O3`. **All of them are older than game processes (0d00e054)**,
apart from three runs at 38368a45: a random load of 30 matches and
13 faults without a violation, finding 7, and `history/known_k14_crash_while_cut_off`.

## Method

The nodes run a game that emits an event for every call into it, and a digest for every tick. A backend and real clients record
every request, input, view and event. A checker compares that record with each match's final events, and with the real-time order
of the responses. It rejects 32 of 32 deliberate corruptions of a record. This check added these rules to it:

- `unresolved` never follows `ended` or `aborted`, and an `abort` or `end` response agrees with the result.
- A `command_id` is applied once, and every repeat returns that tick.
- An id has one incarnation, and an acknowledged result returns only after a restore.

The store is PostgreSQL 15 with a primary and two standbys (`ANY 1`). The harness promotes the standby with the longest log.
pg_auto_failover and TLS to the store were not used.

## Random load

Each run has 4 to 8 concurrent matches of 1 to 24 players, with two or three workers per node. Faults of machines run beside those
of the store. Together the runs have 484 matches, 272 faults, 66,732 requests, 1.17 million acknowledged inputs, 2.32 million
delivered events and 3,882 repeated command ids. No input, saved event, result or acknowledgement was lost, and no view was wrong.

| Faults of the store | Machines | Matches | Findings |
| --- | --- | --- | --- |
| The primary is killed or paused. Commits become visible without a standby, by cancelled waits or a restart, and are then lost. Two machines reach only a deposed primary. | 5, one fault at a time | 71 | 4 |
| Four restores by the runbook, alternating with unannounced ones | 5, one fault at a time | 80 | None |
| All three servers are down for 300 s. | 5, one fault at a time | 121 | 4, 12 |
| The tables' file system is full for 60 s. | 5, one fault at a time | 40 | 4, 5, 6 |
| Lost commits, outages, a deposed primary, a restore | 6 in three zones with two nodes each, two faults at a time | 49 | 4, 7 |
| Both kinds of restore, lost commits, a deposed or paused primary | 5, two faults at a time | 72 | None |
| Outages, lost commits, a deposed primary, restores | 3, one fault at a time | 51 | 4 |

## Directed cases that hold

Each ran once.

| Case | Result |
| --- | --- |
| 400 results are newer than a backup, and three of five nodes have restarted. | All return unchanged, 8.0 s after a runbook restore and 2.7 s after an unannounced one. |
| Second matches take the ids of a running and a finished match. | All four results are readable by incarnation. See finding 2. |
| All nodes restart while the store is down. | Ended matches stay `ended`, the others are aborted, and a new match plays and fails over. See finding 9. |
| 6,000 commands with ids, 12 kicks and 12 failovers | Every repeat has its first tick, and every earlier token is refused. |
| Of three machines, one loses its disk while another is down. | The match is `unresolved`, has every delivered event, and delays no drain. |
| Matches with generated ids run for 320 s through eight restarts. | Only the one without a join, a command or an end acknowledges itself. |
| Both standbys of the store are down for about 90 s. | Play continues, and all results arrive 1.3 s after one is back. Five nodes had opened over 200 connections by then. |
| The retention is 60 s, and the store is down for 75 s. | The result that was not uploaded survives, and all files are deleted afterwards. |
| `scenario run store_outage.toml` | It passes: 0 violations, and a failover gap of 192 ms at p99. An earlier run on saturated cores missed the time bounds. |
| `scenario run failover.toml` | It passes, with a gap of 243 ms at p99. An earlier run on saturated cores missed the time bounds. |
| `scenario sim store_restore.toml` (simulated) | 0 violations |

## Findings

| | Finding | State at the end of the check |
| --- | --- | --- |
| 1 | **An ended match became `unresolved` after a runbook restore** to a backup in which it ran: 84 of 7,440 answers with all nodes healthy, and all answers while its replicas' nodes lacked the store. The scan of stale rows raced the reports, and a node did not answer from its retained outcome. | Fixed: 0 of 10,020 answers at 06775c90 |
| 2 | With two running incarnations of one id, a node that has a voter of the one that does not own the id sends requests to that one. | Documented only |
| 3 | An acknowledged `unresolved` match resumed and ended, and its result was `not_found` until the upload. | Fixed, and rerun |
| 4 | `GET /v1/matches` omits a confirmed match with a generated id until its row exists: up to 8 s after the creation around a fault of the store, and longer while it is full. | Documented only |
| 5 | **One node's restart used up a chosen id.** A creation failed on a full store, a node restarted, and the repeated creation returned a match that was aborted at tick 0. | Fixed, and rerun at 0d85ff36 |
| 6 | With a level load, that creation took 17 to over 30 s to fail, and its error blamed a worker. | Fixed: 5 to 7 s, and it names the store |
| 7 | **A match is `running` after it was reported `aborted`.** Split the primary and one standby from the other three of five voters. The majority aborts the match after 10 s. For about 10 s more, the primary's node reports `running`, issues tokens and confirms commands. The clients play for 19 s after the abort, and then time out. | Open at 38368a45 |
| 8 | Two zones and a witness-only site do not survive the loss of a zone. One loss aborted 3 of 10 matches, and a later loss of the other zone the remaining 7. Each had a standby in its primary's zone. | Reported, not seen fixed |
| 9 | A match that was aborted without a final frame keeps `may_lack_events`, even after all three replicas have uploaded. A node with a new disk stays in `missing_nodes`, so the events have no last page without `result_revision`. | Reported, not seen fixed |
| 10 | Regression: `match export` of a running node whose quota deletes segments reports a corrupt segment header. It failed 3 of 3 runs, and 0 of 3 with 4e4d7b94. | Reported, not seen fixed |
| 11 | Regression: `~UdpClient` blocks for 80 ms. Five seconds after one thread has begun to destroy 128 clients, 52 seats are still taken. 46f22a9c and 4e4d7b94 free all. | Reported, not seen fixed |
| 12 | In the first seconds after the long outage, one response took 5.4 s. One acknowledgement was refused as unread although the result and its last event had been read again. | Seen once each, not reproduced |

One report was wrong. Clients seemed to stay in `reconnecting` forever, but their process had crashed, because the tester had linked a
GCC caller with libraries from clang. The crash was in `to_string(ConnectionState)`, probably because the two compilers disagree on
who extends an 8-bit argument. The affected cases were repeated with the GCC build, and only finding 11 remained.

## The fault cases of earlier releases

The harnesses now start PostgreSQL in etcd's place. Deleting keys became deleting rows, and a snapshot became a base backup.
Triggers, limits and checkers are unchanged, with these exceptions:

- `history/deposed_primary_result` and `storage/standalone_offers_acknowledged_result` no longer wait for the deletion of files,
  which are now retained.
- `leads/known_k6_silent_orphan` waits 3 s between adding a third machine and killing the second. Without that, the standby was not
  replaced, probably because the match still had two voters.

These held three times of three at a3f1bb27: `studio/rewind_of_entering_object`, all eight cases of `hosting`, and
`stress/{flapping_link_fails_creation,sweep_seed_577860,hung_disk_stops_events,node_without_etcd_blocks_creations}`.

Of the 160 cases that were started, 137 hold:

| backend | clients | fleet | history | hosting | leads | longrun | operator | runtime | storage | stress | studio |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 13 of 13 | 13 of 13 | 1 of 3 | 14 of 16 | 8 of 8 | 25 of 31 | 6 of 6 | 9 of 14 | 8 of 11 | 11 of 15 | 14 of 14 | 15 of 16 |

`stress/mass_reconnect` and `stress/random_load_variant` first missed their time bounds while a `fleet` case saturated the same
cores. Each held in one further run without it.

| Cases that do not hold | Reason |
| --- | --- |
| `leads/export_during_trim`, `leads/quit_under_loss` | Findings 10 and 11 |
| `history/known_k14_crash_while_cut_off`, `history/known_k26_throttled_primary`, `leads/known_k9_rejoin_lacks_events`, `studio/repeated_divergence_with_large_save` | They break at 4e4d7b94 too. The first holds at 38368a45. |
| `storage/lost_record_returns_not_found` | It held at 4e4d7b94. A chosen id is now `not_found` for under a second after its row is deleted without recovery mode, which A1 allows. |
| `fleet/rolling_restart_shares_zone`, `fleet/failover_after_rolling_restart` | **Undecided.** Three drains exited with status 3, and gaps reached 6.7 s. These cases need ten cores, and had five saturated ones. |
| `storage/long_pause_prevents_history_merge` | **Undecided.** It reached its timeout of 600 s, mostly on saturated cores. |

| Cases whose mechanism is gone | Why | What they showed |
| --- | --- | --- |
| `operator/{rollout_abandons_results,rollout_loses_last_results,drain_timeout_skips_results}`, `storage/drain_exits_during_transfer` | They count copies on the new nodes. A drain now uploads to the store. | Every result was readable. |
| `storage/{rollout,rolling_drain}_skips_result_copies`, `stress/cached_suspicion_unlists_holder` | The same, and no record lists holders. | Not run |
| `leads/corrupt_file_survives_acknowledgement`, `storage/lost_identity_keeps_acknowledged_copy`, `operator/emptied_etcd_leaves_foreign_copies` | They expect an acknowledgement to delete files, which now stay for `outbox.retention_s`. | The directed case of the retention covers intact files only. |
| `leads/export_of_reused_id`, `storage/reused_id_serves_earlier_match`, `operator/{deleted_record_deletes_result,raised_retention_offers_result_again}`, `runtime/future_clock_tombstones`, `fleet/machine_keys_leak` | Records no longer expire, and have no claims, tombstones or machine keys. Pruning frees an id. | `storage/deleted_record_deletes_result` holds. |
| `runtime/skewed_abort` | It needs a provisional abort. | The match was not aborted. |
| `runtime/grpc_trailers`, `operator/wrong_prefix_overwrites_result` | There is no gRPC, and no key prefix. | `leads/foreign_etcd_endpoint` holds with another cluster's store. |

## Not run

- Pruning, and the reuse of a pruned id, because `store prune` needs a match that is a day old.
- For lack of cores: the four `leads/overload_*`, `leads/empty_seats_lower_rate`, `stress/{fleet_loses_a_third,creation_burst}`, and eight more
  `fleet` cases.
- Not adapted in time: `leads/{alarm_pause,alarm_drain,silent_etcd_proxy}`, `operator/{operations_under_load,etcd_space_alarm}`, the three
  `operator/upgrade_*`, the two `operator/alert_*`, and `review`. The random run with a full store has the alarm's trigger.
- `history/false_input_ack_on_drain`, although `clients/input_wrap_drain` has its trigger, and the two `longrun` cases that need QEMU.
- The cases' controls, except for findings 1, 5 and 11.

## Later fixes

The case of each holds on real processes at cdb2196f, in one run that the author of two of the fixes made.

- **`running` after `aborted`.** A primary whose silent voters have been a quorum for 5 s answers backend requests with
  `unavailable`, and a decided abort in the store reaches its voters. An abort that the backend requests within those 5 s remains
  a known issue.
- **The export during a trim.** The scan read a new segment's header before the writer had written it, and its records afterwards.
  It now reads that header again.
- **The blocking destructor** is removed, and the lost closing messages are a known issue again.

On that commit and an otherwise idle machine, one real run each of `game_faults` and `store_outage` passed, with a view lag at p99.9 of
97.8 and 98.5 ms.
