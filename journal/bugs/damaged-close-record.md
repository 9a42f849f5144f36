# A damaged close record undid a standalone acknowledgement

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** After one byte of a stopped standalone node's segment was flipped, the node offered an acknowledged result again,
at 4 of 116 offsets.

**Cause.** A standalone node has no store that outlives it. Once the copy was deleted, only the log's close record kept the
recovery from making it again. For a log of a killed run, only the header of a later segment did, so a flipped byte there had the
same effect.

**Fix.** Before an acknowledgement, the node appends the copy's replica id and range to a file `closed-*.twc`. The recovery skips
a log that such an entry covers whole. This costs a standalone node one fsync per acknowledgement. A second close record in the
segment would not have covered a damaged segment header.

The node writes no entry if its disk is full or the copy's header is corrupt, and has none for the acknowledgements of earlier
releases. These still depend on the close record alone.

**Tests.** `DamagedCloseRecordTest`, whose two tests with damage fail without the fix, and `ClosedLogListTest`. On real processes,
none of 117 offsets brings a result back.
