# A list omitted a match that was created behind a partition (partly open)

**Found by** an independent, model-run test of the core. A model-run review named the design.

**How it showed.** Two of six nodes lost the store and the other nodes, and confirmed a creation with a generated id. A list at another node succeeded
without that match. On real processes, the same happened with four isolated nodes (one run each).

**Cause.** A creation needed only the match's voters, and a list ignored silent nodes. The two sets did not have to intersect.

**Fix.** The node that routes a creation confirms it once the store has the record. After 50 ms it also sends the record to the `ListingCommittee`, and
a quorum of that suffices. The members hold it in memory until the store has confirmed it. A list reads their records, and fails if the silent members form a quorum.

| Choice | Reason |
| --- | --- |
| At most nine members | A majority of all nodes would cost 1,000 calls for each creation in the largest cluster. |
| A quorum spans two zones. | Otherwise the loss of the larger of two zones would stop all lists for ten minutes. |
| The record is published after the match has started. | A registration has no timeout, so each attempt of an isolated node would start a match when the partition ends. |
| After a failure, a node first calls the committee. | Otherwise each repeat would leave another match that nobody knows. |

**Cost.** A minority without the store creates nothing. Neither does one of two zones without the store. While a majority of the machines is down, lists get `unavailable`
until those nodes leave the list of nodes, except the list of unresolved matches. Each creation with a generated id waits for a commit, or for 50 ms. The medians of 15 creations
were 28 and 37 ms with the fix, and 32 and 39 ms without it (real processes on a shared machine, two runs each).

**Open.** The nodes that reach the store drop a silent node after ten minutes. For them, an isolated majority then equals a destroyed one. For that majority, the run
equals an outage of the store together with the failure of the other nodes. So any design must do one of three things: omit the match, stop lists for good after the loss of a majority, or
stop creations in a long outage of the store as soon as one node is down. This one does the first.

A member also forgets its records when it restarts, and the oldest beyond 65,536. A list then omits such a match if its voters are silent and have not reported it.

The committee is also computed anew for each list, so an added node answers without the earlier records. An independent, model-run review showed that on real processes (one run each).
Two of three machines confirmed a creation without the store, and their nodes were paused. A list gave 503, but 200 without the match once a further node ran on one of those machines,
or on two new ones. The first variant is the cost of [accepting any node of a machine](list-needs-first-node-of-machine.md), and before that it needed a node with a lower name.
No fix was tried. A new member would have to copy the records of a quorum before it answers.

**Tests.** `IsolatedCreationTest`, and `ListKnownIssueTest` for the open part. With the fix, the two real runs gave 503 for the creation and for the list respectively.
