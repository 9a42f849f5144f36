# Bugs in results that stay open

These decisions date from the releases that used etcd. The README's [known issues](../README.md#results-and-stored-data) list what is open today.

| Bug | Why it stays |
| --- | --- |
| Replicas that are cut off from etcd and from all other nodes report `running` after the abort. | From outside they look dead. Stopping them needs a lease, and so clocks, and would stop healthy matches in every etcd outage. |
| A node that saw no revision after the backup denies a result until its holder's next round. | To that node, the restored etcd looks unchanged. Only other nodes could tell it. |
| A node with an empty disk denies a result that is about to be restored. | It takes the store for a new one. Waiting would delay the first match of every new cluster by 3 s. |
| A confirmed creation vanishes if all keys and its replicas' first tick are lost together. | The creation would have to wait for an fsync on two disks, so a stalled disk would block it. [One attempt failed](bugs/stop-before-first-tick.md). |
| A result that was acknowledged after etcd's backup stays `unavailable`, unless a former holder [repeats the acknowledgement](bugs/lost-acknowledgement.md). | No copy is left to say so. The reader would have to ask each restarted member whether it lacks one. |
| `missing_nodes` is empty after disks were restored from backups. | Nothing outside those disks records how far they were. `may_lack_events` is set. |
| A power loss of the cluster loses the last acknowledged inputs and commands. | They are acknowledged from two memories. An fsync per tick would add its time to every view. |
| Matches are aborted when etcd's revisions go back under running nodes. | A reused revision lets a removed member win a comparison, so continuing could give two primaries. |
| Three disks that are destroyed within 4 s lose a result. | A result has two or three copies, and a repair takes seconds. More copies only move the limit. |
| A match is `not_found`, and its id is free, if etcd loses all keys while all its holders are down. | No running node and no key knows of the match, exactly as if it had never existed. Refusing every unknown id until all nodes are back is no fix: the list of nodes was lost too, and a destroyed one never returns. |
