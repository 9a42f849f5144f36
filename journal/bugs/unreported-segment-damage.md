# Damage at the end of a segment was taken for a torn tail

**Found by** an independent, model-run test of stored data and the operator's tools, and the list of known limits.

**Symptom.** `journal list` and `match export` exited with 0 for a truncated last segment of an earlier run, and for a
flipped byte in the last batch of a killed node.

**Cause.** A run's first header did not state the synced size of its predecessor. Any invalid record past the last
stated size counted as torn.

**Fix.** At its start, the writer parses the previous segment and states that size. A record counts as torn only if one
of its sectors is all zeros or past the end of the file, which is what an interrupted write leaves. Zeroed sectors in
the last batch, and a truncation of the newest segment, still look like a power loss. Telling them apart needs a second
write per commit to another place, [except after a clean stop](truncation-after-stop.md).

**Cost.** A start reads one more segment, of at most 64 MiB. The format is unchanged.

**Test.** `DamagedSegmentTest.TruncationOfAnEarlierRunsLastSegmentIsReported` and
`FlippedByteInTheLastBatchOfAKilledNodeIsReported`. The remainder [was fixed later](truncation-after-kill.md).
