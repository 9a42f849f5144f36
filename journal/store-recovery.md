# Noticing a restore, and what a drain owes to one

**Problem.** On real processes, every path around a restore lost a result or gave a wrong answer: a restore without recovery mode
gave 404 and a second match, a restore with it counted passes of the previous database, and a retired node took the only copies
that were newer than the backup. The figures below are calculated unless marked otherwise.

## Noticing a loss

| Option | Cost | What it notices |
| --- | --- | --- |
| Search all nodes before each creation with a chosen id | 1,000 calls per creation with 1,000 nodes | Any loss, if the holders answer |
| A node that finds its own row missing starts recovery mode | None | Any loss, but after up to 4 s. The test's creation came within milliseconds. |
| A commit counter in the store | Every transaction updates one row | Any rollback |
| **The node's last confirmed heartbeat must be in the store, and the second option** | One query per heartbeat and per lookup without a row | A rollback beyond one heartbeat at once, and any other loss at the next report |

The heartbeat's row already has its time, so no table changes. `is_recovering` is 2 in the automatic mode, which earlier programs read
as true. A wrong detection, as after a step of the store's clock, costs one reconciliation and no answer.

**Who ends the mode.** The store's table of nodes is as old as the backup, so it cannot tell when all have reconciled. A node
compares the reconciled names with its own list. The first version waited for all but one machine, on the wrong guess
that every match is on two. A model-run review drained two of three holders and stopped the third, and got a second match. It now waits
for every listed node. A node that returns even later finds its heartbeat or its rows missing, and starts the mode again.

## Drains

| Option | Verdict |
| --- | --- |
| Copy the retained files to another node | That is the replicated archive which the store replaced. |
| Wait for every acknowledgement | One result that the backend cannot settle would fail every rolling restart of its three nodes for a day. |
| **Wait for the acknowledgement, unless an active replica's node verifies a whole copy** | No data moves. A node relies only on one that is not stopping, so two never rely on each other. |

## The owner of an id

Reading the row for each request with a chosen id would make tokens and commands wait for a silent store. An owner changes only
after a prune or a loss. A prune needs a finished match, whose lookup reads the row anyway, and a loss starts recovery mode. So the
cache stays, and those two events overrule it.
