# Concurrent rosters filled a match's queue with their own repeats

**Found by** an independent, model-run test of the API. Of 64 players with a request each, 18 had a token after 30 s, and
commands were refused meanwhile.

**Cause.** Each roster took a tick. The forwarding node discarded a call after 500 ms and sent it again, while the first
copy stayed queued. Once the queue was 500 ms long, or an fsync took that long, every answer was too late.

**Fix.** The call stays open until the request's deadline. After 500 ms the node only asks the voters whether that primary
still leads, and repeats the request if it does not. Up to eight consecutive rosters share a tick. All 64 players then got
their tokens.

**Tests.** `BackendCommandTest.ConcurrentRostersFillAMatchAndNoMore`, `RosterWaitsForSlowDisks`.
