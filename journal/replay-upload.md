# Uploading the logs of matches

## Problem

A drain moved results, but not logs. In a trial of 0.4.0, 0 of 24 matches replayed after all nodes had been replaced. No one
replica has a match's whole log: a standby that joins later starts at a checkpoint, and a destroyed machine uploads nothing.

## Options

Only the last was built. The others were rejected by reasoning, and their figures are arithmetic.

| Option | Stored copies | Why not |
| --- | --- | --- |
| Upload whole journal segments | 3 | Segments mix matches, so a reader needs an index, and a lifecycle rule cannot follow a match. |
| Each replica uploads its log when it closes | 3 | If the three first replicas are destroyed one after another, at any time in the match, its start is lost. |
| Only the primary uploads | 1 | The standbys must learn what it has uploaded, which is a new protocol with its own failover cases. |
| Copy records in the journal's thread | 1 | An outage of the storage needs a second spool, and a restart needs the disk reader anyway. |
| **Every replica reads its journal, and uploads the parts that the bucket lacks** | 1 | Chosen. |

A term and a tick identify a frame, and parts end at fixed ticks, so the replicas derive equal keys without a message. A HEAD
request after a random delay is the only coordination. A race uploads equal content twice. The reader rebuilds an ordinary
journal, so `replay` and `match export` have no second code path.

## Measured

Real processes on loopback, Clang -O1, a busy machine, MinIO 2025-01-20, one run each.

| Run | Result |
| --- | --- |
| Two full arena matches of 123 s on three nodes | Each journal 29.7 MB. The bucket 25.6 MB in 14 objects. Uploaded 28.7 MB, so races added 12%. Without the HEAD request it would be 77 MB (extrapolated). |
| The uploader's own thread in that run | 0.36 to 0.40 s of CPU time per node, and 0.01 s in the HTTP thread. The short-lived threads of a batch are not counted. |
| 12 matches of 5,400 ticks on six nodes; one SIGKILL, then all six replaced with empty disks | 12 of 12 replayed whole, in each of two runs. |

The effect on tick delay was not measured. The uploader holds the current segment, up to 64 MiB, in memory.

## What failed

- Every signed PUT got `SignatureDoesNotMatch`. The HTTP client suppresses `Expect` with an empty header, and libcurl 7.88 signs
  that header without sending it. Signed requests no longer set it.
- Fixed boundaries alone leave up to 30 s of ticks only on the first replicas, which three quick failures destroy. So the
  primary also uploads its partial object when its standbys change. The next full object overlaps it, to keep the keys equal.

## Limits

The quota does not spare segments that await their upload: play matters more than replays. An alert fires after five minutes.
