# Bugs in results that stay open

The table dates from the releases that used etcd. The README's [known issues](../README.md#results-and-stored-data) list what is open today.

| Bug | Why it stayed | Does it hold with the SQL store? |
| --- | --- | --- |
| Replicas that are cut off from etcd and from all other nodes report `running` after the abort. | From outside they look dead. Stopping them needs a lease, and so clocks, and would stop healthy matches in every etcd outage. | Changed. Replicas that reach each other keep playing, and a minority stops [before it can be aborted](bugs/minority-plays-after-abort.md). |
| A node that saw no revision after the backup denies a result until its holder's next round. | To that node, the restored etcd looks unchanged. Only other nodes could tell it. | Only for a [loss shorter than a heartbeat](#a-rollback-shorter-than-a-heartbeat), or one that no node has run through. |
| A node with an empty disk denies a result that is about to be restored. | It takes the store for a new one. Waiting would delay the first match of every new cluster by 3 s. | For chosen ids, until a node notices the loss or an operator starts recovery mode (A1). |
| A confirmed creation vanishes if all keys and its replicas' first tick are lost together. | The creation would have to wait for an fsync on two disks, so a stalled disk would block it. [One attempt failed](bugs/stop-before-first-tick.md). | No: `ConfirmedCreationOutlivesTheLossOfTheStoreAndOfPower`. |
| A result that was acknowledged after etcd's backup stays `unavailable`, unless a former holder [repeats the acknowledgement](bugs/lost-acknowledgement.md). | No copy is left to say so. The reader would have to ask each restarted member whether it lacks one. | No. The holders upload it again, [with its acknowledgement](bugs/acknowledgement-lost-in-restart.md). |
| `missing_nodes` is empty after disks were restored from backups. | Nothing outside those disks records how far they were. `may_lack_events` is set. | Yes (A3). |
| A power loss of the cluster loses the last acknowledged inputs and commands. | They are acknowledged from two memories. An fsync per tick would add its time to every view. | No, for commands and [for inputs](bugs/acknowledged-input-lost-in-power-loss.md). |
| Matches are aborted when etcd's revisions go back under running nodes. | A reused revision lets a removed member win a comparison, so continuing could give two primaries. | No. The store decides no record. |
| Three disks that are destroyed within 4 s lose a result. | A result has two or three copies, and a repair takes seconds. More copies only move the limit. | Only if the store lacks the result: `ResultOutlivesThreeDisksThatAreDestroyedWithinFourSeconds`. |
| A match is `not_found`, and its id is free, if etcd loses all keys while all its holders are down. | No running node and no key knows of the match, exactly as if it had never existed. Refusing every unknown id until all nodes are back is no fix: the list of nodes was lost too, and a destroyed one never returns. | For chosen ids, unless recovery mode is on (A1). |

The arguments below are about the present design. An [independent, model-run review](test-changes/fix-review.md#acknowledgements-on-disk-drains-and-the-journals-end) names designs that avoid three of these bugs. Those for [`may_lack_events` after a power loss](saved-tick.md#what-stays-open)
and for [an end on old disks](end-on-old-disks.md) were checked again, and no gap was found.

## A rollback shorter than a heartbeat

Node X registers the chosen id `m` at time T, and the store confirms it. The store then loses that commit, and node Y gets a creation of `m`.

| Run | Before Y's request |
| --- | --- |
| A | As above. X and the match's voters are cut off from Y and from the store since T. |
| B | X never got a creation. The same nodes are cut off since T. |

Y has had no answer from the store since T, so it and the store are equal in both runs. Y must create the match in B, because the loss of a few nodes must not
stop creations. It therefore does so in A. A shorter heartbeat only narrows the interval.

The proof needs the partition. Without it, Y could ask every node before each creation with a chosen id, which is 1,000 calls for one creation in the largest cluster.
It could also ask a few nodes that the id's hash selects, and that X has told. That is a second register of ids, which must survive changes of the node list. Neither was built.
A synchronous standby or a generated id avoids the case.

The store is not equal in both runs if its server has changed in one of them. [It now notices that](bugs/promotion-frees-id.md), and refuses the creation.

## Older events while both their holders are down

With one standby, the events before time T are on two disks. The standby's machine fails at T, and the primary's fails before it has sent them all to a third.
No running machine then has the unsent events, so none can serve them. Any design with two copies has this interval, which is the events' size divided by the link's rate.
A third copy before the first failure removes it, and that is `standby_count = 2`. The store cannot be that copy, because events are saved while it is down.
Not listing the new standby until it has the events would leave them as unreadable, and would also abort the match.

## Layouts that leave one machine for replicas

| Layout | Failure | Machines left that may host a replica |
| --- | --- | --- |
| Three machines and two `witness_only` nodes | Two of the three | 1 |
| Three machines in one zone, one in another, and a `witness_only` node | The first zone | 1 |

The last column does not depend on the choice of voters. Suppose that the remaining machine releases a tick. No other machine can have that tick, because a `witness_only` node stores no frames.
If the machine then fails, or is only cut off while the others return, a tick that players saw is lost or replaced. So play must stop with every choice of voters.
Storing frames on the witnesses would avoid that, but each tick would wait for a site that may be 300 ms away. An operator gets that by not setting `witness_only`.

## A witness that returns after its match was pruned

It keeps its entry, and repeats its report, until a prune moves the watermark past its return (`PrunedWitnessTest`). A restart of the node starts that wait again. Its reports create no row, and
its drain succeeds. It cannot forget the entry earlier: an old match whose row was lost looks the same, and needs that vote for its outcome.

## A list while a zone is cut off

Two machines lose the store and the other nodes, and the backend creates a match with a generated id on them. For the other nodes, that run equals one in which those machines
have failed. So either the creation or the list must fail. [A quorum now decides which](bugs/list-omits-isolated-match.md).

## Recovery mode while a node is down

The store has lost commits, node X is down, and all other nodes have reconciled. The backend creates the chosen id `m`.

| Run | Before the loss |
| --- | --- |
| A | A match `m` was created and has ended since the backup. The machines of its other replicas were drained and replaced, so only X retains it. |
| B | No match `m` was created. The same machines were replaced. |

The store and every running node are equal in both runs. A creation is wrong in A, so it must be refused in both. `NodeThatIsDownCanBeTheOnlyHolderOfAnId` builds run A, and
gets a second match if the mode ends early. [The first version](store-recovery.md#noticing-a-loss) waited for all but one machine, and failed in the same way.

A design that copies each id to k nodes again after every drain could ignore k - 1 silent nodes, and has the same two runs for k. It would be a second, replicated register of
ids, and was not built. `RecoveryModeKnownIssueTest` therefore stays, as a loss of availability and not as a wrong answer.
