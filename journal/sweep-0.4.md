# The sweep for 0.4

`tickwire scenario sweep --first-seed 200001 --seed-count 20000 --max-failures 1000` at 933d0f1 ran 127,403 faults, and
checked 20,029 deletions of archive files. No deletion was unjustified. 19 seeds failed.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 206645 | Two matches get one id, and the first one's delivered events are only in orphaned files. | etcd is restored under running nodes, between two attempts of one creation. |
| 211197, 214200 | A match is `not_found`. | All keys are deleted while its holders are down. |
| 204437, 214037 | A match is `running` for 20 s after its replicas have aborted it. | A restore of etcd brings back a record that lists a dead replica. |
| 201083, 203002, 203307, 204941, 207577, 209616, 210258, 212019, 212251, 214204, 214825, 216754, 218316, 218428 | Play resumes late, or a second has fewer than 20 snapshots. | Not analysed |

These failures were marked as known issues. A seed can have several.

| Expected-to-fail test | Seeds |
| --- | --- |
| `MatchOutlivesTheLossOfTheStoresRevisions` | 41 |
| `AcknowledgementOutlivesTheLossOfItsRecord` | 30 |
| `PlayResumesIfThePrimaryFailsWhileTheRecordIsDeleted` | 24 |
| `CrashOfACutOffPrimaryCostsOneNode` | 18 |
| `ConfirmedCreationOutlivesTheLossOfAllKeysAndOfPower` | 11 |
| `IdStaysTakenIfAllKeysAreLostWhileItsHoldersAreDown` | 4 |
| `SlowOnlyStandbyIsReplaced` | 3 |
| `PlayResumesIfThePrimaryReturnsDuringAStoreOutage` | 2 |
| `NodeThatSawNoRevisionAfterTheBackupDoesNotDenyAResult` | 1 |

An earlier run of seeds 100001 to 112000 found [one more bug](bugs/large-response-loss.md), which is fixed.

## Seeds 300001 to 335000

These are the causes of 14 failures among seeds 300001 to 335000, from traces at 5040869.

| Seeds | Failure | Cause | Outcome |
| --- | --- | --- | --- |
| 306071 | Play resumes late. | A takeover from a paused primary had begun when an etcd alarm started. Both nodes then lost etcd for 11.5 s. | Known: `StoreOutageKnownIssueTest` |
| 329308 | Play resumes late. | Two machines were left, and the primary's could send 20 kbit/s. | Known: `SlowMachineKnownIssueTest.PlayResumesIfAPrimaryIsThrottledAndTwoMachinesAreLeft` |
| 310439, 330512 | Play resumes late. | A takeover had to seed its new standby across a throttled link. | [New known issue](bugs/throttled-last-peer.md) |
| 307430 | Fewer than 20 snapshots | A healthy primary handed over to its throttled standby while the third machine was cut off. | [New known issue](bugs/throttled-last-peer.md) |
| 311956, 326392 | Fewer than 20 snapshots | A worker needed 30 ms more for each tick of its only primary, and the standby's worker had players of its own. | Known: `SlowCpuKnownIssueTest` |
| 304009, 310417 | Fewer than 20 snapshots | Planned snapshots were superseded while they waited for a slow, lossy link to the only standby. | [New known issue](bugs/late-replication-at-full-rate.md) |
| 309040, 331290 | Fewer than 20 snapshots | A gap under a downlink cap was forgotten when the rate limit fell to 20. | [Fixed](bugs/gap-before-minimum-rate.md) |
| 303816, 304821, 313968 | A refusal above 20 snapshots per second | The worker lowered its limit to 20 at the moment of the refusal. Some sessions then compensated a skipped snapshot. Exactly half of the clients measured the minimum rate within 100 ms, and the check needs a majority. | Known: `OverloadKnownIssueTest.NoJoinIsRefusedAboveTheMinimumRate` |

Seeds 4, 67, 235 and 238 of `open-faults/end_after_restore.toml` show [two more known issues](bugs/stale-write-after-restore.md).

## Seeds 400001 to 406500

These ran 41,524 faults after the fix above. Three seeds failed, and fail without it too. Their traces were not analysed: 400370 has a
refusal above 20 snapshots per second, 401287 resumes late on two machines of which one sends 36 kbit/s, and 403518 has seconds with
fewer than 20 snapshots.
