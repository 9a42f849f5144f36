# AF_XDP aborted the node on Linux 6.1

**Found by** an independent, model-run test of the connectors, which ran Debian 12's kernel in QEMU.

**Symptom.** With 64 players, one burst of events failed the check "the AF_XDP send ring has fewer entries than there
are frames". Linux 7.3, on which the code was written, never showed it.

**Cause.** In copy mode, a `sendto` transmits at most 32 frames. Linux 6.1 publishes the ring's consumer index only
after the last entry that it has fetched. The channel stopped calling when the index had not moved, so a flush sent 32
frames. It also took a completed frame as proof of a free entry.

**Fix.** `XdpSendRing` repeats `sendto` while it fails with `EAGAIN` or `EBUSY`, as often as the queued frames require.
A datagram for which the ring has no entry goes through the UDP socket. The fill ring's check became a retry.
Counting completions instead was rejected, because a physical device reports them later than the call returns.

**Cost.** While a device is busy, a flush makes up to 65 calls that send nothing.

**Tests.** `XdpSendRingTest` models both kernels. The suite does not run Linux 6.1 itself.
