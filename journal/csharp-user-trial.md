# A C# game, from the installed package

Can a user get from the installed package and [the engines page](../docs/engines.md) to a failover of a C# game of their own?
A model that had read no source wrote one outside the repository: runners collect coins, each coin is an event, and the count is
private state. It has 40 lines, and was not kept. The package was built from d96e083e, and ran on Mono.

The game compiled at the first attempt, and its second run passed. With 8 bots and a killed primary, the longest failover gap was
141 ms, and 5,128 inputs and 2,272 events had no violation (real processes, one run on a busy machine).

| Obstacle | State |
| --- | --- |
| The page showed no C# code, and did not link `Game.cs`. The class, its methods and `Main` had to be taken from the binding and the example. | The page has a whole server, which was compiled and taken through a failover. |
| `Server.Log` in `Restore` throws, so the first failover aborted the match. Only a section heading of the C header said so, and the error does not appear before a failover. | The page lists what each call may use. Allowing the log during a load and a restore would be better. |
| Without `LD_LIBRARY_PATH`, the report says only that the game's process "exited with status 1". The `DllNotFoundException` is in the nodes' logs, which the run deletes. | The page names `--history`. The report still lacks the game's output. |
| The page's list of packages lacked `postgresql`, which `scenario run` starts. Found by reading; the machine had it. | Added |
| The links to `../bindings` and `../examples` seemed to lead nowhere. | No fault: the installation rewrites them, and a packaging test follows each. |

Starting the program without a node gave an error that names the fix. The game file was accepted as first written.
