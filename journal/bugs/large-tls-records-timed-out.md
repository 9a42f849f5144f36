# Replies of certain sizes timed out behind a TLS terminator

**Found by** a model-run review, and shown on real processes.

**How it showed.** With TLS records of 16 KiB, a list of 98 matches gave 503 in every attempt.

**Cause.** libpq read only a part of the last record, and the node polled the socket while the rest was in OpenSSL's buffer.

**Fix.** The node polls only if that buffer is empty.

**Cost.** None.

**Test.** `PostgresTest.ReplyOfAnySizeArrivesInLargeTlsRecords`.
