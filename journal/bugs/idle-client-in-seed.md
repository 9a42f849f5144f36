# One crashed or quiet client made every seed large

**Found by** an independent, model-run test of the clients, on real processes.

**Symptom.** At 0.9 to 2.4 MB/s of events, a failover took 4 s to over 37 s, and a lost standby was not replaced. A quiet
client was also disconnected as `kTooFarBehind` by a primary that was still fetching its history.

**Cause.** A seed held all events from the lowest acknowledgement of any session, for up to 35 s. An acknowledgement
moves only with the events of its client's audience, and a crashed client's never does. A replica also assumed that
every event before its seed was for everyone.

**Fix.** A seed starts at the oldest event that a client still needs, among the clients that were heard in the last 3 s,
and holds at most about 4 MiB for them. It names the last omitted event of each viewer. A client that does need an
omitted event waits for the history, and is dropped only after the usual 30 s.

**Cost.** A seed is up to about 1 kB longer, and is not stored. If the primary fails while its only standby fetches, a
client that was silent or over 4 MiB behind gets no events until the history arrives.

**Tests.** `ClientBacklogSeedTest.*`.
