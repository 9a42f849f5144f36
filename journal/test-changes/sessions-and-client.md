| Test | Change | Reason and replacement |
| --- | --- | --- |
| `SnapshotPacingKnownIssueTest.LateReplicationKeepsTheMinimumRateWithoutARateLimit` | Now passing | `SnapshotPacingTest.LateReplicationKeepsTheMinimumRateAtEveryRateLimit` has the same trigger and limit, and two more rate limits. |
| `EventLaneKnownIssueTest.EventLostInAnOutageArrivesWithin80Milliseconds` | Now passing | Unchanged, in `EventLaneTest`. |
| `FloodKnownIssueTest.JunkDatagramsMoveNoMatch` | Now passing | In `FloodTest`, with eight seeds and a limit on the tick delay. |
| `RewindKnownIssueTest` | Ported, now passing | `EnteringObjectTest` compares a real client with a real server. |
| `HandshakeTest.OtherProtocolVersionIsRejected` | Extended | Also tries the two accepted versions and the one below them. |
| `StorageKnownIssueTest.JournalKeepsAQuotaThatItsEventsFit` | Unchanged, still expected to fail | It shares its set-up with the new `StorageQuotaTest`. |
