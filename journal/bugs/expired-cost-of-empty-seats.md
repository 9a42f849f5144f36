# Empty seats kept an expired snapshot cost

**Found by** an independent, model-run test of the clients. 15 s after a match with costly snapshots, an idle cluster
refused 9 to 11 of 12 cheap matches, which were requested one per second and had no players yet. 0.3.0 has the bug too, and
[the first fix](idle-refusal.md) was incomplete.

**Causes.** A worker kept its expired costs as soon as it had empty seats, although those produce no sample. It computed its
free time with the expired costs. It also reported an expired snapshot cost to its peers, which took it for a new one. A
join never discarded expired costs, so the first spectator of a match could be refused in the same way.

**Fix.** A worker without sessions plans again without the expired costs before it refuses a replica or a join. It reports
only a snapshot cost that has not expired. If it has empty seats, they cost at least what its peers report. Otherwise a
restarted worker in a busy cluster would [admit too much](admission-after-restart.md) if its players came late.

**Cost.** An idle cluster cannot tell whether new matches are as costly as the earlier ones. If they are, it can admit more
than it can serve before their players arrive, as a newly started cluster can.

**Still open.** The expired costs apply from a worker's first empty seats until one of its primaries has run for 500 ms. Before
that it has neither timed a tick nor probed a peer, so nothing else would limit a burst of creations. A fix would have to
queue the burst until then. That was not tried.

**Tests.** `ExpiredCostTest` and `ExpiredCostKnownIssueTest`.
