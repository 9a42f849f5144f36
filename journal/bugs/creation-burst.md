# Open: a burst of creations delays running matches

**Found by** the measurements of [worker stalls](../worker-stalls.md).

**Symptom.** When 700 small matches are requested at once from three workers, the matches that are running get seconds
with fewer than 20 snapshots.

**What was tried.** A review suspected that a worker serves all waiting requests before a due tick. The CPU time of each
phase of the worker's loop was measured during one such burst. No pass over the peers' datagrams or over the mailbox
took 2 ms, so reordering them was not built. The cluster admitted about 150 matches within two seconds, and each worker
then used about 80% of a core. The machine was shared and heavily loaded, so the run does not show whether dedicated
cores would have kept up. The likely fix is to admit a burst more slowly than its cost is measured.

In the simulator, the same burst delays ticks by 6 ms at the calibrated costs, by 15 ms if reading a datagram takes
20 us, and by 478 ms at 50 us.

A trace of the last case showed too many admissions. A worker admitted 47 matches within 0.2 s, while it priced a replica's other work
at 26 us per tick. It then measured 40 to 50 us. Six of eight seeds delay a tick by over 100 ms.

**Test.** `FloodKnownIssueTest.BurstOfCreationsDelaysNoTick`, which is expected to fail.
