# A witness over 100 ms away never became a voter

**Found by** an independent, model-run test on real processes.

**How it showed.** With two zones and a witness 110 ms away, every match had four voters and was not `is_degraded`. The loss of a zone stopped all.

**Cause.** The call that creates a witness timed out after 100 ms, and its late answer was dropped. A listed witness counted as silent after
300 ms, whatever its round trip.

**Fix.** The search still moves on after 100 ms, so a dead node costs no more than before. A late answer now records the node's round trip for
the next search, and dismisses the unused witness. Silence counts beyond each witness's own round trip, of up to 300 ms. `is_degraded` covers zones.

**Cost.** A worker's first match gets a distant witness only in its second search. A witness that has never answered is replaced 300 ms later.

**Tests.** `DistantWitnessLetsEitherZoneFail`, `MatchIsDegradedWithoutTheWitnessOfTheThirdZone`.
