# A match stayed on a primary to which its clients had no route

**Found by** an independent, model-run test of failover.

**Symptom.** All clients of one match lost the route to its primary, and reached both standbys. They got no view for the whole cut if the match had moved
in the last 30 s, or if both standbys had recently stalled.

**Cause.** [The rule against futile handovers](futile-handovers.md) blamed the clients whenever the worker reached a client of any other match. Their
probes extended its cooldown without end. A probe shows only that a client lacks snapshots, and not whether another replica would reach it.

**Fix.** A standby already answers a stalled client, whose next probe reports that reply. The standby now tells the primary if most clients do so. If the
primary's own reports are overdue meanwhile, the rule does not apply. Clients with an outage of their own report nobody, and those on a link that passes
only small datagrams report both.

The replies must be reported on time. A first version took any recent report, and moved a match 15 times in five periods of 7 s on a downlink of 4 kbit/s, which
dropped the primary's datagrams and passed some replies. It now moves twice, and once without this exception (simulated).

**Rejected.** Ending the cooldown once the clients have acknowledged the new primary's snapshots. Each further outage of their own would move the match.

**Tests.** `BusyClusterTest.MatchMovesEachTimeThatItsClientsLoseTheRouteToThePrimary`, `DistantClientsOnLossyLinksResumeAfterEachLostRoute`,
`DownlinkThatPassesOnlySomeRepliesOfStandbysMovesAMatchRarely`, `MovePlannerTest.LostRouteMovesAMatchAgainAndAlsoToADegradedMachine`.
