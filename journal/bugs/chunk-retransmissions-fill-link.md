# Retransmissions of a result's chunks filled a slow link

**Found by** an independent, model-run test of the drain, on real processes.

**Symptom.** The three holders of a 4.5 MB result were drained together, while `tc htb` limited the links to the two other nodes
to 2 Mbit/s. No copy arrived, and all three exited with status 3. They logged `archive_error` and kept their files.

**Cause.** A target repeated its request for a chunk after 20, 60 and 140 ms and then every 160 ms, and each repetition made the
source send all 32 KiB again. One chunk occupies such a link for about 140 ms, so the duplicates queued up in front of the next
chunk, which was thus requested even more often. Once a chunk needed 2 s, the transfer was abandoned.

**Fix.** If a chunk is incomplete 20 ms after its request, the target makes a small call to the source, and repeats the request
only after the answer. That answer queues behind the chunk, so whatever is still missing by then has been lost. The small call is
one that earlier releases answer too. The fetch of a standby's older events has responses of the same size, but reduces that size
after a timeout, and is unchanged. So are the reads of event pages.

**Result.** Both copies arrived in six of six runs of the same drain. Two of them showed [a second bug](repeated-fetch-request.md).

**Cost.** A lost datagram is repeated only after a round trip. In the link model of the tests, with 10% loss, concurrent transfers
of 3.3 MB each take:

| Round trip | Transfers | Before | After |
| --- | --- | --- | --- |
| 2 ms | 8 | 7.4 s | 8.0 s |
| 100 ms | 100 | 17 s | 33 s |
| 200 ms | 100 | 27 s | 61 s |

None of them failed, but a longer round trip leaves fewer attempts within a chunk's 2 s.

**Tests.** `CopyChunkFetchTest`. Its three tests with a slow link fail without the small call.

**What remains.**

- A target of 0.3.0 still repeats its requests, and the source cannot tell them from those for lost chunks
  (`CopyChunkFetchKnownIssueTest`). With 9 MB at 20 Mbit/s, the holders exited with 3 after 71 to 86 s, although both targets
  had a copy by then (one run, before the second bug's fix).
- A queue that is smaller than a chunk drops the end of every transmission, so the chunk never arrives
  (`ThrottledDrainKnownIssueTest`, in the simulator only). A fix needs paced shards, or requests that name the missing ones. Neither
  has been attempted.
- A chunk must still arrive within 2 s. By calculation, each concurrent transfer needs about 150 kbit/s
  (`ChunkArrivesAt100KilobitsPerSecond`). In one real drain at 100 kbit/s, no copy arrived. A fix has not been attempted. It needs more
  than a longer timeout: the holder's polls of 1 and 5 s wait in the same queue, and a dead source would occupy its target for longer.
