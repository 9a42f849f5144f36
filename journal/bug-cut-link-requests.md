# A node without a link to the primary answers 503 for a healthy match

**Found by** an independent, model-run test of the core.

**Symptom.** The link between two machines was cut, and the match played on. At the machine that could not reach the primary, every
token, events, command, kick and end request got 503 for as long as the cut lasted, while `/readyz` stayed 200.

**Cause.** `RequestRouter` called the primary only directly.

**Not fixed.** One attempt also sent the retransmissions of that call through the other members, under the same call id. It passed
this case on real processes. But it changed the timing of sweep seed 955, which then hit another bug: a primary that resumes from a
pause of 13.5 s lists its old spare, and when it fails 21 ms later, no replica is left to take over. Without the attempt,
the same scenario file fails in this way for 4 of the seeds 1 to 60.

**Test.** `CutLinkKnownIssueTest`.
