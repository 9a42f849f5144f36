# A match that ended during a restore of etcd had no readable result

**Found by** the sweep's check of results, in seed 14312.

**How it showed.** The match was `ended`, and its result stayed `unavailable`: "no running node has reported a complete copy".

**Cause.** A replica whose last frame is saved ends the match by itself if it finds that its record has gone back. It left
`min_tick` as it was. Once etcd had reused the record's revision, the listing of its copy wrote that value, and no copy
ended at the tick that the record named.

**Fix.** Such a replica sets `min_tick` to the last tick.

**Test.** `ResultFaultsTest.MatchThatEndsAfterARestoreHasAReadableResult`. Its scenario failed in this way on 6 of 200
seeds, and now on none.
