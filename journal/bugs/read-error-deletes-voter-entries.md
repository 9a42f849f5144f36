# A read error at one start deleted the voters' entries for good

**Found by** an independent, model-run test of the runtime. A standalone node was killed, started once while its newest segment gave `EIO`, and started
again without the error. In 4 of 5 runs the API then served one event fewer than before the kill.

**Cause.** A start that cannot read the newest segment knows no voter's entry. Its first segment began with an empty snapshot of the entries, and later
starts read only that. So the match's voter never reported, and the match stayed `unresolved` in every run, although its log was intact. The event was
in the store, but after the log's last record of `saved_tick`, where the events of an unresolved match end without a `result_revision`.

**Fix.** After a read error the snapshots name the unread segment, and each later start tries to add its entries. They are still the newest, because a
run without an entry can neither change it nor report for it. The name is stored as the entry of voter 0, which an earlier program ignores.

**Cost.** One more read of a segment at each start, until it succeeds or the segment is deleted. The voters stay silent until that start.

**Rejected.** A refusal to start would let one bad sector keep all readable results of the node from the store.

**Test.** `VoterEntriesTest.EntriesReturnWhenTheirSegmentIsReadableAgain`.
