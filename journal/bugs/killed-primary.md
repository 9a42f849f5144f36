# An input that got its process killed ended every node

**Found by** an independent, model-run test of the game interface.

**Symptom.** One player's input raised `SIGKILL`, as the OOM killer does. 7 of 8 nodes exited, and no player was removed.

**Cause.** A killed process sends no crash notice, so each takeover looked ordinary, and the client repeated the input.

**Fix.** After two losses in quick succession, the next primary tells its standbys which input it is about to apply
(`ExecutionTrace`, `InputTracer`). If two primaries fall silent in the same input, with the same player and sequence number, that
counts as a crash in it. A single failover sends nothing more than before, unless a replica of that match is less than 5 s old.

**Failed attempts.**

- A plain count of short-lived primaries would also abort the other matches that fail over across the same nodes. It was not built.
- The first version counted one loss in an input as a crash, and aborted a match after three losses inside ticks. It ended only three
  nodes, but a machine can fail at any instruction. It removed a healthy player in 40 kills of real processes. With only each player's
  first eight inputs traced, it removed none in 80, but one coincidence still sufficed.

**Measured.**

- Real processes, 8 nodes, 4 runs with one or two standbys and both kinds of frames: 4 nodes exited, only that player was removed,
  and four other matches continued. Before, 7 exited, and the players of two other matches timed out.
- Real processes, a healthy match of 16 players: 443 kills, pauses and partitions of its primary in 200 s removed no player.
- Sweep seeds 1 to 1,500: none fails, and each has the same number of aborted matches before and after. The sweep kills no process
  inside a tick, so the `MachineFailures` tests do. They fail if one loss suffices, or if no notice marks the end of an input.

**Cost.** A fourth node, and the datagrams of the trace. Two machine failures during the same input cannot be told from this bug.

**What remains.** Each further player with such an input ends at least two more nodes. When all eight players had one and their order
varied, 9 of 10 simulated nodes stopped. A kill outside an input is not attributed: a step is long enough to coincide with a kill
that another match on the same nodes has caused.

**Tests.** `KilledPrimaryTest`, `KilledProcessTest` with real processes, and `CrashingPlayersKnownIssueTest` for what remains.
