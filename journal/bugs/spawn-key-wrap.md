# A predicted spawn was confirmed with an older object

**Found by** an independent, model-run test of the clients. A player who still owned a mine from input 1 had the spawn
of input 65,537 confirmed with that mine.

**Cause.** A spawn key has 16 bits of the input's sequence. A search for the same mistake found a second way: a seat's
next holder starts at input 1 again, and owns whatever the former holder has left behind.

**Fix.** Every 1,024 inputs, the server clears those keys of the player's objects that the next 2,048 inputs will
produce. A client ignores the objects of its first view when it confirms a spawn.

A wider key was the obvious fix, but both sides compute the key. Every released client would then have had all its
spawns rejected after 18 minutes. Clearing keys at a join would have changed the replay of most recorded matches.

**Cost.** An object loses its key after about 64,000 inputs of its owner. One pass over the objects every 17 s per
player, from the 17th minute of a seat on.

**Tests.** `GameContextTest.NoTwoObjectsOfAPlayerShareASpawnKey`,
`PredictorTest.AnObjectOfTheSeatsFormerHolderConfirmsNoSpawn`.
