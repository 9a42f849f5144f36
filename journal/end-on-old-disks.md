# Why `ended` can become `aborted` when all its disks are rolled back

An independent, model-run test copied the disks of a match's two voters, stopped the store, ended the match, and restarted both nodes from the
copies. The clients had been told `match_ended`, and recovery then published `aborted`. This is no fix, but an argument that none exists. An independent, model-run review agrees with it.

## The argument

Let T be the time of the copies. Consider two runs that are equal until T, and in which the store is unreachable from T on.

| Run | After T |
| --- | --- |
| A | The match ends, and that is published. Both nodes stop, and restart from the copies. |
| B | Both nodes lose power at T, and restart from their own disks. |

At the restart, every disk, the store and every clock are equal in both runs. Only clients and the backend have seen a difference, and nodes
cannot ask them. So the nodes act the same in both. Three promises then cannot all hold:

1. A match ends without the store, which allows run A.
2. A power loss gives each match an outcome once its voters are back. In B that cannot be `ended`, because the game has no result.
3. A published outcome is final, so A must not give `aborted`.

## What was considered

| Change | Why it is no fix |
| --- | --- |
| Publish `ended` only once the store has it. | It gives up the first promise: every outage of the store would hold all players at their last tick. A store that is restored with the disks brings the case back. |
| Recover only to `unresolved`. | It gives up the second promise, after every power loss. |
| Write the end to further nodes. | A match already has as many voters as there are machines, up to five, and one current disk suffices. The case has no third machine. |
| A counter of each disk in the store. | The store is unreachable from T on, so it has the same counter in both runs. |
| Detect a copy by its inode numbers or birth times. | It would pass the test, which uses `cp`, but a volume snapshot keeps both. It would also leave matches unresolved after a correct move of a data directory. |
| A monotonic counter in hardware. | It separates the runs, but VMs and containers rarely have one that stays with the disk. |

What can be promised, and is: the recovered result has `may_lack_events`, and the end holds if one listed disk or the store has it.
`OldDisksTest` shows the case.
