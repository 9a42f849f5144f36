# Filtered lists failed in a LATIN1 database

**Found by** an independent, model-run test of deployment reports, and by a model-run review.

**How it showed.** Each list with a filter gave 503.

**Cause.** The upper bound of all ids was U+10FFFF, which LATIN1 lacks.

**Fix.** Ids are ASCII, so the bound is the character 127.

**Cost.** None.

**Test.** `PostgresTest.FilteredListWorksInALatin1Database`.
