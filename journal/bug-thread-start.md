# A node aborted when it could not start a thread

**Found by** an independent, model-run test of the runtime.

**Symptom.** At a container's or unit's limit of tasks, one creation ended the node and all its matches with SIGABRT.

**Cause.** Nothing caught the exception of `std::thread` for a background task, a DNS lookup, or the check of etcd's
settings at the start.

**Fix.** A background task stays queued, and its worker tries again, at most every 10 ms. A level load that still has no
thread after 20 ms fails with `game_load_failed`, so the replica goes to another node or the creation is refused.
Restores, checkpoints and destructors keep waiting, because a running match needs them. The resolver keeps the last
known addresses.

A first version let a load wait for 500 ms. That is the interval after which a load counts as making progress, so in a
cluster of two nodes the creation was retried for minutes instead of being refused.

**Cost.** None while threads can start. A node that can start none cannot seed a standby or restore a game.

**Tests.** `NodeThreadsTest.FailedThreadStartRefusesOnlyTheLoad` and `ThreadLimitTest`.
