# A predicted spawn was confirmed with an object of the seat's previous holder

**Found by** an independent, model-run test of the client.

**Symptom.** A player left mines behind, and the next player took the seat. The mines were outside its first view, and
entered it later. 11 of its 15 spawns were confirmed with those mines.

**Cause.** Sequences start at 1 for each holder of a seat, so spawn keys repeat. The [earlier fix](spawn-key-wrap.md)
made the client ignore the objects of its first view, which need not have all of them.

**Fix.** The server already cleared a key shortly before the sequence wrapped to it. It now does so from the join on, and
not only after 63,000 inputs. Clearing all keys at the join also worked, but changes the simulation of more recorded
matches. The client keeps its rule for servers of 0.3.0.

**Cost.** A match of 0.3.0 on input frames in which such a key is cleared replays only with its own executable. The run of
`TenThousandTicksGiveTheSameHashWithEveryCompiler` reuses seats, so its expected hash has changed.

**Test.** `GameContextTest.NextHolderOfASeatMeetsNoSpawnKeyOfThePreviousOne`.

**A regression of the fix.** It cleared the keys before `handle_join`. A random game that compares the world at the start of
each tick with the end of the last one reported the difference. Keys are now cleared after the game's call, also for an input
(`HandleJoinSeesTheSpawnKeysThatThePreviousTickLeft`).
