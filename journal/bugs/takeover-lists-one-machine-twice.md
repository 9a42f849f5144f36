# A takeover listed two standbys on one machine

**Found by** the simulator's sweep: seed 72001635, with `failure_tolerance = 2` and 13% loss between nodes.

**Symptom.** The new record had both standbys on one machine, and kept them until the match ended. That machine then had two votes, and the match survived
fewer failures than it had asked for.

**Cause.** The candidate had left out the other standby for its silence (rule D4), and found a learner on another worker of that machine. The standby then answered again, and
the proposal listed both.

**Fix.** The candidate dismisses a learner on the machine of a standby that it will list.

**Test.** `SweepSeedTest.TakeoverListsNoLearnerBesideAStandbyThatAnswersAgain`. It depends on that seed's timing.
