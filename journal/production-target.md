# A target for production servers

## The problem

`tickwire::server` linked the scenario runner, the simulator, the local cluster and all fault injection into the
program that a studio deploys. One flag, `--enable-fault-injection`, separated a production node from one that any player can crash.

## Options

| Option | Outcome |
| --- | --- |
| A build option that compiles the hooks out | Not built. Every library would exist twice, and the tests would run other object code than production. |
| The same `run_command_line` in both targets | Not built. Two definitions of one symbol, and the link order would decide which a program gets. |
| A second entry point, with the test commands in a module above it, and fault injection behind an interface | Chosen. Both programs share the same objects. |

Only a `FaultFile` implements `FaultInjector`, and only `src/development_cli` and the local cluster create one, so the linker leaves out the
code that fails writes, delays fsyncs, and delays or loses datagrams. With debug information, the Box2D example's production program has 53 MB, and its
development program 71 MB.

## What remains

The node still tests a `NodeConditions` that is always empty, and `src/match` still contains the two test commands (event storm
and crash). They need a match with `allows_fault_injection`, which a production node always refuses. Replay of a test's journal needs
the first.

## The test

A list of forbidden names would miss new code. `check_production_node.sh` takes every function that the scenario and development libraries
define, and requires that none is in the production program. The same search must find the known ones in the development program, so it cannot pass by
matching nothing. Four production nodes then carry a match through a kill.
