# Under a saturated etcd, repeated creations replaced running matches

**Found by** an independent, model-run test of a fleet of 99 machines, when it was repeated on busy cores.

**How it showed.** After all keys were deleted, repeated creations replaced 2 of 200 running matches. Primaries noticed the
loss after up to 13.5 s.

**Cause.** A worker resumed creations after 3 s plus four times its own latency to etcd. That says nothing about a worker whose
requests take longer, and such a worker cannot announce its recovery in etcd either. Small clusters had the same bug: a node
asked all *registered* workers, and the slow ones had not registered again.

**Fix.** A worker that notices a loss retains the workers that it knew before.

- With fewer than 32, it also asks those before each creation or denial, for 10 minutes.
- Otherwise `RecoverySurvey` asks them, the workers of its machine and the members of its matches over the peer network whether
  etcd has their records. The query makes an unaware worker read them at once. The caller stays suspended until each has
  confirmed or has been silent for 2 s. It rewrites the key `recovery` on their behalf, which suspends workers with other samples.

**Failed attempts.** In the first version, every caller announced and kept polling etcd, which added load to the store that
was the bottleneck. A caller now polls only after its survey, and announces only if it knows at most three recovering workers.
With a fixed query interval, a caller that could not reach etcd got every announcement (1 of 150 seeds). Announcing only with some
probability failed with 1 of 200 seeds.

**What remains.** The wait ends after 60 s, so that one stuck worker cannot stop all creations
(`RunningMatchKeepsItsIdIfItsNodesGetNoAnswerForAMinute`). A silent holder counts as down. A worker whose sample has no
recovering worker still depends on a timely write of `recovery`. Workers before 0.4.0 do not answer the query.

**Cost.** None without a loss. After one, each worker of a large fleet calls its sample, and a holder that cannot reach etcd
suspends the fleet's creations and `not_found` for up to 60 s. In a small cluster, a retained worker that is down delays
`not_found` by 200 ms and a creation by 10 ms.

**Tests.** These four of `UnnoticedRestoreTest` fail without the fix, and pass with it for seeds 1 to 200:
`RunningMatchKeepsItsIdWhileItsNodesGetNoAnswer`, `RunningMatchKeepsItsIdIfMostSamplesLackItsBlockedNodes`,
`RunningMatchOfASmallClusterKeepsItsIdWhileItsNodesGetNoAnswer` and `FinishedMatchKeepsItsIdWhileItsHoldersGetNoAnswer`.

`OlderReleaseKnownIssueTest` modelled holders of 0.3.0 by cutting them off from etcd. The fix finds such holders, but a real one
reports no copy, so that test's holders now ignore the query. A first version cut them off from all
peers, which an independent review found weaker.

The runs on real processes are inconclusive, because other programs competed for etcd's one core.

| Build | Outcome |
| --- | --- |
| Without the fix, 4 runs | One replaced 3 matches, and in one the check of 1 match failed. Two had not recovered when they were stopped after 110 s. |
| Early versions, 5 runs | None held. Four were stopped unfinished. In one, the check of 33 matches failed after minutes; it counts a failed read as a replacement. |
| The last version but one, with a whole core for etcd | Held. The primaries noticed the loss within 2.3 s. |
| The fix, 2 runs, with at most 64% of a core after the deletion | No second match started and no request got 404 during the repeated creations. Neither had recovered after 110 s. |

Whether the fix changes how long a starved etcd needs to recover has not been measured.
