# Whose store is it?

## Problem

A holder deletes a copy without a record if the store's `continuity` covers the match's creation. Any store that was in
use at that time does. Real, two clusters of three nodes on one etcd, with a retention of 60 s: one was restarted for 5 s on the
other's prefix. One run each.

| Clusters | Copies left of 3, at 44952ff | Now |
| --- | --- | --- |
| Other keys | 0, without a log line | 3, and an `archive_error` for each |
| The same keys | 0 | 3 |
| Other keys, all data written by 44952ff, which the other cluster still runs | | 3 |

Back on its own prefix, the cluster served the result, and deleted it after the acknowledgement. The same trust applied to
a tombstone, and to an acknowledged or running record of another cluster's match with the same id.

## Options

Only the last was built.

| Option | Why not |
| --- | --- |
| Sign the proofs with the cluster key | Clusters can share keys, and keys rotate while a node is down. |
| Refuse to start on a store with another id | An emptied etcd has another id too, and the copies must be restored into it. The first node with wrong keys would lock out the others. |
| Copy the node's id into an empty store | A mistyped prefix would become a second store with the same id, and its own `continuity`. |
| One id per data directory, replaced at a change of store | Results from the time on the wrong store would be judged by the right one afterwards. |
| The id in each archive file | Release 0.2.0 takes a longer trailer for corruption, and a file that is recovered from a log has no id to take. |
| A random id in the store, and a file with the directory's current id and the exceptions by match | Chosen. It is written only when the store changes. |

## Rules that followed

- A record or tombstone that names the copy's replica is proof in any store, because replica ids are random.
- Restoring a record into another cluster lets that backend acknowledge it. So `identity` also holds fingerprints of its
  writer's keys, and a copy is restored only into a store that shares one and was not in use when the match was created.
- Files of 0.2.0 have no origin. Treating them as foreign would bring back matches that were acknowledged while their
  holder was down, so they belong to the first store with the node's keys.
- A store of 0.2.0 has no identity, and the first upgraded node writes one. It waits while any registered node rejects its keys,
  or it would claim the other cluster's store.

That last rule broke within the hour. The peer datagram's version was raised for a changed call, nodes of 0.2.0 no longer
sent rejections, and the third case above lost all three copies again. The same change would have let each release's sweeper
abort the other's matches as silent. The datagram itself was unchanged, so it is version 1 again: changed calls get new method
numbers, and the probe for a replica keeps its own. Real: five nodes of 44952ff and three new ones ran one match each for 30 s
on one prefix, without an abort.

Not covered: a node's very first start after the upgrade, on the prefix of a cluster that has the same keys, or that still runs
0.2.0 and is stopped.
