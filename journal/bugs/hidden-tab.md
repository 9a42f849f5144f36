# A hidden browser tab depended on timers to keep its seat

**Found by** an independent, model-run review, from reading. Chrome runs the timers of a page that has been hidden for five minutes only once a minute,
and a session times out after 10 s. That throttling was not reproduced.

**Cause.** The manual and the arena's page called `receive` and `send` from a timer.

**Fix.** While the page is hidden, arriving WebSocket messages run a frame, at most every 100 ms.

**Limit.** If nothing arrives, as after the loss of every connection, only the page's timer can reconnect.

**Tests.** `tests/browser/sockets_test.mjs`, and `play_through_failover.js`, whose client gets views in Chromium without a call from the page.
