# A client on a thin link took its varying delay for a drift of its clock

**Found by** a trace of the worst client of `peak` at 400 kbit/s, in the simulator. Its view was up to 2.3 s old.

**Cause.** On such a link the size of the snapshots moves the least delay by tens of milliseconds from one half second to the next. The
median of those slopes gave a drift of up to 9%. The client reports its arrival times on the corrected clock, so the server saw a
growing queue, and lowered its rate to a sixth of the link's.

**Fix.** A drift must be at least 3 standard errors, which are estimated from the interquartile range of the slopes.

**Test.** `ServerClockTest.VaryingDelayOfAThinLinkIsNoDrift`.
