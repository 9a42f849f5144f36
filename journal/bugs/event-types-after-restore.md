# A restore lost the event types of a build that was newer than the backup

**Found by** an independent, model-run test of the store.

**How it showed.** The results returned, but `is_decoded` gave 409, permanently once the build's nodes were gone.

**Cause.** Only a running node wrote its own build's types to the store, every five minutes.

**Fix.** A node keeps the types of each build in its journal directory for as long as it has a match of that build. It writes all
of them at its start and in recovery mode. Its reconciliation and its drain wait for that. The timer is gone.

**Cost.** One small file per build, in a new format. Files of a build that ran only before this change have no types on disk.

**Tests.** `EventTypesOfAReplacedBuildReturnWithItsResults`, `EventTypesOfABuildWithoutResultsAreDeleted`.
