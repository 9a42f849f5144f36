# An unresolved match that was acknowledged and then ended never offered its result

**Suspected by** an independent, model-run test of the core, from the code. Reproduced with the store's requests on SQLite and
PostgreSQL, and not on real processes.

**How it showed.** A replica uploads the last frame before the voters have recorded the end, and the match becomes unresolved.
The API omits the game's result, because that frame is not known as saved. The backend gives the match up. The voters return and
record `ended`. The row stayed acknowledged, so the game's result was deleted unread. A plain acknowledgement after the end also
succeeded, although the backend had read only the unresolved result.

**Cause.** `MergedCopies::has_content_of` compared the copies' last frames, which the record does not change.

**Fix.** An `ended` record that confirms a copy's last frame is new content. It clears the acknowledgement and the record of reads.

**Cost.** A backend that has read the saved end of an unresolved match gets that match once more, as `ended`.

**Tests.** `UnsavedEndTest`.
