# Requests that need two round trips always timed out between distant machines

**Found by** two independent, model-run tests, of [the verification of the phase](deposed-primary-answers.md) and of
[the relay](cut-link-requests.md).

**How it showed.** With a 100 ms round trip between machines, a playing match answered 503 to most requests during an etcd outage,
which 0.3.0 did not. With 80 ms, a relayed request for a token failed too.

**Cause.** Both take a short wait and two round trips. Every attempt ended after 200 ms.

**Fix.** Once a request is 600 ms old, an attempt gets 400 ms. The first attempts stay short, so a request during a failover
finds the new primary as fast as before. Round trips above about 170 ms still fail in these two cases, by calculation.

**Tests.** `DistantReplicasTest`.
