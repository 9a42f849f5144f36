# Layouts did not survive what the product said

**Found by** independent, model-run tests of replication and of operations, on real processes.

**How it showed.**

- Three machines and two `witness_only` nodes stopped a match with `failure_tolerance = 2` at its second failure.
- `doctor` said that 3 + 1 machines and a witness tolerate a zone. The loss of the first zone stopped every match.
- A witness reported spare capacity, which kept the capacity alert from firing.
- A zone that had returned was avoided for 10 s, so the loss of another zone aborted matches.

**Cause.** Placement, `is_degraded`, `doctor` and the manual each counted machines in their own way, and only for the quorum. Play also needs
two machines that host replicas. No choice of voters helps in the first two layouts, because one such machine is left.

**Fix.** `compute_layout_tolerance` takes the voting and the hosting machines by zone, and all four follow it. Two choices of voters change: a
match has five where three would not survive a zone either, and always with `failure_tolerance = 2`. That setting is refused if even the store's
nodes of the last day are too few, so a rollout refuses nothing. The search for a better zone probes machines that have just failed.

**Cost.** A cluster that is too small refuses such matches, which it used to run degraded. While it is short of a machine, each such creation
reads the store's list of nodes.

**Tests.** `EveryLayoutTest` injects each tolerated failure in every layout of up to seven machines, three zones and two witness nodes. Also
`LayoutTest`, `LayoutCheckTest`, `ClusterThatCannotSurviveTwoFailuresRefusesTheMatch`.
