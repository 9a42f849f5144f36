# Failures that a match still does not survive in time

A model-run review argued that most of these have no safe fix. This entry records the check of each argument. Each has a
test in `FailoverKnownIssueTest` or `EventHistoryKnownIssueTest`.

| Failure | Why it stays |
| --- | --- |
| The primary and a standby fail together. | A tick is released on two of three replicas, so the survivor may lack one. Waiting for both standbys would be safe, but then each failure of a standby would stop play for a timeout and a write. |
| The primary fails during an etcd outage. | Two replicas cannot tell which of them may lead without a third party. |
| The primary fails while the record is deleted. | A removed standby looks like a listed one: two standbys that were cut off and replaced see the same as two whose primary has died, and their takeover would fork the match. Writing the claim with every proposal would fix the deletion of one key, at a second put per proposal. It was not built. |
| The primary fails while its only standby fetches older events or loads the level. | That is the second failure within the repair of the first. Not listing the standby would stop play for the whole repair. |
| `Game::restore` is slow or hangs. | The next tick needs the restored game. |
| The game crashes or hangs. | It runs in the node's process. |
