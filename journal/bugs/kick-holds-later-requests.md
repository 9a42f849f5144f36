# A kick that waited for a lagging standby held up all later requests

**Found by** an independent, model-run test of the core. With one of two standbys throttled and `failure_timeout_ms = 250`,
6 of 14 kicks, 15 of 58 commands and 3 of 14 rosters timed out, although the match played and saved its ticks.

**Cause.** A kick is confirmed only when every standby has it, because a standby may issue the next token. The queue answered
strictly in order.

**Fix.** Later requests pass a kick that waits. The kick itself can still time out while a listed standby lags by seconds.

**Test.** `BackendCommandTest.KickThatWaitsForAStandbyDelaysNoLaterRequest`.
