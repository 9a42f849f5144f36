# A sender without a token delayed every join of a worker

**Found by** an independent, model-run test that followed the leads of a code review, on real processes.

**Symptom.** One IP address sent Connects from 4,000 ports, and reconnects took up to 8.6 s on a nearly idle worker.

**Cause.** Both rate limits were charged before the token was opened, and each port counted as another sender.

**Fix.** Only an authentic request counts against the worker's limit, and each token has its own. A request that fails
authentication, or exceeds its token's limit, counts against its port and against its IPv4 address or IPv6 /64. A token
that is malformed or names no known key is refused without decryption, and counts against nothing.

**Cost.** 16 kB per worker. A sender that knows a key id can still delay the clients that share its IP address.

**Test.** `JoinRefusalTest.RequestsWithoutAValidTokenDelayNoOtherAddress`.
