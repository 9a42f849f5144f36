# A full store gave no feed

**Found by** an independent, model-run test of the results.

**How it showed.** With PostgreSQL's disk full, the feed gave none of 400 stored results.

**Cause.** A read first gives the pending entries their indices, which is a write.

**Fix.** If that write fails for lack of space, a second transaction reads the entries that have an index, and then the pending ones in the order of their
due times. The cursor then holds a due time. A store with space does not know such a cursor, so the feed restarts and skips nothing.

**Cost.** Unacknowledged results are offered again once the store has space. A reader with `includes_acknowledged` still gets `unavailable` at the pending entries,
because a restart would repeat its whole history. Acknowledgements still need space.

**Test.** `FullFeedTest`.
