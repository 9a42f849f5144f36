# Journal

One file per design decision: the problem, every option that was tried with its numbers, what failed,
and the choice. Figures are as measured at the time; `docs/` has the current ones.

## The job

- [The main job and its target](main-job.md)
- [Measuring what players see](measurement-method.md)
- [The arena as a workload](arena.md)

## Snapshots

- [Snapshot design](snapshot-design.md)
- [Snapshot bytes](snapshot-bytes.md)
- [The chunk stream, its window code and its models](chunk-stream.md)
- [Lag with the chunk stream](chunk-stream-lag.md): what kept the view lag of thin links, lossy links and takeovers.
- [Baselines](baselines.md): one rule for both ends, and transfers that outlast the history.
- [The speed of the chunk stream](chunk-stream-speed.md): one list per subset, a vectorized fitter, and floors.
- [The shared half of the encoder](shared-records.md): packing without gathers, rows from masks, and less fitting.
- [The per-client half of the encoder](chunk-writer-speed.md): predicted repeats, two subsets per chunk, and four ways to append records.
- [Encoder and decoder CPU](encoder-cpu.md)
- [The encoder with cold caches](encoder-batches.md)
- [The encoder and the decoder, by instruction count](encoder-instructions.md)

## Clients and links

- [Client sessions across replicas](client-sessions.md)
- [The send budget: no spiral, and no reaction to random loss](link-budget.md)
- [Cellular and thin links: deltas against snapshots in flight](cellular-links.md)
- [Thin links and short queues](thin-links.md)
- [The window code on a full link](full-link-window.md)
- [Two paths for one client](two-paths.md)
- [When to send events](event-lane.md)
- [A backlog of events](event-backlog.md)
- [The input buffer](input-buffer.md)
- [Prediction and interpolation](prediction-and-interpolation.md)
- [A stream transport for players without UDP](websocket.md)
- [The client in a browser](browser-client.md)
- [The format of a demo](demos.md)
- [Broadcasts](broadcast.md)
- [Following another player's view](following.md)
- [The cost of a client, and of a bot](client-cpu.md)
- [Cipher and keys](cipher-and-keys.md)
- [One send policy: a capacity estimate, chained deltas and a cap](send-policy.md)
- [One rule for when events leave](event-timing.md)
- [Path MTU discovery](path-mtu.md)
- [Addresses, the client's socket and slow clients](player-networks.md)

## Replication and storage

- [Replication design](replication-design.md)
- [The model of the protocol, and mutation tests](protocol-model.md)
- [One standby or two](standby-count.md)
- [Does the second standby need to simulate?](passive-standby.md)
- [The failure timeout](failure-detection.md)
- [Which standby takes over, and the tail of the failover gap](takeover-balance.md)
- [The state hash and checkpoints](state-hash-and-checkpoints.md)
- [The journal's format](journal-format.md)
- [The CPU time of an fsync](journal-sync.md)
- [Uploading the logs of matches](replay-upload.md)
- [Keeping finished matches](archive.md)
- [How does a standby follow a game that is not deterministic?](state-frames.md)
- [What replication costs beyond a standalone node](replication-cost.md)
- [Where does the game's code run?](game-processes.md)
- [What a shooter needs from the game interface](game-interface.md)
- [Game::restore off the worker's thread](restore-thread.md)
- [How does the frame stream carry 64 KiB per tick?](large-frames.md)
- [What a game learns about its match: id, round trips, log, primary](game-context.md)
- [Level loads off the tick path](level-loads.md)
- [A standby that follows before its level has loaded](loading-standby.md)
- [A replica that lacks the older events may lead](fetching-leader.md)
- [Nothing grows with a match's age](event-history.md)
- [When the record and the replicas disagree](aborts-and-lost-records.md)
- [Writes that race with a deleted record](deleted-records.md)
- [Whose store is it?](store-identity.md)
- [A journal that is deleted under a running node](deleted-journals.md)

## Consensus per match and the store

- [Abort frames, command ids and kicks](abort-frames-and-backend-requests.md)
- [Ballots on slow and lossy links](ballots-on-slow-links.md)
- [The completion feed and waiting reads](completion-feed.md)
- [Filters of the list of matches](match-filters.md)
- [Rosters, seat events and decoded events](rosters-and-seat-events.md)
- [The cost of per-match consensus at peak](control-plane-cost.md)
- [Drains and damaged outbox files](drain-and-damaged-files.md)
- [Event pages of a running match over a slow link](event-pages.md)
- [Surviving two machines at once, and other gaps between failures](failure-tolerance.md)
- [Verifying a generated match id](generated-match-ids.md)
- [The node directory, and placement by reported load](node-directory.md)
- [The outbox: one loop from a replica's file to the store](outbox.md)
- [Outcome recovery and the phase `unresolved`](outcome-recovery.md)
- [Per-match consensus](per-match-consensus.md)
- [A quorum read before every answer](quorum-reads.md)
- [One SQL store, and the import of old clusters](sql-store.md)
- [The sweep of per-match consensus](sweep-0.5.md)
- [Voters that outlive a restart, and other late findings](restored-voters.md)
- [The lists of deleted and ported tests, and their review](test-changes/review.md)
- [The review of the changed tests of the codec, pacing and frames](test-changes/codec-and-pacing.md)
- [The checks of acknowledged inputs](test-changes/input-acknowledgements.md)
- [Waivers, skipped tests and reclassified bugs](test-changes/waivers.md)
- [The review of the clients, the game processes and the checker](test-changes/clients-and-checker.md)
- [The last changed tests of replication and the voters, and the claims that no design avoids a bug](test-changes/last-replication-review.md)
- [The last changes of the broadcast tests, the tests of a late tick and two checks](test-changes/last-fixes.md)
- [Figures of earlier releases](figures-of-earlier-releases.md)
- [One saved tick for a finished match](saved-tick.md)
- [Round trips and timeouts of store requests](store-round-trips.md)
- [What a batch of reports waits for](store-locks.md)
- [Noticing a restore, and what a drain owes to one](store-recovery.md)
- [Why `ended` can become `aborted` when all its disks are rolled back](end-on-old-disks.md)

## Nodes and the fleet

- [Rolling restarts, uncordon and the scaling signal](rolling-restart.md)
- [The cost of a match tick](tick-cost.md)
- [Load control and placement](load-control.md)
- [How far a worker lowers its snapshot rate](rate-limit.md)
- [Handing primaries over by load](load-balancing.md)
- [The slack for a failed machine](takeover-slack.md)
- [The worker loop: sendmmsg with GSO, and few wake-ups](worker-loop.md)
- [Placement by the traffic of machines](placement-by-traffic.md)
- [Congestion of the configuration store](store-congestion.md)
- [Sweeping half a million records](record-sweep.md)
- [The etcd client: short timeouts, and a probe for silent members](etcd-client.md)
- [The HTTP server, and how faults reach a real node](http-server.md)
- [Many nodes on one machine, and many workers in one node](node-scale.md)
- [From 12 to 50 machines](scale-runs.md)
- [From 50 to 160 machines](largest-cluster.md)
- [Machines that are slow but alive](slow-machines.md)
- [Moving away from a slow machine](move-planner.md)
- [Queues in a server's own network](machine-congestion.md)
- [A node with other cluster keys](key-mismatch.md)
- [A soak with match turnover and faults](soak.md)
- [One capacity policy](capacity-policy.md)
- [Load control on hosts that withhold CPU time](shared-hosts.md)
- [Where the view lag above the ideal sender goes](view-lag-budget.md)
- [View lag through a failover at peak](failover-lag.md)
- [Ablations of the capacity code](capacity-ablations.md)
- [Why a worker's ticks started late](worker-stalls.md)
- [Which side of a link is slow](peer-delay.md)
- [Replacing a throttled primary](throttled-primary.md)
- [The cost of a match tick after the new send policy](tick-cost-0.3.md)
- [Twelve matches per core: the fifth round](tick-cost-density.md)
- [The cost of sessions and sockets](session-cost.md)
- [Huge pages for the heap](huge-pages.md)
- [The round trip to a game's process](game-round-trip.md)
- [The tick outside the encoder and the sessions](tick-outside-encoder.md)
- [Matches per core, and light bots](density.md)
- [AF_XDP for the players' datagrams](af-xdp.md)
- [Keeping DNS and TLS out of a failover](etcd-connections.md)
- [The loss of a zone made etcd collapse](zone-loss.md)
- [Creations that lengthen their own queue](creation-queue.md)
- [Naming the cause, and staying reachable](unready-nodes.md)
- [Version 0.3 on real machines](real-machines-0.3.md)
- [A whole region on separate machines](region.md)
- [Capacity figures of development versions of 0.5.0](capacity-before-0.5.md)
- [Capacity against 0.4.0, and the region again](region-capacity.md)
- [A server API for engines](server-c-api.md)
- [Recovery of a busy cluster from a short fault](overload-recovery.md)
- [Shedding only what the CPU time requires](overload-control.md)
- [Recovery from a short fault, at each load](load-map.md)
- [The release against earlier versions](release-0.5-measurements.md)

## Testing and packaging

- [The duration of the tests](test-duration.md)
- [The simulator and the sweep](simulator.md)
- [The time and memory of the fleet simulation](fleet-simulation.md)
- [The checker](checker.md)
- [Fault testing](fault-testing.md)
- [The last liveness misses of the sweep](last-liveness-misses.md)
- [What the sweep never drew](old-matches-and-long-faults.md)
- [The sweep of version 0.3](sweep-0.3.md)
- [The sweep of version 0.4](sweep-0.4.md)
- [The check of version 0.4 after its last fixes](release-check-0.4.md)
- [The scenarios and the simulated figures of 0.5.0](release-check-0.5.md)
- [The sweep without inferred marks](sweep-without-marks.md), and what the fixes of that time cost
- [The failing seeds of the sweep, by cause](sweep-by-cause.md)
- [An independent check of consensus and the store](control-plane-check.md)
- [The independent check of the promises for 0.5](promise-check-0.5.md)
- [Scenario files that reproduce faults, open and fixed](open-faults)
- [Faults on real machines](real-machine-faults.md)
- [A second check of the promises](promise-check.md)
- [Packaging and the C API](packaging.md)
- [A third game, from the installed package](new-user-trial.md)
- [A C# game, from the installed package](csharp-user-trial.md)
- [The release review](release-review.md)
- [Judging by what clients get](stricter-scenario-checks.md)
- [The independent check of the promises for 0.3](promise-check-0.3.md)
- [Review of the tests that changed for 0.3](test-review-0.3.md)
- [A game on stock Box2D](box2d-example.md)
- [A target for production servers](production-target.md)
- [Test code in a production server](test-only-code.md)
- [The 0.3 manual on a fresh machine](new-reader-trial-0.3.md)
- [The 0.5 manual, from the installed package](new-reader-trial-0.5.md)
- [A client that is one file](self-contained-client.md)
- [The bounds of version 0.3, and what is left](bounds-0.3.md)

## Bugs

[The bug notes](bugs/README.md) have one file per bug: its symptom, cause and fix.
