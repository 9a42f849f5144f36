# Assigning a World made the standbys diverge

**Found by** an independent, model-run test of the game interface. A game reset its round with a copy of its `World`.
Both standbys logged `standby_diverged`, and `replay` failed at that tick.

**Cause.** The assignment also copies the tick, which was then hashed and recorded.

**Fix.** A tick that ends with another tick number or layout in its world aborts the match, with a message that says
what to do instead.

Setting the tick again would have been one line. But the copy also sets the generations back, so later objects would get
ids that clients and the rewind history know as other objects, and a world has no room for both generations.

**Test.** `GameContextTest.AssigningTheWorldOfAnEarlierTickAbortsTheMatch`.
