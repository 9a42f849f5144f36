# A cluster of over 32 nodes omitted a confirmed match from its list

**Found by** a model-run review of [the first fix](list-omits-confirmed-match.md).

**Symptom.** A match with a generated id was missing from the list until one of its voters had reported it.

**Cause.** A large cluster asked its nodes for unreported matches only after the listing node had seen a failure of the store. That node cannot
see that others are slow, or lack the store.

**Fix.** Every first page asks all nodes, and the size limit and the time of the last failure are deleted. A node runs one search at a time.
The requests that arrive during it share the next one, and the records of all nodes go to the store together.

**Cost.** One call per node for each search. Making the creation wait for its row would be cheaper, but must give up in an outage, and then has the same gap.

**Tests.** `ListOfALargeClusterHasAMatchWhoseVotersLackTheStore`, `ListDoesNotShareASearchThatStartedBeforeItsRequest`.
