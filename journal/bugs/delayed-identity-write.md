# A delayed write of the store's identity makes results `not_found` (open)

**Found by** the simulator's check of results, in seed 553796 of the sweep (`open-faults/sweep_553796.toml`). It was not
reproduced on real processes.

**How it showed.** All keys were deleted 3.7 s after the cluster's first start, and all nodes lost power 0.3 s later. After the restart,
each logged that its archive file "was written under another etcd cluster". The result was `not_found` to the end of the run.

**Cause.** At the first start, each node proposes a random identity, on the condition that the key does not exist. etcd delayed
one losing proposal until after the deletion, when that condition held again. The store then had another id, with a continuity
period from before the match's creation. That is how a node recognises another cluster with the same keys
([store-identity.md](../store-identity.md)).

**Workaround.** The files are kept. Reassigning them restores the result.

**Possible fix, not attempted.** Guard the write with the revision of the writer's registration, as a creation does. The
identification would then have to wait for that registration, which changes the first start of every cluster.

**Test.** `DeniedResultKnownIssueTest.ResultIsServedAfterADelayedIdentityWrite`, which also checks the workaround.
`DeniedResultTest.ResultIsServedWithoutADelayedIdentityWrite` passes with the same steps, except for that write.
