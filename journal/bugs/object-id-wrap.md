# A despawned id named a new object

**Found by** an independent, model-run test of the game interface. With 64 short-lived objects per tick,
`World::contains` was true again for a despawned id after 8 s.

**Cause.** `spawn` takes the lowest free index, so short-lived objects share one, and its generation has 16 bits.

**Fix.** `spawn` skips an index whose generations are used up. When all free indices of the type are, they all start
again. An id therefore lasts for 65,535 spawns per free index, which is all that its 32 bits allow.

Retiring an index for good would make a repeat impossible, but a type with one object and one spawn per tick would
return null after 18 minutes, which aborts most games. Rotating through the indices from the start would change every
recorded match and spread the objects, which makes snapshots larger.

**Cost.** One comparison per spawn, and one more per exhausted free index. A match on input frames that passed a wrap
replays only with the executable that ran it.

**Test.** `WorldTest.NoIdRepeatsUntilEveryFreeSlotHasUsedAllItsGenerations`.
