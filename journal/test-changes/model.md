# Test changes for rules O3 and O7

| Test | Change | Reason |
| --- | --- | --- |
| `AbortKnownIssueTest.MissingNodesNamesNoRunningNodeThatHasLostItsSeed` | Now passing, in `AbortFrameTest` | Rule O7. The trigger and the assertions are the same. |
| `WitnessTest.EntriesStayUntilTheStoreHasTheFinalRecord`, `RestartedWitnessDeletesItsEntryOfAMatchThatHasEndedMeanwhile` | Changed helper | The count of journal entries omits the id ranges, which are stored like entries. The expected counts are the same. |
