# A third game, from the installed package

## The question

The arena and the hockey example were written with `src/` at hand. Can a game be ported from the installed
headers and the manual alone, and do its typical mistakes get messages that lead to the fix?

## The game

Capture the flag with tanks, written by a model outside the repository and not kept. It had predicted movement
and shells, a radius rule, rewind, a group-only and an owner-only field, a bytes and a reference field, an event
with a group audience, a score in private state, a backend command and spectators. `src/` was first opened for
the fixes below.

| Run | Result |
| --- | --- |
| `scenario sim` and `run`: 8 bots, 10% burst loss, 40 to 200 ms round trips, the primary killed | Both passed at the first attempt. The longest failover gap was 132 ms (simulated) and 118 ms (real). |
| Two players and a spectator with the game's own client, on `node --standalone` and on `cluster up` with the primary killed | Each player got only its team's events and hidden fields. All 43 predicted shells were confirmed. All three clients followed the failover. |
| `replay`, `match export`, `bandwidth`, and `--html` in Chromium | Worked as documented. |
| `verify-determinism` | Aborted; see below. |

## What got in the way

The first problem was an accident. The others come from 18 deliberate mistakes, each run through
`verify-determinism` and `scenario sim`, and from mistyped commands.

| Problem | Before | Now |
| --- | --- | --- |
| The game had 32 tanks, and `verify-determinism` fills 64 seats | An abort with "the object is null or not of the field's type" | The message says which of the two, names the type or the call, and mentions the capacity. |
| A missing `TypeOptions` flag, a value too long for a bytes field | An abort that named no type or field | It names them. |
| `save` or `load` omitted the score | The scenario passed: it ignored diverged standbys, and a replay from tick 0 never loads the score. | A diverged standby fails the run. |
| The same, in `verify-determinism` | It passed, because random inputs never captured a flag. With `--journal` of a bots' match it found both mistakes. | The help and the manual give that command. The manual has an example of `save` and `load`. |
| An invalid schema in a scenario | The run started, and reported a refused match among missed bounds, with status 1. | The schema's error alone, with status 2. |
| No `create_bot` | `std::bad_function_call` | An error that names it |
| `add_motion` across two types | "column 3 of type index 0" | Both names |
| `tickwire play` from an installation | The error named a build option that was already on. | It names the install component. |

## Left as it is

- Misuse of `World` aborts the process and not only the match. An exception would cost one match, but the client
  library and the C API share these accessors, and the change was not tried. The manual now lists the cases.
- A scenario finds omitted state only if a standby is seeded after that state has changed, and the difference then
  reaches the hash before the run ends.
