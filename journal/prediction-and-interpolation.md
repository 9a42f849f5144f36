# Prediction and interpolation

## The problem

Views are exact and never extrapolated, so everything that makes a game feel immediate and smooth has to
be a separate output. The targets: at most 2% of views correct the local player at 10% burst loss, and the
drawn time is within 100 ms of the server at p99 on a near link.

## What counts as a correction

The usual method stores the predicted state after every input and compares it with the view that includes
that input. Here the client resimulates on every view and compares the result with the previous
prediction of the same inputs. That needs no history, gives exactly the difference that smoothing must hide,
and does not count an error that later inputs cancel. The price is one copy of the world and a
resimulation for every view, also when nothing was wrong. Skipping it when the avatar matches would be
wrong for games whose movement reads other objects.

The server never skips or invents an input, so loss alone causes no correction: the test game has none in
20 s at a 200 ms round trip and 10% burst loss. The arena has corrections in 0.49% of its views in `peak` (simulated).

When more than 64 inputs are unconfirmed, the oldest 64 stay applied and the avatar stands still. Dropping
back to the view instead would move it a second into the past and then forward again.

## Predicted spawns

`apply_input` creates a projectile, but the game's `step` moves it, and `step` does not run on a client. So
a predicted projectile would hang in the air for a round trip. The client therefore moves the player's own
spawns by the schema's motion model, confirmed or not, so that confirmation causes no jump.

The first version moved them after each resimulated input, as the server does. That was 1.6% of the
benchmark's profile with 63 players. With one player, who owned all 1,200 projectiles, it took more time than
decoding (9.5% of the profile against 5.6%, after a first attempt that only cached the column pointers).
So d732954 moved each object once per view, in closed form. That gave [wrong predictions](bugs/resimulated-spawn-motion.md), and was undone.

## The interpolation delay

Simulated: the test game, 144 frames per second, 300 s per row. Render age includes the one-way delay. A
starved frame is one that had to hold the newest view.

| Link | Rule | Render age p50 / p99 | Starved frames |
| --- | --- | --- | --- |
| 60 ms, 2% uniform loss | At most two ticks | 69 / 69 ms | 0.75% |
| | Covers 90% of views | 65 / 67 ms | 1.37% |
| | **Covers 99%** | 78 / 81 ms | 0.11% |
| | Covers all, up to 100 ms | 82 / 126 ms | 0.02% |
| 100 ms, 10% burst loss | At most two ticks | 90 / 124 ms | 6.58% |
| | Covers 90% of views | 86 / 124 ms | 7.57% |
| | **Covers 99%** | 131 / 147 ms | 0.71% |
| | Covers all, up to 100 ms | 151 / 157 ms | 0.08% |

The customary two ticks stutter in one frame of 15 under burst loss. Covering everything misses the 100 ms
on the near link. 99% is the default, and the share is an option because a competitive shooter may prefer
to see 40 ms earlier.

The quantile is over views, not frames. Over frames, a failover of 250 ms would be 3% of an 8.5 s window,
and would hold the delay at its maximum for that long. Over views it is one sample in 512.

## Drift, steps and freezes

`client_test` runs these on virtual time against real sessions: a client clock that is 0.5% fast or slow for
ten minutes, a round trip that steps from 40 to 200 ms and back, a client that freezes for 5 s, and a
blackout that fills the input queue. The drawn time is an offset from the estimated server clock, not a clock
of its own, so there is nothing to catch up after a freeze.

The drift test also found a fault outside the client. With the fast clock the server sent 34,955 of 36,000
snapshots on a clean link, against 35,991 with the slow one: its link estimator took the drift for a growing
queue. That is fixed (79d50ce), and the test now counts the views.

## Cost of applying a snapshot

The target was 30 us, and **it is missed**: `client_bench` measures a median of 60 to 68 us with 63 clients
taking turns on one core. The machine had two to three times more runnable threads than cores, and no figure
from an idle machine exists. The memory target of 4 MiB holds, at 3.2 MiB.

Thousands of bots on one machine are limited by memory bandwidth, and copies of whole worlds were the
largest entry of the profile, at 14%: one in the decoder and one for prediction. Options for the second:

| Option | Outcome |
| --- | --- |
| Predict in the view, and undo | Not built: the view and the prediction must be readable together. |
| Copy a type on its first write | Not built: it puts a branch into every write on the server, and one shot copies all projectiles. |
| Copy only types with predicted fields | Not built: it silently breaks movement code that reads walls or pickups. |
| The game marks the types to omit (d6af311) | Chosen. |

It gained less than expected. Copying fell from 14% to 10% of the profile, but the player's own projectiles
now cost 3%, because an object is spread over one cache line per column. Alternating runs, mean microseconds
per snapshot: 95, 91, 92 and 111 before; 86, 83, 88 and 92 after. Most of what remains is decoding.
