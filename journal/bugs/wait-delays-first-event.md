# A filtered read with `wait_s` held its first event until it had scanned the match

Found by an independent, model-run test of the results. With 1.2 million events, the page with event 1 took 12.9 s.

**Cause.** A scan continued until `wait_s`, even if its page had an event.

**Fix.** A page with an event ends after 2 s of scanning, as without `wait_s`. This costs a further request for the rest.

**Test.** `EventReadLoadTest.WaitingReadDoesNotHoldItsFirstEventUntilTheEndOfTheScan`.

**A related bug.** Another model-run test got an answer after 6.4 s, because each internal read of a scan had its own 4.5 s. They now share
the request's deadline (`EventReadLoadTest.ScanThatLosesItsSourceAnswersWithinTheRequestTimeout`).
