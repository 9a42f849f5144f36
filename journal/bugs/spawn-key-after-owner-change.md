# A predicted spawn was confirmed with another player's object

**Found by** an independent, model-run test of the client, through the C++ and the C API.

**Symptom.** The game gave a mine to another player with `set_owner`. That player later spawned an object in the input
with the sequence that had created the mine, and the confirmation named the mine.

**Cause.** A spawn key holds only a sequence and an ordinal, so it is unique for one player. `set_owner` kept it. The
[earlier fix](spawn-key-wrap.md) covered the wrap and a reused seat, and overlooked this third way.

**Fix.** `set_owner` clears the key if the owner changes.

**Cost.** A match of 0.3.0 on input frames that changed the owner of such an object replays only with its own executable.

**Test.** `WorldTest.NewOwnerDoesNotInheritTheSpawnKey`.
