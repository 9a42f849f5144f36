# Zombies at process 1, a lost OOM score, and games that a terminal stopped

**Found by** independent, model-run tests of the game processes and of operators' reports.

| Symptom | Cause | Fix | Test in `GameProcessSetTest` |
| --- | --- | --- | --- |
| In a container, each process that a game had started stayed as a zombie. | Orphans went to the node, which waits only for the fork server. | The fork server is a subreaper. | `OrphanOfAGameGoesToTheForkServer` |
| With a global C++ locale, the OOM killer did not prefer games. | The score was written as `1,000`. | It is written as text. | `GameIsTheFirstVictimOfTheOomKillerUnderAnyLocale` |
| In a terminal, a game that touched the console was stopped. | Its background process group got SIGTTIN. | That signal is ignored, and the game's output is a pipe. | `TerminalCannotStopAGame` |
