# Pages of events were short after timeouts

**Found by** an independent, model-run test of a fleet under load.

**How it showed.** In 5 of 2,120 matches, a read with `limit` 1,000 returned only 4 or 16 events. The backend read one page,
ignored `is_last_page` and acknowledged, so the other events were deleted unread. 0.3.0 does not shorten a page after a timeout.

**Cause.** To get [pages across a lossy link](bug-request-answers.md), the router lowered `limit` to 500, 16, 4 and 1 after failed
attempts, whatever their cause. A paused or restarted holder was enough.

**Fix.** That rule is deleted, so a read returns a whole page or an error. [Shards](bug-large-response-loss.md) carry a page across
a lossy link. In every second attempt, a primary retains its response, so that all transmissions have the same shards.

**Failed attempt.** Deleting the rule was not enough. The newest page of a running match grows between executions of the call, and
shards of different responses do not add up. At 15% loss, reads of such a page gave `unavailable`.

**Cost.** A retained page stays in memory for 60 s. As in 0.3.0, a read gives `unavailable` if a whole page cannot cross a
throttled link in time, or a lossy link from a node of 0.3.0. The backend can then lower `limit` itself.

**Elsewhere.** The router lowered no other limit. A page still ends at 64 KiB, and that of a running match can end where the
events on disk do. Both are as in 0.3.0.

**Tests.** `EventPageTest.PageIsFullAfterTimeouts` and `GrowingPageIsFullDespiteLossBetweenNodes` fail without the fix. On real
processes, the fleet test then had no violation in 1,876 matches (one run), and none of 30 reads failed at 10% loss.
