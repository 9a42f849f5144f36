# Tests of lost records, partitions and outcomes

| Test | Change | Reason and replacement |
| --- | --- | --- |
| `AbortVetoTest`, `IsolatedNodeTest` | Ported | `PeerPartitionTest`. Without a quorum the expected phase is `unresolved`. The two tests of an isolated standby are one. |
| `KeysOfDeadWorkersAreDeleted`, `SharedMachineVetoTest`, `IsolatedNodeTest.Deletes*` | Deleted | No suspicion keys, and no node deletes a registration. |
| `MatchSweeperTest.Aborts*` | Ported | `OutcomeRecoveryTest`. Empty disks and silence give `unresolved` (A4). |
| Other `MatchSweeperTest`, `ShortRetentionTest`, `ManyRecordsTest` | Deleted | No record scan or expiry. |
| `LastTickTest`, `RestoredRecordTest`, `LostRecordTest` | Ported | A lost or restored row aborts nothing, so expected aborts became ends, or `unresolved` with a wiped disk. |
| `LastTickKnownIssueTest`, `DeposedPrimaryKnownIssueTest`, `DelayedAbortKnownIssueTest`, `StoreAlarmKnownIssueTest`, `PrimaryWithoutStoreKnownIssueTest`, `StalePhaseKnownIssueTest`, `ZonePartitionKnownIssueTest.PlayResumes*` | Now passing | In the suites of the same files. |
| `IsolatedNodeKnownIssueTest` | Reclassified | A4: `unresolved` until the partition heals. |
| `NoNodeDeniesThatTheMatchExists`, `MatchThatLosesItsNodesBeforeItsFirstTickIsAborted`, `MatchWithoutARecordIsNotDenied*` | **Weaker** | A1. The first waits for the next report, the second expects a free id, and the third uses recovery mode. |
| `OneRequestPerMachineFindsEveryDeletedRecord` | Ported, **weaker** | `PeriodicReportsRestoreEveryRow` has the same bound of 18 requests in 3 s. It allows 4 s for the repair, the period of the reports, in place of 3 s. |
| `WrongStoreTest` | Ported | The store id replaces the identity key. No cluster key is involved, so the key variants are one. The upgrade variant is `migrate`'s check of another cluster's directory. Files leave after the retention, not at the acknowledgement. |
| `UpgradeTest`, `BackupWithoutIdentityTest`, `EveryDeletionOfACopyIsAnEventWithItsProof`, `LateWriteOfARestorationDoesNotCommit` | Deleted | No identity keys, deletion proofs, claims or detection of restores (A1). |
| `CreationWhoseKeysAreDeletedBeforeItsAnswerIsNeverDenied` | Ported | `StoreLossTest.CreationWhoseRowIsDeletedBeforeItsAnswerIsNeverDenied` |
| `StoreTroubleTest` | Ported | An alarm is a full store, and delays nothing. The tests of a late alarm report and of a proposal to a silent store are deleted. |
| `ZonePartitionTest` and `ZoneFailoverTest` with two zones | **Changed layout** | They have a witness-only node. Six of them fail without it, as does the former known issue `MatchesWithoutClientsLeaveOneOfTwoZones`. |
| Three `StalePhaseTest` partitions | Ported | The side that ends the match has a witness. |
| `PrimaryWithoutStoreTest`, drains of the primary | **Weaker** | The replicas move within 25 s, but the exit waits for the store. |
| `LastCopyIsDuplicated` | Ported | The store has the result. |
| `RetentionTest`: the two tests of replaced copies, and that of origins | Deleted | Files are per replica. `RecoveredFileIsDurable` is new. |
| `IncompleteRecoveryIsNotRepeated*` | Ported | `RepeatedRecoveryAddsNoSecondFile`. |
