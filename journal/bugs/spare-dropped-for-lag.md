# A large state or a slow restore kept a match from getting a standby

An independent, model-run test of the game interface found both, and a model-run review found the second too.

**How it showed.** With a checkpoint above about 20 MB, each spare was dismissed right after its seed. With a `restore` of
several seconds on input frames, healthy standbys were replaced for the whole match.

**Cause.** A standby reported lag whenever it was a second behind, also when the transfer or the restore was the reason.
Four more limits stood behind that one:

- The primary kept only 4 MiB or 2 s of frames for a spare.
- A spare was dismissed after 100 ms of silence, or when the fsync of its seed took a second.
- A creation had 3 s for its seeds.
- Above a round trip of 20 ms every chunk was repeated, so the sender never measured the round trip and its window stayed
  at 16 KiB. The new tests found this one.

**Fix.** A standby is *catching up* from its seed, load or restore until it has simulated a frame and is close to the
primary. Meanwhile it lags only if its backlog has not shrunk for 2 s, and it neither displaces a standby nor receives a
handover. The primary keeps up to 256 MiB of frames for a spare, and tolerates a second of its silence unless the match
waits for it. The limit of a seed is now 512 MiB, above the largest `World` with its rewind history.

The drain that once timed out on starved cores, with spares that were replaced every few seconds, has the same form. It was
not repeated under that load.

**Cost.** The memory of the retained frames, on all replicas. A spare that dies after its seed has started is noticed after
1 s instead of 100 ms.

**Tests.** `SlowSeedTest`, `SpareTest`, and the first two of `StandbyReadinessTest`.
