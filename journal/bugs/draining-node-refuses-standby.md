# A match stayed paused although a draining node had room

**Found by** the simulator's sweep.

**Symptom.** A match had lost its only standby, or its primary, and the only other node was draining. Play did not resume.

**Cause.** A draining worker refused every replica, and a primary or candidate dismissed every spare that was leaving.

**Fix.** A draining worker answers probes with `kLeavingScore` and without capacity, so only an urgent search chooses it, and
only after all other workers. The messages are unchanged. A primary keeps a leaving spare while all its standbys are lost, and
so does a candidate. Once listed, that standby is replaced like any other that is leaving.

**Cost.** The drain lasts until another node takes the standby. If it times out first, the match pauses again.

**Tests.** `DrainingStandbyTest`.
