# Refused requests took effect, and nodes failed to answer for a match

**Found by** independent, model-run tests of the backend API and of large fleets, and the last two by model-run checks of the
manual. Tests without a suite are in `RequestAnswersTest`.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| An `end` or a creation took effect after `resource_exhausted`. | The router returned the refusal of a repeat while the first attempt was pending. A retransmitted `end` could also be queued after its first copy was refused. | After an unknown outcome, a refusal becomes `unavailable`. Each call of `end` is executed at most once. | `RefusedEndHasNoEffect` |
| A repeated creation that stated a default got 409. | The hash covers the parameters as sent. | The record says which defaults the first request stated, and a worker of the match's build hashes the repeat with those. Normalising the stored hash would make nodes of 0.3.0 refuse identical repeats. Archive files lack the field. | `RepeatedCreationMayStateOrOmitADefault` |
| Without etcd, most tokens failed in a large cluster. | Each worker has its own cache. | A worker asks the others on its machine. | `NodeWithManyWorkersIssuesTokensWithoutTheStore` |
| Without etcd, no match of another build was found. | A worker knew only its own build. | In a small cluster, the sample's request lists all builds. A first attempt used a request of its own, which added load on etcd and made two seeded tests fail. | `NodeDiscoveryTest.NodeOfAnotherBuildIssuesTokensWithoutEtcd` |
| Event pages failed at 10% loss. | One lost datagram loses a page of 64 KiB. | Timeouts lower the limit to 500, 16, 4 and 1. This was [replaced](short-pages-after-timeouts.md). | `EventPagesArriveDespiteLossBetweenNodes` |
| Lost matches stayed `running` after a power loss. | No worker swept in the first half of its interval. | The earliest first sweep is after at most 1 s. | `LargeFleetLooksForLostMatchesSoonAfterItsStart` |
| A loading standby looked ready. | The status had only the record's list. | `progress.ready_standby_nodes`, through a new call. | `StandbyReadinessTest.StatusTellsALoadingStandbyFromAReadyOne` |
| A node replaced its namesake's registration. | It took any record under its key for that of its earlier run. | It probes the record's owner first, and never deletes another's record. | `NodeDiscoveryTest.NodeWithAUsedNameReplacesNoRegistration` |
