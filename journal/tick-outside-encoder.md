# The tick outside the encoder and the sessions

## Problem

The round trip to the game, state frames, replication and the journal took about 450 of a match tick's 1,700 us. The aim was to remove 200 us.
**It was missed: the changes below remove about 25 us from a full match, and 16 to 70 us from a small one.**

All figures are real, in microseconds per match tick, from a Zen 5 VM that was also compiling. Totals are from
[two clusters on one core](game-round-trip.md#method), and parts from `perf record -e cpu-clock`.

## Where the time goes

One profile of three one-core nodes at 9271e1fb, with DWARF stacks. The full matches were 24 of the arena. The small ones were 90, with 4 players, 90 moving
objects and state frames. The scenario's own totals were 1,341 and 349 us.

| Part | Full | Small | Floor for a full match | Source of the floor |
| --- | --- | --- | --- | --- |
| The game's own tick | 40 | 12 | 22 | `state_frame_bench`, warm |
| Two process switches | 28 | 22 | 19 | [The signal](game-round-trip.md#the-signal) |
| Request, response and their validation | 40 | 16 | 10 | Estimated: two copies of 72 KB, and the inputs |
| The primary's frame, hash and copies | 30 | 7 | 8 | `state_frame_bench`, warm |
| Two standbys apply it; three histories | 39; 12 | 13; 3 | 25; 8 | The same; estimated |
| System calls for peer datagrams | 92 | 58 | 55 | Estimated: three sends and four receives without a wake-up |
| Replication's code, with the cipher | 63 | 31 | 15 | Estimated |
| Sleeping and waking | 14 | 16 | 0 | None on a saturated core |
| Journal thread | 50 | 20 | 13 | 0.17 commits of 74 us, [`journal_sync_bench`](journal-sync.md) |
| Total | 408 | 198 | 175 | |

No function has more than 17 us. Most code takes two to three times as long as in a warm loop, because an encode and its sends evict the core's caches
between two uses.

## Each change alone

Each gain is the difference of the functions that the change touches, in two pairs of profiles.

| Change | Gain | Remark |
| --- | --- | --- |
| A frame's inputs as a table of fixed-width cells (bdf8b7c5) | 5 to 6 | The arena's state frame has 1,617 bytes instead of 1,947, and its input frame 613 instead of 943 |
| Vector instructions to clear free slots and to validate generations (02179fac) | 3 to 6 | |
| The saved bytes are hashed only after a change (2e88f277) | 0.5 to 4 | |
| The journal reads the free space twice a second, and keeps its oldest open segment (2aaa7b51) | About 4 | The removed calls in the first profile. Another program that fills the disk is noticed up to 0.5 s later |
| The game copies its saved bytes and relevance masks once instead of three times (bd56f075) | 4 with a custom rule | Not visible without one |
| Prefetching a replica, shared buffers, the newest event's tick beside the log, and no update after an fsync that nothing waits for (9271e1fb) | 4 to 10 | Not separated. The event log alone fell from 7 to 1 us |

| Matches | Before | After, at the same time |
| --- | --- | --- |
| 64 players | 2,187, 2,095, 1,699, 1,742, 1,734, 1,575 | 2,117, 2,043, 1,690, 1,745, 1,732, 1,555 |
| 8 players | 1,022, 1,082 | 1,006, 1,050 |
| 8 players and 90 moving objects | 780, 791 | 710, 749 |
| 64 players and a custom rule that costs nothing itself | 1,898, 1,909 | 1,982, 1,840 |

The first two runs had the profiler on. A custom rule adds about 15 us to the round trip: 4 to copy its 20 KB of masks out, and 9 and a copy in the worker.

## Tried and not kept

| Attempt | Result |
| --- | --- |
| Entries of the world delta with fixed widths in groups of 16, instead of exponential-Golomb codes | Writing 15.4 against 15.8, applying 15.1 against 15.9. The arena's delta was 3% smaller, and that of `float_physics` 8% larger |
| Inputs as one bit string, with a base value for each column | Half the bytes of the varints, but 8.3 us to write against 6.3, and no faster to read |

**The wrong guess** behind both was that the chain from one code's length to the next code's position limits these loops. Removing it gained nothing. The
probable limits are the number of instructions on a shared physical core, and cold code. This VM has no counters to confirm that.

## What stands in the way of more

None of these was built. The gains are computed from the profile.

| Option | Gain | Price |
| --- | --- | --- |
| The second standby acknowledges every second frame | 12 to 17 | A release waits for one standby instead of the faster of two, which adds view lag. Failure detection reads the same acknowledgements |
| A standby reports its fsync with the next acknowledgement | About 10 | An event waits another tick if the first acknowledgement lacks it |
| A standby builds its tick history only at a takeover | About 14 | 1.5 to 3 ms per match in the failover gap |
| No read of the sentinel block after each commit | About 10 | An event could count as saved in a file that an older copy has overwritten |
| A commit starts 12 ms after its first event, not after the last commit | About 8 | More events come close to their tick's deadline |
| The `World` in the shared memory | 6 to 9 | An allocator with state in a public type |
| The primary swaps two worlds instead of copying one | 3 | An allocation per tick on a worker with different layouts |

Together they are about 70 us. The largest part of a small match is its peer datagrams, so its next gain needs matches that share their ticks' phase and their standbys.
