# A restore offered a paid result again, without any event

**Found by** the random load of an independent, model-run test of results, in one run of four on real processes.

**How it showed.** An aborted result was paid and acknowledged. After a restore it was in the feed again, with `result_revision` 0, all its nodes in
`missing_nodes`, and no event. That was the last version that the backend got.

Twelve further runs of that load held, and the first logs were gone. The cause below was found by reading, and a scripted case on real
processes then gave the same answer in two runs of two. That the random run took the same path is an inference.

**Causes.**

1. The backup had the aborted record, but none of its uploads. Its feed entry was due and the match's 3 s for uploads were long over, so the restored
   store served it at once, before a holder had reported.
2. A holder that knew of the acknowledgement then restored it, and uploaded nothing. Before holders restored acknowledgements, their upload
   would have offered the whole result again. So this half is a regression of [that fix](acknowledgement-unknown-to-holders.md).

**Fix.**

1. In recovery mode, the store withholds an unacknowledged result until the node of one of its replicas has reconciled. The node's check of its own last
   heartbeat covers the time before an automatic mode starts. This also stops the repeated offer of a complete result.
2. The store ignores a holder's acknowledgement if the backend has read an incomplete version. The holder uploads, and the backend gets the whole result last.

**Cost.** After `store recover`, an unacknowledged result whose holders are all gone is blocked, and so is the feed from its page on, until `--finish`. In the automatic mode
that lasts at most 8 s. Each lookup and each read of the feed has one more statement, and no further round trip. A result that was read while incomplete before
the backup is offered once more, because the row does not say when that read was.

**A failed attempt.** The first version waited for all holders. Seven fault tests failed, which expect a result from its only running holder within
seconds: one dead machine would have stopped the whole feed for as long as the mode lasts.

**What remains, and why no design avoids it.** Take two runs that are equal up to the backup. In the first, the backend then acknowledges the result, and a
set S of nodes learns of it. In the second it does not. In both, S then fails and the store is restored. All remaining machines are equal in both runs. In the second, the store has the
only copy of an unpaid result, and must offer it some time, so it does so in the first too. A design can only choose S and that time. S cannot be all nodes, or one
stopped node would block every acknowledgement. That is not a proof
for a result whose first reporting holder had missed the acknowledgement. Waiting for the others would avoid that repetition, and is the attempt above.

**Tests.** `RestoredResultTest`. Three of its four tests fail without the fix, and the fourth shows that the wait ends.
