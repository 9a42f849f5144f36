# An idle cluster refused every match

**Found by** an independent, model-run test of the backend's API. After one costly match, or five seconds of junk
datagrams beside one player, every creation got `resource_exhausted` at a load of 0.01, until the nodes restarted.

**Cause.** A worker prices a new match with the costs that it last measured. It measures only work that it does, so an
estimate that refuses all work is never corrected.

**Fix.** A cost expires 3 s after its last sample. If a replica fits only without the expired costs, and the worker has
no admitted session and half its time free, it discards them and admits the replica.

Discarding every expired cost was the first idea. A worker that hosts only standbys would then forget what a primary
costs, and reserve too little for takeovers. Admitting the match without discarding the costs was the second. The old
costs would then refuse its players' joins until three new samples had arrived.

[Floods](floods.md) describes how the time for junk is counted while it arrives.

**Test.** `ExpiredCostTest`.
