# Rewind differed from what the client drew

**Found by** an independent, model-run test of the game interface, whose client sent the drawn value in its input.

**How it showed.** An infinite float rewound to NaN. A wrapped angle that turned by exactly half a turn went the other
way round. From reading: a time just inside the 300 ms was moved forward if its older view was outside them.

**Cause.** The client and the server each had their own rule for the difference of two values. The server also kept the
fraction when it shortened the interval.

**Fix.** Both use `subtract_stored_values`. The half turn follows the server's former rule, and the server keeps its
rounding, so that recorded matches replay. `clamp_time` rescales the fraction.

**An object that has just entered the view.** The client has only its newer position and draws that, while the server
blended two. The client cannot blend, since the older position was hidden from it on purpose.

| Option | Outcome |
| --- | --- |
| The client omits the object until both views have it. | Rejected. Games draw every object of `to`, so each would have to change, and enemies would appear a tick later. |
| The client blends nothing in such a frame. | Rejected as the rule: every other object would jump whenever one enters. |
| The history records every viewer's mask. | Rejected. Standbys and replays would evaluate the relevance rule for every player in every tick. |
| The primary derives the list from the encoder's masks. | Rejected. It ties the simulation to the codec's caches, which a new primary lacks. |
| Each input lists the rewindable objects that only its newer view has. | **Chosen.** An empty list costs nothing on the wire, and nothing in a frame. |

None of the rejected options was built. An input lists at most 64 objects, so that it fits a datagram. Beyond that, as
after a teleport into a crowd, the client does blend nothing for that interval. A dishonest list gains no more than a
dishonest fraction. The lists are not part of the rewind history, so they apply only during their own tick.

The first format spent a bit per input on an empty list. An escape value of the view time replaced it, so servers still
accept clients of version 4.

**Tests.** `RewindAgreementTest` and `EnteringObjectTest`. If the server ignores the lists, the latter fails in 111 comparisons
with one object, and in 6,912 with 64.
