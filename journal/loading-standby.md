# A standby that follows before its level has loaded

## Problem

Nothing is released from one copy, and a spare got its seed only after `create_match` had returned. So a match that was down to one
replica stopped for a whole level load. With `standby_count = 1` that took one failure, which breaks the promise of 2 s.
[The first design](level-loads.md) had rejected a spare without a game, because the `World`'s layout comes from `create_match`.

## Options

| Option | Verdict |
| --- | --- |
| Keep a loaded spare in reserve | It is a second standby under another name, with its memory. Not built. |
| The spare stores the seed and the frames as bytes until it has a game | It would hold 10 s of state frames, up to 24 MB, answer no client, and need its own path to an archive file. Not built. |
| The seed carries the capacities, and the spare decodes it without a game | Built. The capacities are all that the layout needs. A match without an instance is the *outdated* state that a former primary already has: it applies state frames, journals, answers clients and archives, and cannot lead. |
| As before, but switch the match to state frames during the load | Not needed. Input frames are chosen only for cheap ticks, so they wait in the log and are simulated after the load. A switch would make the primary's other standbys load again. |

The seed is cut early only if the match has no working standby. Otherwise the spare still loads first, so that a node without the
map is never listed, and a listed standby normally means one that can lead. The loaded instance's capacities are compared with the seed's.

## Result

Simulated: two players, one standby, and a kill of the primary.

| Load | Failover gap before, ms | Now |
| --- | --- | --- |
| 3 s | 3,135 | 118 |
| 10 s | 10,127 | 112 |

The primary no longer answers probes during a stall, because it has no such stall. The checks excuse a wait for a load only if the primary fails while each
remaining standby may still be loading. They used to excuse it after any fault of a match with one standby.

## A failure

The first version stopped following when the load failed, as a diverged standby does. It still acknowledged frames, so the match was not stalled, and
its primary avoided every node with a failed load for the usual 30 s. Nothing was saved in that time, and the clients were then disconnected for their backlog of events.
A check on real processes, with a map that was missing for 3 s, found it. Such a standby now goes on journaling, and the search is as urgent as for a stalled match.

## What is left

If the primary fails while its only standby loads, play waits for the rest of the load. That is a second failure, with one exception:
with `standby_count = 1`, a handover for load makes the former primary of a game on state frames load again, and one failure in that time waits for it.
