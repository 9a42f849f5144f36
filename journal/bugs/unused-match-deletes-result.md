# A match of AI players, or with a long reservation, deleted its own result

**Found by** a model-run reading of the code.

**How it showed.** After five minutes without a client or a command, a match with a generated id ended and acknowledged itself. Its saved
events were deleted, and the feed never had it. Players with reserved seats found it over.

**Cause.** The rule assumed that the backend had never learned the id of such a match.

**Fix.** Only the backend acknowledges a result, and a match with an unexpired reservation does not end by itself.

**Cost.** The feed also has the matches of creations whose response was lost, which the backend must acknowledge.

**Tests.** `UnusedMatchTest`.
