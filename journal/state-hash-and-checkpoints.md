# The state hash and checkpoints

## What the hash covers

A standby that has diverged must be found before it is promoted, so the whole world is hashed on every
tick. Hashing a quarter per tick was considered and rejected for that reason. The hash also covers the
output of `Game::save`, because private state can differ for minutes before the world shows it, and it
chains over the previous frame's hash, so that one comparison proves that two logs share a history.

The test of 10,000 ticks of a chaotic float map gives one hash under GCC 12 at `-O0` and `-O3`, and Clang 19
at `-O1` and at `-O3 -mfma`. As a control, GCC with `-mfma -ffp-contract=fast` fails it.

## Cost

The step runs three times per match tick. In a profile of a replay, XXH3 was the largest item outside the
game. Real, `match_bench`, arena at its defaults; CPU time in microseconds, three alternating runs on a
loaded machine.

| Stage | Before | After | Change |
| --- | --- | --- | --- |
| Hash the world | 8.7, 8.4, 9.4 | 1.5, 1.8, 1.8 | Debian's `XXH3_64bits` is the SSE2 build; its dispatching entry point selects AVX-512. |
| Clear free slots | 2.3, 2.2, 2.2 | 1.7, 1.8, 1.7 | One mask per 64 slots instead of a loop over bits per column. |
| Decode a frame | 3.3, 3.8, 4.4 | 2.8, 3.4, 3.5 | Varints read without a span operation per byte. |
| Save a checkpoint after 20 s | 989, 768, 752 | 464, 567, 593 | zstd level -1 instead of 1. |
| Save one after 10 minutes | 2497, 2807, 3176 | 482, 806, 864 | See below. |
| A standby's whole step, game included, 36 replicas in turn | 61, 47, 52 | 47, 49, 53 | Within the noise in this series; an earlier one gave 44, 59, 30 against 35, 37, 28. |

The stages are timed with warm caches. The last row is the realistic one, and there the gain is much less
clear: with cold caches the hash also pays for lines that the game did not touch.

## Late checkpoints

A seed holds all events so far, and is made between the ticks of other matches. After 10 minutes that took
more than the whole 2 ms that a tick may be late.

1. Storing events in memory in their saved encoding, with zstd level -1: 1.3 to 2.1 ms, and 204 kB instead
   of 165 kB.
2. Hardly compressing the events (level -200): 309 kB, and no faster when timed by itself. The guess that
   zstd dominated was wrong: 58% of the time was page faults in five temporary buffers.
3. Reserving one buffer and using it twice: the figures in the table. With a heap that returns its pages to
   the kernel after each call, as when this benchmark runs alone, it still takes 1.8 ms.

The cost stays linear in the match's events. For matches of several hours, sending the events apart from the
state would be the next step. [That has been built since](event-history.md).

## Replay and export

Replaying a 10-minute match took 1.5 to 1.7 s before these changes and 1.2 to 1.7 s after, and most of it is
the game. Export takes 0.3 s, of which 0.1 s is the scan. Neither was worth more work.
