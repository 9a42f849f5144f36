# A soak with match turnover and faults

**Question.** Do memory, descriptors, the journal or etcd grow while matches come and go and nodes fail?

`soak_bench build/release/bin/tickwire 60` at commit aca7770 with the benchmark added, stopped after 57 minutes. Real: five nodes
and one etcd member on a busy AMD EPYC (Zen 5) VM with 32 cores. Ten arena matches of 4 players and about 70 objects run at a time, for 4 s
each; then the backend fetches and acknowledges the result. Every 20 s, one of two nodes is killed, paused or drained, and returns after
3 s. The other three never restart. The journal quota is 32 MiB. The checker does not run here.

All 8,017 matches ended with a result, through 326 changes of primary.

| Minute | RSS of the three steady nodes, MiB | RSS of the two restarted ones | Descriptors | Journal, MiB | etcd keys | etcd data in use, MiB | etcd RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 29.4-29.8 | 29.8-30.2 | 23-27 | 2 | 148 | 1.1 | 40 |
| 10 | 31.5-32.1 | 38.6 | 27-39 | 18-20 | 1,413 | 8.2 | 80 |
| 20 | 32.4-32.6 | 45.1-46.0 | 26-29 | 28-31 | 2,823 | 10.2 | 112 |
| 30 | 33.5-34.2 | 44.7-44.8 | 27-29 | 28-31 | 4,232 | 12.9 | 153 |
| 40 | 34.0-34.6 | 44.4-45.1 | 24-30 | 29-31 | 5,636 | 14.0 | 180 |
| 50 | 34.4-35.4 | 44.6-44.8 | 26-40 | 29-31 | 7,045 | 18.0 | 221 |
| 57 | 34.5-35.7 | 44.5-45.5 | 24-29 | 28-32 | 8,032 | 19.1 | 238 |

**Descriptors and the journal are flat.** The rest is not:

- **The steady nodes grew by 2 to 3 MiB between minutes 20 and 57,** about 4 MiB per hour or 0.5 KiB per match, and had not clearly stopped.
  The cause is not known. At minute 41, one node's heap held the ids of the last 1,100 or so matches, which is the routing cache, and those
  in the log's ring of 2,048 lines, but hardly any older one. So no table keyed by match id leaks. Heap fragmentation, and state about the
  peers that keep restarting, are the remaining guesses. A heap profile of a longer run should decide.
- **A restarted node's memory follows the size of its journal,** and levels off with it. From reading the code: recovery scans from the
  oldest open segment that the last header names, and a run of 40 s writes only the header from before its own recovery. So the
  range grows with each short run, until one run fills a segment.
- **etcd gains one key per match,** by design: an ended match's key is kept for a day, so that a late create cannot bring it back. An hour
  does not reach that expiry. After compaction a key costs roughly 1.7 KiB, so 576,000 matches a day (4,000 at a time, of 10 minutes) would
  hold about 1 GiB (extrapolated), half of etcd's default quota. Raise `--quota-backend-bytes` for such a region.

Nodes also logged `journal_unhealthy` four times. The two that were inspected came right after a restart and lasted 0.2 s. Probably the
journal was just over its quota while recovery still needed the old segments; the message then blames free disk space.
