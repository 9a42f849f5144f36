# The checker

## Problem

The promises are checked by comparing what clients recorded with a replay of the journals. A density
run has 48 matches of 64 players, so about 6 million views of 1,000 objects, and a sweep has 100,000
small runs. The check must be cheap for the bots, fast afterwards, and able to fail.

## Comparing views

Storing views is out of the question (100 kB each), and reusing the codec's checksum would let a codec
fault hide itself. So the checker has its own hash: a weighted sum of an object's columns, mixed with its
id, and summed over the view. Because the inner sum is linear, the checker computes it once per tick for
the public, owner-only and group-only columns, and combines the three per viewer. That also makes it a
second implementation of field visibility; the tests compare it with `project_view`.

Real, `match_bench`, arena at its defaults, three alternating runs on a loaded machine, in microseconds:

| Version | One view, on a bot | 64 views of one tick, in the checker |
| --- | --- | --- |
| Loops over live objects, SSE2 | 8.3, 9.7, 12.9 | 104, 164, 175 |
| Loops over all slots, with run-time dispatch | 2.5, 3.3, 4.2 | 48, 71, 84 |

## Is an event on two disks?

Counting the copies at the end of a run proves little, since by then everything has been synced. A
power loss checks one instant per run. The simulated disk therefore records the time of every sync, and
the checker requires two machines' syncs before the *first delivery* of every event. Real runs only
count the copies.

## A false alarm

Sweep seed 8118 killed all nodes 36 ms after a takeover. The new primary had released ticks that no
disk held, and the newest journal ended in frames that the deposed primary had never replicated. The
checker compared the clients' views with those. For an aborted match, a view past the saved tick now
counts as checked if it agrees and as unchecked if not. Events get no such allowance.

## Limits

- Ticks that no surviving log holds are counted as `unchecked`, never as passed. Events are always
  checked, because every seed holds all earlier ones.
- A replica refuses a frame with a repeated or skipped input sequence. A server with that fault shows up
  as an aborted match rather than as `input_duplicated`; wrong content under the right sequence is
  classified by comparing the multisets of submitted and applied inputs.

`tests/scenario/checker_test.cpp` damages a faithful history in each way, and expects exactly the matching
kind of violation.
