# Lists failed after one node on each machine had crashed

**Found by** an independent, model-run review of [the quorum for lists](list-omits-isolated-match.md), which had introduced it.

**How it showed.** Three machines ran two nodes each, as in a rollout. After a SIGKILL of the first node of each, every list got "a majority of the
machines does not answer", although all machines and the store did. That lasts until the killed nodes leave the list of nodes, after ten minutes.

**Cause.** Only the node with the lowest name stood for its machine in the `ListingCommittee`.

**Fix.** A list accepts any node of a machine. So that it still reaches a holder, a creation without the store needs all nodes of a machine.

**Cost.** While the store is slow or down, a creation calls every node of up to nine machines, and a machine with one failed node does not count for it.

**Tests.** `LossOfOneNodeOnEachMachineStopsNoList` and `OneNodeOfEachMachineConfirmsNoMatchThatAListOmits` of `IsolatedCreationTest`. Both fail without the fix.
