# The changed tests of replication, failover, placement and the voters since 0076fc84

An independent, model-run review, by a model that wrote none of these changes. The verdicts come from reading the diffs.

## Changed and removed tests

| Test | Verdict |
| --- | --- |
| `SlowLinkTest.SlowOnlyStandbyIsReplaced` | Stricter. The same scenario and first seed must now pass on 120 seeds. The new expected failure has a harsher link, and its own entry. |
| `MatchResumesIfItsOnlyOtherMachineIsDrainedDuringATakeover`, `LearnerWithAShortDelayIsListedOrReplaced`, `RestoredRowOfAPrunedUnresolvedMatchGetsAnOutcome` | Stricter. Former expected failures with the same steps and assertions. |
| `LargeFramesCrossALongAndLossyPath`, `CrashEvictsItsPlayerOnceIfEitherStandbyIsKilledOrUnreachable` | Stricter: more checks and seeds, and half the time. |
| `LogFromJustBeforeAnOutageDoesNotReviveAPrunedMatch` | As strict. Its count is still exact, and it also counts the holders. |
| `TokenRequestDoesNotWaitForEachFailedMemberInTurn` | **Weaker, and accepted.** Its match now has `failure_tolerance = 2`. With 1, the token that it demanded could be a revoked one. No test now bounds the time of a token request after that double failure with the default tolerance. |
| `StandbyThatMissedAKickIssuesNoRevokedToken`, `StandbyThatReachesNoOtherReplicaIssuesNoRevokedToken` | As strict for the answer. A token that is issued during the pause is still tested. They no longer demand one then, which no promise does without a quorum. |
| `UnresolvedMatchCanBeReadAndGivenUp`, `PeersHeartbeatStartsTheModeIfNoOtherNodeHasRunThroughTheLoss` | **Weaker, and accepted.** The unfiltered list is now `unavailable` while a majority is silent. That is the recorded cost of a list that omits no match, and the first test asserts it. |
| `ListKnownIssueTest` | Stricter. The old case passes as `MinorityConfirmsNoMatchThatAListOmits`, and the remainder needs ten minutes. |
| The tests of A8, A9 and A10 | As strict. They keep their faults and times, and assert the exact bounded behaviour. That of A8 also requires the recovery. |
| `ReusedIdKnownIssueTest` (removed) | Accepted. `store prune` refuses less than `kMinPruneAge`, and the id's transfer needs only half of that. `RestoredRowOfAPrunedMatchDoesNotHideTheLaterMatch` covers the reachable case, and the fixture's other test stays. |

## Claims that no design avoids a bug

| Claim | Verdict |
| --- | --- |
| [An end on old disks](../end-on-old-disks.md), A9 | Agreed, without a counter in hardware. |
| A7, A8, A10, A11 | Agreed. Each lacks a second machine, a copy, a proof of a disk's age or an address. |
| [Two machines on a slow link](../bugs/two-machines-on-a-slow-link.md) | Agreed only for a link that passes no datagram in 2 s, or less than the frames in both directions. **Not agreed for the four tests**, as that entry says itself. They stay known issues. |
| [A rollback shorter than a heartbeat](../open-result-limits.md#a-rollback-shorter-than-a-heartbeat), and a used id whose holders are all down | Agreed if the holders are cut off and the store shows no change. Not otherwise, so it stays a known issue. |
| [Recovery mode while a node is down](../open-result-limits.md#recovery-mode-while-a-node-is-down) | Agreed for some number of silent nodes. **Not for one**: a design that copies the ids again after a drain tolerates it. It stays a known issue. |
| [A result that is offered again after a restore](../bugs/empty-result-after-restore.md) | Agreed if every node that knew of the acknowledgement has failed. Not if one of them only reports later than another holder. |
| [A list and a majority that is isolated for long](../bugs/list-omits-isolated-match.md) | Agreed that one of the three losses is unavoidable. The omission is a choice among them, and the only one that is a wrong answer, so it stays a known issue. |
| [Unrecorded defaults](../bugs/unrecorded-defaults.md) | Agreed for a build that no node runs. The limit of 10 parameters is a cost of the search, and not proved. |
| [A flood from a backend's own address](../bugs/flood-from-own-address.md) | Agreed, for connections that have sent nothing. |
