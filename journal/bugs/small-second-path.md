# A second path with a small MTU ended a healthy session

**Found by** an independent, model-run test of the clients: `kPathMtuTooSmall` for 4 of 4 clients.

**Cause.** The path with the shorter round trip became the main one whatever its MTU, and the session ended for the main path's MTU alone.

**Fix.** A path below the minimum is exchanged, and then counts as inactive. The session ends only without another path.

**Test.** `LargeWorldTwoPathsTest.PathWithATooSmallMtuEndsNoSession`.
