# With AF_XDP in a time namespace, clients got two views per second

**Found by** an independent, model-run test of the connectors.

**Symptom.** On a node whose monotonic clock had an offset, as in a restored container, a client on a lossless link got
two or three views per second.

**Cause.** The XDP program stamps each frame with `bpf_ktime_get_ns`, which ignores time namespaces. The node took that
for its own clock, so every datagram seemed to be very old.

**Fix.** The channel adds the offset from `/proc/self/timens_offsets`. It also applies the UDP socket's rule that an age
below 0 or above 10 s counts as 0. That rule alone would have left offsets below 10 s wrong.

**Cost.** One clock read for each received batch.

**Tests.** `AfXdpTest.ArrivalTimeIsOnTheClockOfTheTimeNamespace` and `XdpClockTest`.
