# `match export` and `replay` mixed two matches with one id

**Found by** an independent, model-run test of the storage's leads, on real processes.

**How it showed.** An id was used again after its record had expired. `match export` printed the earlier, longer match, with
status 0 and no warning. A match that had once waited 5 minutes could not merge its own older events.

**Cause.** Logs and archive files were ordered by position alone, and told apart by estimates of their creation time.

**Fix.** The tools use only the sources of one [incarnation](deletion-by-inference.md), by default the latest.
`match export` names the others, takes `--incarnation`, and also reads orphaned and displaced files. Merges compare
incarnations. Only copies from earlier releases are still compared by time.

**Cost.** None at run time. Two matches of earlier releases with one id still count as one in the tools.

**Tests.** `CopyDeletionTest.BothMatchesWithOneIdCanBeExported` and
`PartialCopyTest.CopiesOfOneIncarnationAreMergedWhateverTheirCreationTimes`.
