# Three protocols had changed since 746c1906 without a new version

**Found by** an independent, model-run test of the upgrade, before any release had the changes.

| Protocol | Symptom |
| --- | --- |
| Replication | A rolling restart did not extend its drains, so it aborted all six matches. |
| Client | A player of the other version connected, and never got a view. |
| Game process | With the old `libtickwire_server.so`, every creation failed without a hint at the version. |

**Cause.** The work treated 0.4.0 as the last release, since which each version had already been raised.

**Fix.** New versions, and the upgrade steps in the changelog.

**Test.** None runs the programs of 746c1906. The finder's cases were repeated with them.
