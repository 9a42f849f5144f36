# The API served a deposed primary's result, and stale holders unlisted complete copies

**Found by** independent, model-run tests of the request history and of the storage, on real processes.

**How it showed.** The peer network split in the last 100 ms of a match with a fixed duration. Ten seconds later every node
returned a result that no player had seen, marked as complete. A split after the end hid the complete copies for up to an
hour. After a rollout, `missing_nodes` named nodes that had passed their copies on. After a restore of etcd, an ended
match was `aborted`.

**Cause.** A reader took every copy at the last *tick* for the result, and a deposed primary reaches that tick too. A holder
removed every listed copy that it could not reach, however complete. `missing_nodes` was derived from the current list
alone, and only a restored record could be corrected by a copy.

**Fix.**

- The first holder that provably has the last frame writes its term and tick into `complete_position`, and only copies at
  that position are read. The proof is a replica id among the last members, the record's own term, or a saved last frame.
  Release 0.3.0 preserves that field. For its records, a reader accepts the record's term or a last member's node.
- A holder unlists only copies that its own contains, and the record remembers unlisted members.
- The reader of an aborted match falls back to the best copy that answers, and names the better ones in `missing_nodes`.
  If two nodes are missing, it answers 503 after that copy's last event, since saved events may follow.
- A copy with a *saved* last frame turns an unacknowledged abort into an end, unless its replica lived to tell
  the players of the abort. An unsaved last frame no longer restores
  a record as ended.
- The last primary claims a complete abort only if its log reaches `min_tick`. A successor that never heard of its takeover
  lacked saved events.

**Two regressions,** found by a model-run test of this fix. The fallback first used a deposed primary's copy too, whose
unsaved events took the sequences of saved ones; it now uses a copy of an earlier term only on a last member's node. And a full
list first evicted no equal copy, so eight stopped nodes kept the running holders out.

**Rejected.** Writing the term with the end itself would not help records of 0.3.0, and no copy is readable before the
first listing anyway. Marking unreachable holders in the record would let the small side of a partition shorten the
answers of the large side.

**Cost.** A read takes one more round trip if the listed copies differ, or 500 ms if the best one is down. `aborted` can
change to `ended` until the acknowledgement. Nothing changes on the tick path or in a failover.

**Tests.** `StaleCopyTest` in `tests/node/stale_copy_test.cpp`.
