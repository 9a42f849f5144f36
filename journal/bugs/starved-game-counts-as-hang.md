# A game that got no core for a whole second counted as hung

**Found by** an independent, model-run stress test, when 210 nodes shared 20 cores with other load. 6 of 80 matches were aborted after three ticks that
"did not return within 1000 ms".

**Cause.** The timeout subtracts the wait in `/proc/PID/schedstat`, but the kernel adds a wait to it only when the thread gets the core. With 45 nodes on one
core, all 11 games that timed out were runnable, had used no CPU time for 1.7 to 2.6 s, and showed a wait of 0.

**Fix.** The samples of [the job threads' wait](job-thread-wait-counts-as-hang.md) include the main thread: an interval that ends with a runnable thread
counts as a wait, less the CPU time used in it. The limit of ten timeouts still applies.

**Test.** `GameResourcesTest.WaitOfALateRequestIncludesOneThatHasNotEnded`.
