# A demo's listener got the changes of internal page types

**Found by** an independent, model-run test of the client library: a demo listed an object of the type `$player.items.0`.

**Cause.** Only the live client removed pages from its changes.

**Fix.** `list_view_differences`, which the player and the export use, skips pages.

**Cost.** None.

**Test.** `DemoTest.ListenerGetsNoChangesOfPages`.
