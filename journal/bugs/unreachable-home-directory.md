# TLS to PostgreSQL failed if the node could not enter `HOME`

**Found by** a [model-run trial of the manual](../new-reader-trial-0.5.md).

**Cause.** libpq ignores a missing `~/.postgresql/postgresql.crt`, but fails on any other error for that path.

**Fix.** If that directory cannot be reached and no setting names a certificate, the node names one that cannot exist.

**Test.** `PostgresTest.TlsWorksIfTheHomeDirectoryCannotBeEntered`.
