# An input that gets its process killed ends every node (open)

**Found by** an independent, model-run test of the game interface.

**Symptom.** One player's input raised `SIGKILL`, as the OOM killer does. 7 of 8 nodes exited, and no player was removed.

**Cause.** A killed process sends no crash notice, so each takeover looks ordinary, and the client repeats the input.

**Attempt.** After two losses in quick succession, the next primary sent its crash notices in advance for 5 s. If it fell
silent inside a tick, the last notice counted as a crash: it removed the player that it named, and the third aborted the
match. A plain count of short-lived primaries would also abort the other matches that fail over across the same nodes.

**Measured.**

- Real processes, 8 nodes: one player's input ended 3 nodes, and that player was removed. Eight players' inputs ended 5, and
  the match was aborted. The four other matches continued in both runs.
- Real processes, a healthy match of 32 players whose primary was killed about every 2 s: a first version, whose notices named
  the player of every input, removed one player in 40 kills. With only the first eight inputs named, none was removed in 80.
- Sweep seeds 1 to 4,000: 652 aborted matches before and 652 after. Seed 2130 lost one match less, and seed 133 one more. That
  match never traced: the added datagrams changed the random draws, so it replaced a standby just before a restore of etcd.
  The simulator does not kill a process inside a tick, so the sweep says little about wrong attributions.

**Why it is not merged.** The condition was that no match of the sweep that survived before is aborted, and seed 133 fails it.
A further machine failure during those 5 s could also remove a healthy player, and three inside ticks would abort a healthy
match. Kills that are more than 5 s apart stayed unbounded.

**Test.** `CrashingPlayersKnownIssueTest`.
