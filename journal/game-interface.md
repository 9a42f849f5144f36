# What a shooter needs from the game interface

## Problem

A trial shooter on 0.4.0 found four gaps. A level that took 3 s to load in `restore` made a failover take 3,105 ms instead of 106.
AI players had no `PlayerIndex`, so they needed a second entry into the movement code. A bytes field held 63 bytes, one less than
a player id. And a new server-only field refused every older client. All figures below are simulated unless marked.

## Level changes

| Option | Verdict |
| --- | --- |
| `Game::load_level` on a thread | It would race with the ticks, and a standby's unused instance would not know which levels to free. Not built. |
| **A free function returns an object that Tickwire holds** | No shared state. An instance keeps only the current and the requested level. |
| Standbys report their loads in the replication acknowledgements | A new field in every acknowledgement, for something that happens once in minutes. Not built. |
| **The primary asks them every 100 ms** | No change to replication. A new primary simply asks again. |
| A standby is not promotable during a preload | A failover during the load would wait. Not built. Only the lack of the *current* level makes a standby outdated. |

With a load of 3 s on each replica, the longest gap between views is below 40 ms during the load, and below 250 ms for a failover
during or after it (the bounds of `LevelChangeTest`). The worker polls a load once per tick, and not by a timer: a request that
became due between the choice of a task and its run would have found the game busy, and failed an input frame.

## AI players

| Option | Verdict |
| --- | --- |
| Indices after the spectators' | A wider viewer mask, another capacity in the handshake, and no replacement by a client. Not built. |
| The game adds a player within its tick | Seat changes would become outputs of a frame, with a new stored format. Not built. |
| **The game asks, and the next frame has ordinary seat changes and inputs** | Standbys, journals and replays need nothing new, and the AI need not be deterministic. A failover with state frames loses one tick of requests, so the count is declared in every tick. |

## Arrays and long strings

The codec's records have at most 64 columns, and each changed object codes all of its type's columns.

| Option | Verdict |
| --- | --- |
| Raise the column limit | A 1 KiB string would add 257 values to every position update, and the codec's column sets have 64 bits. Not built. |
| A reliable side channel | It would not belong to a tick, and would need its own relevance, failover and replay. Not built. |
| **Extra types with the parent's slots** | No change to the codec, the deltas or the checkpoints. The end of a tick copies the parent's alive bits, generations, owners and groups, and each view copies its mask. |

The costs: a page uses one of the 64 types, its unused capacity costs CPU time like any type's (not measured), and a server-only
page is part of the client's layout, so it changes the client hash.

## Server-only fields

Snapshots already coded only the other columns, in their order. So only the handshake's hash had to leave those fields out, with
the column numbers of motions and positions counted again. Checkpoints keep the full hash, so stored data opens as before.
