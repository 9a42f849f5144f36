# A soak with match turnover and faults

**Question.** Do memory, descriptors, the journal or etcd grow while matches come and go and nodes fail?

`soak_bench` runs five nodes and one etcd member as real processes, here on a busy AMD EPYC (Zen 5) VM with 32 cores. Ten arena matches of
4 players and about 70 objects run at a time; then the backend fetches and acknowledges the result. Every 20 s, one of two nodes is killed,
paused or drained, and returns after 3 s. The other three never restart. The journal quota is 32 MiB. The checker does not run here.

## The first run

At commit aca7770, with matches of 4 s, stopped after 57 minutes. All 8,017 matches ended with a result, through 326 changes of primary.

| Minute | RSS of the three steady nodes, MiB | RSS of the two restarted ones | Descriptors | Journal, MiB | etcd keys | etcd data in use, MiB | etcd RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 29.4-29.8 | 29.8-30.2 | 23-27 | 2 | 148 | 1.1 | 40 |
| 10 | 31.5-32.1 | 38.6 | 27-39 | 18-20 | 1,413 | 8.2 | 80 |
| 20 | 32.4-32.6 | 45.1-46.0 | 26-29 | 28-31 | 2,823 | 10.2 | 112 |
| 30 | 33.5-34.2 | 44.7-44.8 | 27-29 | 28-31 | 4,232 | 12.9 | 153 |
| 40 | 34.0-34.6 | 44.4-45.1 | 24-30 | 29-31 | 5,636 | 14.0 | 180 |
| 50 | 34.4-35.4 | 44.6-44.8 | 26-40 | 29-31 | 7,045 | 18.0 | 221 |
| 57 | 34.5-35.7 | 44.5-45.5 | 24-29 | 28-32 | 8,032 | 19.1 | 238 |

## The steady nodes grew by 4 MiB per hour

The guesses were fragmentation, and state about the peers that keep restarting. With matches of 200 ms, nine minutes cover 16,500 matches.
Under heaptrack, one node's live heap stayed between 5.2 and 6.2 MiB and at 16,500 to 18,000 blocks, and no call stack grew. So nothing leaks.
`mallinfo2` showed the rest: glibc's heaps grew from 7.9 to 9.3 MiB in five minutes, while the bytes in use only varied. They keep the pages
of each new peak. Three nodes of one run compared the options:

| Option | RSS at minutes 1, 2, 3, 4, 5, MiB | Cost |
| --- | --- | --- |
| None | 31.1, 32.2, 32.2, 32.4, 32.6 | |
| A fixed mmap threshold of 128 KiB | 30.7, 31.0, 31.4, 31.5, 31.8 | Page faults for each large block |
| `malloc_trim` every 10 s | 30.4, 30.0, 30.3, 30.2, 32.1 | 0.6 to 1.9 ms on the supervisor's thread |

The threshold only slows the growth, since most blocks are smaller. The trim was chosen; a single sample can still fall on a peak. It locks
each heap in turn, so a worker that allocates then can wait. Its duration on a heap of many full matches was not measured.

## A restarted node's memory followed its journal

Recovery scans from the oldest open segment that the last header names. A short run wrote only the header from before its own recovery,
so the range grew with each restart. A completed recovery now starts a segment. That alone, without the trim, kept the restarted nodes at
31.6 to 33.5 MiB, like the steady ones, while their journals grew to over 20 MiB.

The four `journal_unhealthy` lines of the first run blamed free space, where the cause was probably the quota, exceeded while that long
recovery held the old segments. Exceeding the quota no longer makes a journal unhealthy, and the line now carries the writer's own error.

## etcd

An acknowledged match keeps its key for a day, so that a late create cannot bring it back, and an hour cannot reach that. The time is now the
setting `etcd.record_retention_s`, which the soak sets to 300. That exposed a burst: the sweeper deleted a page of 64 records at once, and each
node kept 64 connections to etcd (88 descriptors instead of 28). Deletes are now limited to four at a time. etcd 3.4 also keeps 100,000 log
entries in memory, more than an hour's worth, so the local cluster starts it with `--snapshot-count=10000`; its RSS is then a sawtooth.

## Two full hours

Each row gives the mean RSS of the nodes, and the maximum of the rest, over ten samples. No match failed. The journal directory's size is
rounded down to whole MiB, and includes archive files and the padding of segments, which are outside the quota.

Matches of 4 s, 8,457 in all, with the trim but before the limit on deletes:

| Minutes | RSS of the steady nodes, MiB | Of the restarted ones | Descriptors | Journal, MiB | etcd keys | etcd data in use, MiB | etcd RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1-10 | 30.6 | 30.3 | 35 | 21 | 733 | 7.3 | 65 |
| 11-20 | 31.5 | 30.3 | 51 | 32 | 731 | 8.9 | 71 |
| 21-30 | 31.0 | 30.0 | 49 | 32 | 724 | 9.2 | 86 |
| 31-40 | 31.0 | 30.1 | 49 | 32 | 737 | 9.2 | 83 |
| 41-50 | 31.2 | 30.1 | 43 | 32 | 724 | 9.2 | 84 |
| 51-60 | 31.1 | 30.2 | 42 | 32 | 723 | 9.0 | 87 |

Matches of 1 s, 30,674 in all, at commit bff7a82:

| Minutes | RSS of the steady nodes, MiB | Of the restarted ones | Descriptors | Journal, MiB | etcd keys | etcd data in use, MiB | etcd RSS, MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1-10 | 30.6 | 29.7 | 28 | 22 | 2,667 | 25.2 | 93 |
| 11-20 | 31.1 | 29.8 | 27 | 31 | 2,661 | 31.8 | 113 |
| 21-30 | 31.3 | 29.7 | 30 | 32 | 2,693 | 32.0 | 112 |
| 31-40 | 31.3 | 29.8 | 27 | 32 | 2,608 | 31.3 | 114 |
| 41-50 | 31.3 | 29.8 | 27 | 32 | 2,594 | 31.2 | 113 |
| 51-60 | 31.3 | 29.9 | 28 | 32 | 2,638 | 31.7 | 115 |
