# A deposed primary released the events of its own fork

A model-run review of the replication predicted this, and an independent, model-run test showed it on real processes.

**How it showed.** A primary was cut off, and its successor finished the match while etcd was restored from a backup. When
the link returned, the former primary sent its client 3 to 13 events of ticks that no other replica had.

**Cause.** A replica that finishes without a record edits its copy of the configuration, but keeps the revision. Its
replies carried that copy as if it were committed. The former primary was not listed in it, but stayed because the end
reason named a lost record. The phase `ended` then raised both watermarks to the end of its own log.

**Fix.** A replica sends only the value that it read from etcd. A replica that is not listed stays only for an abort, which
raises no watermark. Either change alone removes the case.

**Cost.** None.

**Tests.** `DeposedPrimaryTest` has one for each half.
