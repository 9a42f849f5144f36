# Nodes answered for another incarnation than the one that owns the id

**Found by** an independent, model-run test of the store.

**How it showed.** After a prune had freed an id, a token for its new match gave 409. With two running matches of one id, one of seven
nodes answered for the other match.

**Cause.** A cached record or a local voter fixed the incarnation, and the store's row was read too late or not at all.

**Fix.** A row of another incarnation restarts the lookup with that one. A receipt tells a voter's node that its match does not
own the id, and a recovery of the store clears the cached records of chosen ids.

**Cost.** After a recovery, each node reads a chosen id's row once more. Requests for running matches still need no store.

**Tests.** `NodeThatCachedThePrunedMatchAnswersForTheNewOne`, `AllNodesAnswerForTheOwnerOfAnIdWithTwoRunningMatches`.
