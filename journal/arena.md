# The arena as a workload

## The problem

Every figure of this project is measured on the arena, so it must be as hard as a real 64-player
shooter, equally hard at every moment and for every seed, and cheap: it runs three times per tick.
The target was a synthetic model with 2,000 objects, of which at least 1,900 move in each tick and
at least 900 are in a view. Projectiles start at players, balls get a new velocity at each bounce,
drones steer at random on every axis, and view angles change in every tick.

## Density

In the model, each player runs towards a uniformly random point and picks a new one after about
half a second. That is a walk with a drift towards the centre, so it has no useful steady state:
the model's 970 visible objects belong to its seconds 5 to 15. A ten-minute match on those rules
would end as one crowd. This was reasoned from the rule, not run.

Each player, ball and drone therefore has a fixed home and picks goals within 16 m of it. Homes come
from a low-discrepancy sequence of the index, not from the match's generator, so that the density
does not depend on the seed. 30% are in the hotspot, and the rest in a central square. Its side was
tuned on the mean number of objects in a view, without the 64 scoreboard rows:

| Side, as a share of the arena | Visible objects, seeds 1 to 3 |
| --- | --- |
| 0.72 (the first guess) | about 740 |
| 0.60 | 953, 950, 945 |
| 0.56 | 1,036, 1,036, 1,025 |
| 0.52 | 1,122, 1,113, 1,132 |

The choice is 0.61. `tests/arena/workload_test.cpp` holds the mean between 900 and 980, so the world
can become neither easier nor much harder unnoticed. A scenario's report counts the scoreboard too,
and shows 981.

## Event rate

Kills and pickups arise from play, so their rate would follow the player count. Two alternatives
were rejected without building them:

- Filler events have no effect on the world, so a lost one would change nothing that a test sees.
- Scaling damage until the rate is met gives four players 10 deaths a second. A client can predict
  neither its death nor its respawn, so 8% of its snapshots would be corrections.

The arena has a token bucket instead. When it is empty, hits do not kill and pickups cannot be
taken. When it fills, pickups are dropped in front of players, in proportion to the surplus. The
tests measure 20 ± 2 events/s with 1, 4, 64 and 128 players. Spawn protection of 3 s bounds deaths,
and 0.5% of the snapshots in `peak` are corrections (simulated).

## A player moves only with an input

The usual alternative repeats the last input when one is missing. At 10% burst loss that makes a
correction of nearly every burst. Holding the player still keeps the prediction exact, at the price
of a short stop and a catch-up on other screens, and of some bytes for those.

## CPU time

`arena_bench` applies frames of 64 bots on a standby, with the state hash and the rewind history.
Old and new were run alternately on a machine with other load, so the spread is wide (real, us of
CPU time per tick):

| Change | Before | After |
| --- | --- | --- |
| Exclude projectiles above head height with a branch-free mask | 44.8, 44.5, 40.7 | 36.2, 26.5, 40.8 |
| Steer drones in floats in a vectorized loop, and rewind only targets within 6 m of a railgun's line (measured together) | 36.2, 39.7, 38.6 | 27.6, 31.7, 33.0 |

On an idle machine the result is 19.7 us (median of six runs; 19.0 to 30.6), and 24.5 us with
`float_physics`. In a node the caches are cold, and the game cost 43 us per replica and tick on a busy machine.

The first version already moved bodies a column at a time, and found the players near a point with
one bit mask per 2 m strip and axis. Projectiles remain the largest part, a fifth of the profile.

## Determinism

Integer-only arithmetic with a sine table is not needed. IEEE 754 rounds `+ - * /`
and square roots exactly, so floats are safe once contraction is off, and the sine is a polynomial.
One test pins the state after 600 ticks, with and without `float_physics`. It passes with GCC 12 at
`-O3` and with Clang 19 at `-O1` under sanitizers.

## The viewer is its own program

Linking SDL into `tickwire` would have loaded it and its display and audio libraries into every
node, and made the server package depend on them. `tickwire play` runs `tickwire-play` instead.
