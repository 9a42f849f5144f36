# A wrapped field left its range between two inputs

**Found by** an independent, model-run test of the clients. Under loss, the server's `apply_input` read 1,095 from a
field of 10 bits, and the player was corrected.

**Cause.** The client reduces a wrapped field after each input, and the server did so after each tick. They differ when
a late input shares a tick with the next.

**Fix.** The server reduces the predicted wrapped fields before each further input of a player in a tick. Reducing in
`World::set` would cost a look-up of the field on every write, and would miss writes through `get_column`.

**Cost.** One pass over those columns per late input.

**Test.** `WrappedInputTest`.
