# Rewind differed from what the client drew

**Found by** an independent, model-run test of the game interface, whose client sent the drawn value in its input.

**How it showed.** An infinite float rewound to NaN. A wrapped angle that turned by exactly half a turn went the other
way round. From reading: a time just inside the 300 ms was moved forward if its older view was outside them.

**Cause.** The client and the server each had their own rule for the difference of two values. The server also kept the
fraction when it shortened the interval.

**Fix.** Both use `subtract_stored_values`. The half turn follows the server's former rule, and the server keeps its
rounding, so that recorded matches replay. `clamp_time` rescales the fraction.

**Open: an object that has just entered the view.** The client has only its newer position and draws that, while the
server blends two. To agree, the server would need the player's view at the older tick. `rewind` takes no player, and a
relevance rule can read the whole world, of which the history has only the rewindable types. The client cannot blend
either, since the older position was hidden from it on purpose. So a fix needs a new interface and a new field in every
frame.

**Tests.** `RewindAgreementTest`, and `RewindKnownIssueTest` for the open case.
