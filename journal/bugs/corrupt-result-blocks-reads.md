# Reads of a corrupt result blocked all other results

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** A standalone node had a journal of 3,996 MiB and one archive file with a corrupt header and no log. Six readers
retried after each 503. None got `data_loss` in 40 s, 8 of 8 reads of an intact result got 503, and the node read 137 GiB.

**Cause.** [An earlier fix](standalone-denies-lost-result.md) made each attempt of a request scan the whole journal, on the
only archive thread, to learn whether the file can be rebuilt. Each retry of the rebuild scanned it too, and a rebuild after a
restart scanned it twice.

**Fix.** Requests read no segment. They get `unavailable` until the rebuild has run, and then use its outcome, which
`LostCopyCache` keeps. A failed scan is repeated only after a read error, or for a new corrupt file.

**Tests.** `StandaloneLostCopyTest.RequestsAndRetriesDoNotScanTheJournalAgain` and
`StandaloneTest.RebuildAfterARestartScansTheJournalOnce` count the bytes read, and fail without the fix.

**Still open.** In the same case on real processes, the node now reads 3,996 MiB, and all six readers get `data_loss` after
6.7 s on a loaded machine. That one scan still blocks the archive thread: 1 of 5 reads of the intact result got 503. Each corrupt
file takes its own scan. A fix needs a scan in parts or on another thread, which was not attempted
(`RebuildKnownIssueTest.OneCallDoesNotReadTheWholeJournal`).

**Later.** [The scan now runs in parts](../drain-and-damaged-files.md).
