# A drain never ended while its target kept restarting

**Found by** an independent, model-run test of drains.

**How it showed.** One target was killed and restarted every 2 s. With `drain_timeout_s = 15`, a holder still ran after 240 s.

**Cause.** The first attempt at each target counts as progress. Targets were identified by their worker id, which each restart renews.

**Fix.** They are identified by their peer address.

**A related cost.** The same test gave a target a full disk. The drain then exited with 3 after 94 to 150 s instead of 24 to 50 s,
because [each transfer may restart twice](long-transfer-ends-drain.md). That is unchanged.

**Test.** `ThrottledDrainTest.DrainEndsIfItsTargetKeepsRestarting`.
