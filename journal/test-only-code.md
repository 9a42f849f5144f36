# Test code in a production server

## The problem

`tickwire::node` contained the event storm and the crash command, which a match runs if its spec has `allows_fault_injection`.
Its archives also held the local cluster, the fault file and the in-memory file system, although no production program called them.

## Options for the two commands

A match is constructed by nodes, `replay`, `verify-determinism`, the checker and the public `Replay` class. Each must interpret the storm
in the same way, or the replay of a scenario diverges.

| Option | Outcome |
| --- | --- |
| An interface that each caller passes in | Not built. `Replay::open` would need a public parameter, or the viewer could not replay a scenario with a storm. |
| A wrapper around the `GameDefinition` | Not built. It has the same problem, and a game cannot emit the undeclared event type. |
| A global that a static initializer sets | Not built. It needs the same linker option as the next, and is mutable. |
| **A weak symbol that only `src/test_support` defines** | Built. No signature changes, and a program without the symbol refuses such a match with an error that names `tickwire::server`. |

`tests/packaging/check_production_node.sh` searches the production program for the crash command, and for every function of
`src/test_support` and `src/local_cluster`. The move exposed one use of test code by the product: `doctor` took two helpers from the local cluster's files.

`MemoryStore` and `src/snapshot/measurement` stay in the product, because a standalone node and the `bandwidth` command use them.

The weak symbol was later replaced by a pointer that `install_fault_commands` sets. The symbol needed a linker option, and hid which
programs have the commands. Three entry points and the test programs now call that function.
