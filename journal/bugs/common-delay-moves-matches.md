# A delay of all machines moved matches

**Found by** the simulator, in the measurements of [the move planner](../move-planner.md).

**Symptom.** When all machines got 40 ms of delay at once, a match was handed over about 250 ms later in 10 of 100 seeds.

**Cause.** The start of the delay is a gap for the clients, so they probe the standbys. The primary blames its own link if its frames and probes are late, unless both
standbys report late probes too. A standby's next round of probes can be 300 ms away, and until then it reported none.

**Fix.** One of two standbys also reports a slow link if the frames of its worker's own primaries are late, which each tick measures. No match moved in 300 seeds.

**What remains.** A worker without a primary has only its probes. With two matches on six nodes, 100 seeds had 4 handovers, against 5 before. Waiting for a
fresh round of each standby would delay every handover of a throttled primary, and was not tried.

**Tests.** `DelayOfAllMachinesMovesNoMatch`, and the expected failure `DelayOfAllMachinesMovesNoMatchWhoseStandbysLeadNone`. No case on real processes shows it.
