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

An earlier run of seeds 100001 to 112000 found [one more bug](bug-large-response-loss.md), which is fixed.
