# The journal's format

## Problem

A node hosts about 36 replicas per core, and an event waits for an fsync on two machines. After a
crash the reader must cut a torn tail silently, but report any other damage: a reader that stops at
the first bad checksum turns a flipped bit into the silent loss of saved events.

## One log per node

A file per replica would make retention trivial, but needs one fsync per match with an event: with 20
events/s per match, up to 720 fsyncs/s per core. One shared log commits all of them with one
([journal-sync.md](journal-sync.md)). The per-replica design was rejected on that count and not built.

The price is that a segment mixes live and finished matches, so retention can only delete a prefix of
the log: one long match pins everything written since its start. A node that is short of disk therefore
reports itself unhealthy, which moves its replicas elsewhere and frees the prefix. At first the quota
had the same effect; [the release review](release-review.md) says why it no longer has.

## Telling a torn tail from corruption

| Option | Verdict |
| --- | --- |
| Stop at the first invalid record | Hides corruption. |
| Corrupt if any valid record follows | Wrong after a power loss: the sectors of one unsynced write reach the disk in any order, so valid records can follow a hole. `MemoryFileSystem::lose_power` produces such holes. |
| A commit marker after each fsync | Exact, but a second write per commit. |
| Each record states how much was synced before it | Chosen: 4 bytes per record and no extra write. |

The chosen rule cannot judge the last batch of a killed process. A clean exit writes one marker to
close that gap. The tests flip every byte of a segment, cut its tail at every length, and run 300 seeds
of failed writes, failed fsyncs and a power loss.

After a failed fsync Linux may drop the dirty pages and report the next fsync as a success. The writer
therefore abandons the segment and repeats the records in a new one, and the reader accepts
repetitions. Cutting the old segment at its synced size instead would need a durable note of that size,
on a disk that is failing.

## Reading a running node

Preallocated segments, added later for speed, broke an assumption: a tool that reads a running node's
segment could see zeros, and then a later record that declares them synced. Damage now counts only if a
second read confirms it.

## Fuzzing

Each fuzzer mutates valid data below the checksums. One run each of 10 minutes under ASan and UBSan, on a
share of one core, found nothing.

| Fuzzer | Executions |
| --- | --- |
| `frame_fuzzer` | 153,057 |
| `checkpoint_fuzzer` | 215,376 |
| `journal_fuzzer` (segments, records, archive files, recovery) | 266,868 |
| `history_fuzzer` (decoding, and the checker) | 295,269 |
