# Test changes for lists, tokens and restored results

An independent, model-run review of the changes after 0076fc84, by a model that wrote none of them. It ran the programs as separate processes with PostgreSQL 15.

## Tests

| Test | Verdict |
| --- | --- |
| `TokenRequestDoesNotWaitForEachFailedMemberInTurn`, now with `failure_tolerance = 2` | As strict about the time, with the same faults and bound. It no longer demands the token that could be revoked. |
| `StandbyThatMissedAKickIssuesNoRevokedToken`, and the former `GameKickKnownIssueTest` | As strict about the token, but **weaker** about availability: none is due while two of three replicas are paused. Accepted, because the lagging standby cannot know of the kick. |
| `UnresolvedMatchCanBeReadAndGivenUp` and `PeersHeartbeatStartsTheMode…`, which list by phase | **Weaker**, as the promise is. Accepted: the silent majority may be creating matches. The first asserts the refusal, and the second still fails in recovery mode, which refuses that filter too. |
| `ListKnownIssueTest` | The former case is a passing test with the same faults, and also bounds the matches that start. The new case is a real omission. |
| `ListHasAMatchOfAnOutageWhoseVotersAreSilent` | Stricter. It pauses the witnesses too. |
| `PostgresTest::start_store`, with a synchronous standby from three members on | As strict. No earlier test has two members. |
| `LogFromJustBeforeAnOutageDoesNotReviveAPrunedMatch`, with 3 events for 1 | As strict. The count is exact, and the files are now counted too. |
| `PrunedVotersKnownIssueTest`, `DrainKnownIssueTest` | Stricter. The same steps must now pass. |
| `RequestsOfTheNodeAndOfTheBackendTakeTurns` | Moved, with the same queue and order. |
| `SerializedValuesAreThoseOfSchemaVersion2` | Only renamed. |
| The tests of the limits A8, A9 and A10 | They keep their faults, and assert the bounded behaviour. |
| `ReusedIdKnownIssueTest`, removed | Accepted. It pruned after a minute, which `store prune` refuses. `RestoredRowOfAPrunedMatchDoesNotHideTheLaterMatch` has the case that an operator can reach. |

## Claims that no design avoids a bug

| Claim | Verdict |
| --- | --- |
| [A list omits the matches of a majority that is isolated for over ten minutes](../bugs/list-omits-isolated-match.md) | Agreed that one of the three named outcomes is unavoidable. The omission itself is a choice, so it stays a known issue. |
| [Recovery mode waits for a node that is down](../open-result-limits.md#recovery-mode-while-a-node-is-down) | Not agreed for one node, since the entry names a design that tolerates it. It stays a known issue. |
| [An acknowledged result is offered again if every node that knew of that is down](../bugs/empty-result-after-restore.md) | Agreed. The entry rightly excludes a first holder that had missed the acknowledgement. |
| [A loss that the server does not show frees an id](../bugs/promotion-frees-id.md) | Agreed while the match's nodes are cut off. If they only report late, a creation could ask them. It stays a known issue. |
| [Unrecorded defaults](../bugs/unrecorded-defaults.md) | Agreed for a build that no node runs, and above 64 parameters. In between, it is a limit of cost. |
| A8, A9, A10 | Agreed. In each, no running machine has the information. |

## Costs that the review measured

| Case | Result |
| --- | --- |
| A restart of PostgreSQL without a standby, while a node is down | No recovery mode. Lists, unknown ids and new chosen ids waited 8.3 to 9.1 s (two restarts). |
| pg_auto_failover loses its primary together with one zone's nodes | No recovery mode. The feed returned after 16.6 s, and lists and chosen ids after about 20 s (one run). |
| 300 creations with generated ids on six nodes, with the store 20 ms away | 1,808 to 2,133 transactions up to the last result, and 1,062 to 1,229 at 0076fc84 (three runs each). The store needs over 50 ms, so every member of the quorum reports each record too. |
