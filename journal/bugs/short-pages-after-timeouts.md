# Pages of events were short after timeouts

**Found by** an independent, model-run test of a fleet under load.

**How it showed.** In 5 of 2,120 matches, a read with `limit` 1,000 returned only 4 or 16 events. The backend read one page,
ignored `is_last_page` and acknowledged, so the other events were deleted unread. 0.3.0 shortens pages less: it halves
`limit` in each retry, and only for a finished match.

**Cause.** To get [pages across a lossy link](request-answers.md), the router lowered `limit` to 500, 16, 4 and 1 after failed
attempts, whatever their cause. A paused or restarted holder was enough.

**Failed attempt.** The rule was deleted, and a primary retained its response so that the [shards](large-response-loss.md) of
a growing page added up. An independent, model-run test of that change found a regression against 0.3.0. A full page gave
`unavailable` over a link of 8 Mbit/s or less with a queue of 50 ms. So did 19 of 24 reads at 10% loss from holders of 0.3.0,
which send no shards.

**Fix.** After a timeout, `fetch_event_page` requests the page in parts and joins them. The parts start at one event and grow.
The page is short only if the request's 4.5 s run out, and `is_last_page` is then false. No response is retained.

The parts belong to one history. A running match's are saved events from one primary, and a finished match's come from copies of
one incarnation and range. The holder of an aborted match can replace its copy with one of a later term, so its term is checked
after each part. No test covers that replacement.

**Cost.** If no holder answers, each is asked for one event before the record is read again, which takes 500 ms per holder. A
silent primary likewise costs a second timeout in each attempt but the first.

**Elsewhere.** The router lowered no other limit. A page still ends at 64 KiB, and that of a running match can end where the
events on disk do, so a backend must read until `is_last_page`.

**Tests.** `EventPageTest.PageIsFullAfterTimeouts` and `GrowingPageIsFullDespiteLossBetweenNodes` fail with the original rule. The
suite's six tests with a throttled link fail with the failed attempt. On real processes (one run each), a page of 776 events
arrived whole at 8, 5 and 2 Mbit/s, and with 642 and 734 events at 500 kbit/s. At 10% loss, none of 12 reads from holders of 0.3.0
failed.
