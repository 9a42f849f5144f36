# Level loads accumulated, threads kept a low priority, and daemons outlived the node

**Found by** an independent, model-run test of the game processes, and the last two rows by a model-run review.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A game that repeated a failed level request ran up to 251 loads, and starved other matches. | Each request had a thread, which nothing can cancel. | A load starts only while fewer than two run. With one, a hung load would block all later ones; now that takes two. |
| A job thread kept the nice value of `create_match`. | Threads inherit it. | The end of a load or a late tick restores each thread that has its values. A late tick has 9 instead of 10, to tell the two apart. |
| A daemon outlived its match and the node. | Only the process group was killed. | The fork server kills each adopted process of an ended game, and all at its own end. The game's id is inherited in `RLIMIT_LOCKS`, which Linux does not enforce. |
| A game could get descriptors that `select` cannot take. | It inherited the fork server's raised limit. | It gets the program's. |
| In Kubernetes, any leak on the machine could kill a whole node. | With `memory.oom.group`, the games' `oom_score_adj` of 1000 selects the container. | The score is not raised there. This was not run on Kubernetes. |

**Cost.** A late tick has 12% of a busy core instead of 10%, by the kernel's weights, and its end lists the process's threads.

**Still open.** Without `CAP_SYS_NICE` or `RLIMIT_NICE`, Linux lets no thread lower its nice value, so only the policy is restored.
`SCHED_RESET_ON_FORK` resets only negative values. Loads at the normal priority [can halve a busy worker's rate](../level-loads.md).

**Tests.** `GameResourcesTest`, `OomScoreTest`, and `GameProcessKnownIssueTest` for the open case.
