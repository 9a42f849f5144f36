# A throttled uplink ended a session with `kProtocolError`

**Found by** an independent, model-run test of the clients.

**How it showed.** An uplink was policed to 36 kbit/s and had one outage of 3 s. Four of eight sessions then ended with
`kProtocolError`, after which the manual does not tell a client to reconnect. In 0.3.0, the inputs stalled until the limit was lifted.

**Cause.** The backlog of inputs needed two datagrams, and the link always dropped the larger first one. The
[check for gaps](false-input-acknowledgement.md) took that for a client that no longer has the input.

**First attempt.** The server cannot tell the two apart, so it now gives `kTimedOut`, after which a client reconnects. That still
helps clients of 0.3.0, but three of eight sessions were dropped in the case.

**Fix.** A stalled client sends only the first datagram of its backlog. The case then held three times of three, and once each at
32 and 40 kbit/s.

**Cost.** After an outage, the rest of a large backlog leaves one round trip later.

**Tests.** `InputAcknowledgementTest.SessionSurvivesAnUplinkThatDropsOnlyFullDatagrams` and
`PermanentGapInTheInputsEndsTheSessionWithAReason`.
