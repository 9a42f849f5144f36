# One silent connection to etcd blocked failovers for good

**Found by** an independent, model-run test that followed leads from a review of the code.

**Symptom.** A TCP proxy in front of an https etcd stopped forwarding on its open connections, but served new ones. No
node reconnected, and a killed primary was not replaced within 60 s.

**Cause.** All requests to a member share one HTTP/2 connection, and a timeout resets only the request's stream. The
only other check was `TCP_USER_TIMEOUT`, which a proxy's acknowledgements satisfy.

**Fix.** `ConnectionPools` gives each server a libcurl connection cache of its own. When a server has not replied for
1 s, further requests get a new cache, and the old one closes after its last request. The timeout doubles up to 4 s
while no reply arrives, and is at least twice the last latency, within that limit. Plain http endpoints get the same
rule, because their idle connections would each have cost one attempt.

Closing the silent connection at once was rejected. An overloaded etcd that needs over 1 s would never get an answer
through.

**Cost.** A paused or very slow member gets one TLS handshake per node every 1 to 4 s. A failover that begins together
with the silence waits for that timeout.

**Test.** `SilentEtcdConnectionTest.IsReplacedAndClosed`.
