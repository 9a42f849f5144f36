# Two creations of one match id blocked each other for minutes

**Found by** an independent, model-run test of the HTTP API.

**Symptom.** With two running nodes and a level load of 8 s, a creation was repeated with a default that the first request
had omitted. Both requests returned `unavailable` after 300 s. Three conflicting requests did the same on three nodes.

**Cause.** A request joined a creation in progress only if their spec hashes were equal. Otherwise it became a second
primary. A worker that creates a match takes no standby with that id, so each creation failed after its load, and started again.

**Fix.** A request waits for any creation of its id. If the hashes differ, it does not take that creation's outcome. The
router tries again, and compares the settings with the record.

**Tests.** `ConcurrentCreationTest`. `RequestDoesNotFailWithTheErrorOfOtherSettings` guards the fix, and passed before it.
