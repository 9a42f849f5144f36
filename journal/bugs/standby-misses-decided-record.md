# A standby waited 10 s for a peer that had been removed already

**Found by** the simulator's sweep, in seed 70017546.

**Symptom.** A standby failed, and the primary removed it and then failed too. The match tolerates that, but play stopped for 10 s, which is
when the clients time out.

**Cause.** The witnesses had accepted the removal, but the primary's notice of the decision was lost. The other standby therefore still had the old
record, whose takeover needs both standbys. Its queries reached the witnesses, but those gave the accepted value only to a learner. It found the decision
only when it proposed the abort.

**Fix.** A voter gives its accepted value to every replica that the value lists. The rule for adopting it is unchanged: a quorum has accepted one ballot.

**Cost.** A status is about as large as a record while a proposal is pending. The Spin model has this rule only for a learner.

**Test.** `ConsensusTest.StandbyLearnsOfItsPeersRemovalFromTheWitnesses`. It was not shown on real processes, where the window is one round trip.
