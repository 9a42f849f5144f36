# A server API for engines

**Problem.** A studio could use Tickwire only by writing its rules and schema in C++. Game processes removed the reason: the
worker talks to a child through a socket and shared memory, and does not care what that child is.

## How the engine gets the calls of a tick

`Simulation` calls the game, and changes the world between the calls (seats, spawn keys, wrapped fields, kicks). Only the last
option was built; the others were rejected by reasoning, not by measurement.

| Option | Verdict |
| --- | --- |
| The engine polls one message per call, and `Simulation` becomes a resumable state machine | A second form of the tick's order, or a rewrite of the hottest path for every C++ game. |
| The same, with `GameServer` on a fiber | Mono and Boehm suspend threads by signal and scan from the stack pointer, which would be on a foreign stack. |
| The same, on a thread | Two context switches per input, about 130 per tick with 64 players. |
| **The engine polls one request, and a handler gets its calls** | No new logic: one `Game` forwards each call. The engine keeps `main`, its threads and its signals. |

The price is that an engine cannot run one of its own frames inside a tick. Godot 3 cannot step physics on demand, so its rigid
bodies would be published one tick late. Kinematic movement and ray casts work inside the handler.

One handler with a tagged struct replaced 14 function pointers, so a binding has one trampoline and one `catch`.

## Relevance

A callback for `RelevanceRule` would be wrong for an engine: a new primary evaluates the rule for older worlds, and a ray cast sees
only the current scene, so the baselines would differ from the clients'. The engine therefore stores its choice in six
server-only columns, and a fixed rule reads them. The bit means "visible", so a forgotten call hides an object and does not leak it.

## The game file

The first draft let the engine set capacities and the radius in its load call. But `replay` and the scenario checker need both,
in a process without the engine. With both in the file, `create_match` returns a complete setup around a placeholder game, which
state frames never call. That also ruled out `is_deterministic`.

The file is TOML, read by the scenario files' reader. Clients still get the binary schema file, so the client library needs no
TOML parser. The child gets the text that the node has read, so an edit on disk cannot split a node from its games.

## Godot

Debian packages no GDNative headers. The add-on needs 36 functions of the core API 1.0, whose table indices are the same in the
3.2 and 3.6 branches of godot-headers (35 were compared), so it lists those indices. Godot crashed at exit until the add-on called `terminate`.

## Measured

Real processes, Clang -O1, everything on two cores of a machine with a load average above 50; single runs. 64 random bots, 10% loss,
round trips of 40 to 200 ms, one killed primary.

| Server | Violations | Failover gap, max | View lag p99.9 (ideal sender) | Server CPU per tick | Memory per match |
| --- | --- | --- | --- | --- | --- |
| C# on Mono 6.8 | 0 | 185 ms | 110 (101) ms | 2,978 us | 135 MiB |
| GDScript on Godot 3.2.3 | 0 | 178 ms | 114 (102) ms | 5,851 us | 208 MiB |

## A wrong guess

The C# client had a correction in every view, and Mono's floating point was the suspect. It was Clang 19 at -O1: for
`FloatField{column, precision}` passed in a register, it loaded the two bytes of the column into a dirty register and added
`precision << 32`, so the top of an old pointer became part of the precision (0.4% off). `make_float_field` zeroes the padding.
