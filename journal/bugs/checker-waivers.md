# The scenario checks waived too much

**Found by** an independent, model-run review of the checks. No run showed it, because a wide waiver only lets runs pass.

| Waiver | What it covered | What it covers now |
| --- | --- | --- |
| The deletion of a better copy that the backend had not read | It was a known issue after that bug was fixed. | Nothing. |
| An acknowledgement, in the check of deletions | Any record with a served range | Only a record with `is_result_acknowledged` |
| A slow only standby | A low rate and a late resumption | A low rate, as its test shows |
| A restore of etcd | Every later failure of each match that was running | Those of the next 15 s |
| A request to end the match | Every later stall, refusal, connect timeout and unanswered join | Stalls and refusals in the next 2 s or after the end, and the timeout of a connection that began at most 2 s before |
| `cpu_overload` as a fault that disables a replica | A quarter of a worker's time | 60% of it |
| A result that is offered again | Any loss of etcd's data in the run | A loss after the acknowledgement |
| An end by the game's rules | Every refusal and unanswered join, also an earlier one | Refusals from 2 s before the end was seen |

The first version took the wait for etcd after a requested end for a low rate (seeds 103274 and 105776). The match has
run its last tick by then, so that wait is waived until 3 s after etcd is back.

**Result.** Seeds 1 to 6,000 of the sweep showed no failure that only the narrower checks report.

**Tests.** Five of `DirectorTest`, from `ThrottledOnlyStandbyExplainsALowRateButNoLateResumption` on, and
`FinishedMatchCheckTest.ServedRangeIsNoAcknowledgement` and `DeletionOfAnUnreadEventIsNoKnownIssue`. Also
`DirectorTest.HalfLoadedCpusExemptNoLowRate` and `FinishedMatchCheckTest.EarlierRestoreDoesNotExplainARepeatedOffer`. Each fails
with the wider checks.
