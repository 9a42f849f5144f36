# A client at 5 frames per second lowered its own rate

**Found by** an independent, model-run test of the clients, on real processes. On loopback, clients at 5 to 7 frames per second had no view for 6 to
13 s after 330 kB of changes. [Reports during a transfer](large-view-on-short-queue.md) shortened that to 2.8 s.

**Cause.** A client's time of arrival is that of its frame. The reported datagram had waited in the socket since the server last sent a
reportable one, and the server took that for a queue. A lower rate means longer gaps between datagrams, and so a longer wait. In a trace, the rate
fell from 767 to 8 kB/s and stayed low until the next level load. The report's 8-bit count of datagrams can also wrap within one frame.

**Fix.** A client that runs over 20 ms after its deadline says so in its report, and reports its newest datagram of any type. The server's next
burst had not arrived by then, so the server subtracts the time until that burst from the queue delay. It also allows for one wrap of the count.

**Cost.** One bit of the report's idle time, which now saturates at 508 ms. Such a client's real queue is underestimated by up to one gap between
sends. At 60 ticks per second, a client at 30 frames per second or more does not read late.

**Tests.** `LargeWorldTest.LowFrameRateDoesNotSlowALevelLoadOrTheLaterViews` and `LateReadTest`. On real processes, the longest gap at 5 to 7 frames
per second was 0.4 s in two runs. The oldest view of each of 128 simulated clients, over two level loads:

| Link, frames per second | Before: median, maximum | After |
| --- | --- | --- |
| Unlimited, 5 to 11 | 0.6 s, 3.8 s | 0.3 s, 0.6 s |
| 5 Mbit/s with 10% loss, 4 to 17 | 2.5 s, 17.5 s | 2.5 s, 6.7 s |
| 150 kbit/s with a queue of 1 s, a small world, 5 to 18 | 0.7 s, 1.2 s | 0.7 s, 1.6 s |
