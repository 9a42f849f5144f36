# A leak in a C# or Godot game removed an innocent player

**Found by** an independent, model-run test of the engines. Every player's input leaked small objects, and the player whose call reached
`game.memory_limit_mib` ended with `crashed_game`.

**Cause.** A crash counted as a failed allocation only if the game said so. For a small object, Mono exits with status 1 and throws nothing. Godot aborts.

**Fix.** The fork server compares the ended process's peak resident size, less what it had inherited, with the limit. From three quarters on,
the executing player is only a suspect, and the error names the limit. The limit counts mapped memory, which is unknown after the exit. With
limits of 250 and 400 MiB, the peaks were 247 and 397 MiB for Mono, and 286 and 431 MiB for Godot.

**Cost.** In a game that is this close to its limit, a player who does crash it is removed at the second crash instead of the first. A game that
maps much memory without touching it, and then exits without a report, is still not recognized.

**Test.** `CrashAttributionTest`, with `ExitNearMemoryLimit` and `ExitFarBelowMemoryLimit`. The original case holds on real processes in both languages.
