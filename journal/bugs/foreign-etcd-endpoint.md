# One endpoint of another etcd cluster aborted healthy matches

**Found by** an independent, model-run test that followed leads from a review of the code.

**Symptom.** An empty etcd started at one listed endpoint. During a pause of the real etcd, repeated requests reached
it, and two of six matches were aborted because their records seemed lost.

**Cause.** Only `doctor` compared cluster ids.

**Fix.** `EtcdClient` reads the cluster id of every reply, and fails the attempts of a member that is not in the
selected cluster. `ClusterSelector` selects the id that a majority of the endpoints reports, and keeps it while there is
no majority. A starting node sends no request until a majority agrees or every endpoint has been tried. It then needs
half of the endpoints, and most of those that answered, in one cluster. Otherwise it uses none, and `/readyz` names the cause.

The first version took any cluster that was the only one to answer, and none if two answered without a majority. An
independent, model-run test of the core broke both rules. Nodes that started before their own etcd confirmed
acknowledgements in the foreign one, and deleted the copies. With one member down, a restarted node used no endpoint.

Keeping the first id for ever was rejected. The wrong endpoint may answer first, and a restored etcd has a new id.

**Cost.** Without a majority of answering endpoints, a node's start waits up to 3 s longer. After a restore, running
nodes resume only once a majority of the endpoints has answered.

**Limits.** With just two endpoints, a node that starts while only the wrong one answers uses it. Two etcd clusters
that were created with the same peer URLs and token have the same id.

**Tests.** `EtcdClientTest.MemberThatMovesToAnotherClusterIsIgnored` and the six tests after it.
