# A primary without etcd kept its match through drains

**Found by** a model-run review, as a known issue without a test.

**Symptom.** A primary had lost only its link to etcd. No drain of its node or of a standby's node finished. When both
standbys' drains timed out, play stopped.

**Cause.** Only the primary proposes a handover or the removal of a standby. It asked for a takeover only if its clients
could not reach it either.

**Fix.** It also asks when etcd has been silent for 2 s while it is leaving, or while a standby is leaving and another standby
or a spare works. Standbys seal only after etcd has answered them, so the match plays on if etcd is down for all. The
primary cannot re-elect itself after that seal. So its worker accepts the candidate's spare, even with a full disk, or two
machines would stop.

**Not built.** A takeover after every loss of the link would also repair a match whose standby fails later. But a primary
cannot tell that loss from an outage of etcd, after which all matches would fail over at once.

**Tests.** `PrimaryWithoutStoreTest`.
