# What a game learns about its match: id, round trips, log, primary

## The problem

A shooter ported to 0.2.0 as a studio would had no match id for its result, no round trip for its scoreboard, no way
to write to the node's log, no way to send telemetry from one replica, and no way to load-test chat, because a bot
could only choose inputs. Each addition had to leave existing games, checkpoints and journals as they are.

## Round trips

A round trip is measured on the primary, so a game whose state depends on it needs it in the frame.

| Option | Cost | Outcome |
| --- | --- | --- |
| Every player's value in every frame | 64 to 128 bytes on a frame of about 940 (computed), also for games that never ask | Not built |
| Keep the values in the seat table, and send changes | Few bytes, but a new checkpoint version, and a threshold for what counts as a change | Not built |
| Record the values that the game read in that tick | 2 or 3 bytes per read, and nothing otherwise | Chosen |

The primary offers all values in the frame, and `produce_frame` removes the unread ones. A deterministic standby reads
the same players, so it finds them. A frame of version 1 simply has none. The function is not `const`, because a read changes the frame.

A new primary returns no value for a player until it has a measurement, instead of a made-up zero.

## Being the primary

A callback that gets only a `const World&` looked safer than a boolean, but a lambda captures the game, so it prevents
nothing. The boolean is checked instead: `verify-determinism` runs one of its instances as a non-primary, and a test shows that it names the field
that depends on it. In production the standby's state hash finds the same mistake.

## The log

| Question | Choice | Why |
| --- | --- | --- |
| Path | A `NodeEvent` in the worker's report | That path never blocks, escapes text as JSON, and exists in the simulator. The report is also published from the crash handler. |
| Level | Three kinds of event | A field would change the format of run records. Kinds also give a counter per level, which an alert can read. |
| Clock of the rate limit | The tick | `src/match` reads no clock. |
| Dropped messages | Counted, and reported once a second outside the limit | A count attached to the next message is never shown if a flood is followed by silence. |
| Messages of `start` | Buffered until the match has a handler | `start` runs on a loader thread, before the replica exists. |

## Bots

`choose_command` runs after each input, not before: a command can fill the client's queue, and the input that was due
would then be refused. The scenario's history records commands, so the checker proves that they are applied once, in order.
