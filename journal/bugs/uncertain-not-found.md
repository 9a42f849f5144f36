# After etcd lost keys, a result was `not_found` and its id could be taken

**Found by** independent, model-run tests of the operator's tools, the storage and a fleet of 99 machines, and by a model-run
review.

**How it showed.** After the documented restore, ready nodes answered 404 for 5 s, and a repeated creation started a second
match. After all keys were deleted, a finished result was 404 for up to an hour, and a stale copy could restore its
record. With a saturated etcd, repeated creations replaced running matches. Restarted nodes took later matches for another
cluster's. A creation that a repeated request had confirmed could vanish.

**Cause.** Creations resumed on a timer that allowed only for primaries, or at once if the node found its old registration,
which every backup has. Holders read their records only at their audits. The key `identity` was written only at a start,
and never gained a rotated key. A repeated creation was confirmed from the record, before the creator knew of its own write.

**Fix.**

- A worker that loses its registration checks all its copies, and writes the store's identity back. An unfinished copy
  reserves its id with a claim at once, and restores the record only after creations have resumed.
  That holds for a copy that seems to be of another store too, which otherwise aborted a healthy match.
- A worker with records to restore rewrites the key `recovery`. The others wait until that stops, plus four times etcd's
  current latency. A restarted node waits too, unless another node hosts a running match, which rules out a restore.
- The periodic read of revisions includes the records of up to 16 copies per worker. One missing record makes the worker
  check all its copies.
- The identity gains the fingerprints of new keys. A record is restored into another store only if that came into use after
  the match's creation. A restored record has the hash of the settings.
- In the first term, only the primary confirms a creation. That rule at first also applied to records without an
  incarnation, so a creation that was repeated during an upgrade from 0.2.0 got `unavailable`.

**Failed attempts.** Making every restarted node wait cost it 3 s of new matches after each crash. Scaling the wait by the
*slowest* request made it 8 s when 11% of the requests were lost, which failed seed 967 of the sweep. The rule for another
store first applied to standalone nodes too, which then disowned the results of their last half second.

A late read of revisions was at first repeated with a higher priority, so that a congested etcd could not delay it past the
wait. That [slowed the failovers of a lost zone](zone-loss-store-load.md), and was removed. So a worker that has not
noticed the loss yet can still be too late if etcd is congested.

**What cannot be fixed.** With all keys gone and every holder down, a used id looks like a new one. Both matches then stay on
disk. Asking every worker instead of watching one key would take millions of calls in a large fleet, and would still miss
those that have not registered again.

**Cost.** A node that restarts in an idle cluster takes part in no creation for 3 s. A worker delays the others for at most
60 s. Nothing changes on the tick path or in a failover.

**Tests.** `CertainAbsenceTest` and `StoreIdentityTest` in `tests/node/certain_absence_test.cpp`.
