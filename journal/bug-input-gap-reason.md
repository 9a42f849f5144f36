# A throttled uplink ended a session with `kProtocolError`

**Found by** an independent, model-run test of the clients.

**How it showed.** An uplink was policed to 36 kbit/s and had one outage of 3 s. Four of eight sessions then ended with
`kProtocolError`, after which the manual does not tell a client to reconnect. In 0.3.0, the inputs stalled until the limit was lifted.

**Cause.** The backlog of inputs needed two datagrams, and the link always dropped the larger first one. The
[check for gaps](bug-false-input-acknowledgement.md) took that for a client that no longer has the input.

**Fix.** The server cannot tell the two apart, and a new session with an empty backlog cures both. So the reason is now `kTimedOut`.
No other code on the server gives `kProtocolError`.

**Test.** `InputAcknowledgementTest.PermanentGapInTheInputsEndsTheSessionWithAReason`.
