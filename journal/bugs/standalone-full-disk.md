# A standalone node served no result after a restart on a full disk

**Found by** an independent, model-run test of the storage.

**Symptom.** After a restart on a full disk, the API started only after 60 s, and every result then gave 503 until the disk
had space. It did not matter whether a log was open.

**Cause.** The store of a standalone node has a new id in every run. The node listed its archive files only after it had
written that id to `origins.two`. The process also waited for a recovery that could not finish.

**Fix.** If that write fails, a standalone node repeats it, but lists its files at once: none of them can belong to its
new store. With an unhealthy journal, the API starts after 5 s. A match with an open log stays `unavailable` until its
archive file can be written, as in a cluster.

**Tests.** `StandaloneTest.RestartOnAFullDisk*`, for which the simulator can now run a standalone node, and
`CommandLineTest.StandaloneNodeThatRestartsOnAFullDiskServesItsResults`.
