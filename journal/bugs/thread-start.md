# A node aborted when it could not start a thread

**Found by** an independent, model-run test of the runtime.

**Symptom.** At a container's or unit's limit of tasks, one creation ended the node and all its matches with SIGABRT.

**Cause.** Nothing caught the exception of `std::thread` for a background task, a DNS lookup, or the check of etcd's
settings at the start.

**Fix.** Each worker starts one reserve thread. A restore, checkpoint, listing or destructor that gets no thread of its
own runs there. A level load may block for a minute, so it does not: if it has no thread after 20 ms, it fails with
`game_load_failed`, and the replica goes to another node or the creation is refused. The resolver keeps the last known
addresses.

At first those tasks waited for a thread instead. An independent, model-run test showed that such a node still took
matches over, which then froze and were aborted after 60 s.

A first version let a load wait for 500 ms. That is the interval after which a load counts as making progress, so in a
cluster of two nodes the creation was retried for minutes instead of being refused.

**Cost.** One idle thread per worker. While no thread can start, a worker's restores and checkpoints run one at a time.

**Tests.** `NodeThreadsTest.FailedThreadStartRefusesOnlyTheLoad` and `ThreadLimitTest`.
