# A former primary took its match back after a handover

**Found by** the simulator's sweep.

**Symptom.** A primary that its clients could not reach handed over, took the match back 130 ms later, and kept it for over a second.

**Cause.** It sent the new record to its successor once. If that datagram was lost, the successor stayed silent, and the former
primary, now the only standby, started a takeover.

**Fix.** It repeats the notice ten times per failure timeout until it hears its successor. Late resumes in 500 seeds of
`takeover_after_handover.toml` fell from 17 to 0.

**Tests.** `HandoverNoticeTest`, and `TakeoverAfterHandoverTest`, which was expected to fail before.
