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
- [Encoder and decoder CPU](encoder-cpu.md)
- [The encoder with cold caches](encoder-batches.md)
- [The encoder and the decoder, by instruction count](encoder-instructions.md)

## Clients and links

- [Client sessions across replicas](client-sessions.md)
- [The send budget: no spiral, and no reaction to random loss](link-budget.md)
- [Cellular and thin links: deltas against snapshots in flight](cellular-links.md)
- [Thin links and short queues](thin-links.md)
- [When to send events](event-lane.md)
- [A backlog of events](event-backlog.md)
- [The input buffer](input-buffer.md)
- [Prediction and interpolation](prediction-and-interpolation.md)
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
- [Keeping finished matches](archive.md)
- [How does a standby follow a game that is not deterministic?](state-frames.md)
- [What replication costs beyond a standalone node](replication-cost.md)
- [Where does the game's code run?](game-processes.md)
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
- [The cost of per-match consensus at peak](control-plane-cost.md)
- [Drains and damaged outbox files](drain-and-damaged-files.md)
- [Event pages of a running match over a slow link](event-pages.md)
- [Verifying a generated match id](generated-match-ids.md)
- [The node directory, and placement by reported load](node-directory.md)
- [The outbox: one loop from a replica's file to the store](outbox.md)
- [Outcome recovery and the phase `unresolved`](outcome-recovery.md)
- [Per-match consensus](per-match-consensus.md)
- [One SQL store, and the import of old clusters](sql-store.md)
- [The sweep of per-match consensus](sweep-0.5.md)
- [The lists of deleted and ported tests, and their review](test-changes/review.md)

## Nodes and the fleet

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
- [Queues in a server's own network](machine-congestion.md)
- [A node with other cluster keys](key-mismatch.md)
- [A soak with match turnover and faults](soak.md)
- [One capacity policy](capacity-policy.md)
- [Ablations of the capacity code](capacity-ablations.md)
- [Why a worker's ticks started late](worker-stalls.md)
- [Which side of a link is slow](peer-delay.md)
- [Replacing a throttled primary](throttled-primary.md)
- [The cost of a match tick after the new send policy](tick-cost-0.3.md)
- [Twelve matches per core: the fifth round](tick-cost-density.md)
- [Huge pages for the heap](huge-pages.md)
- [AF_XDP for the players' datagrams](af-xdp.md)
- [Keeping DNS and TLS out of a failover](etcd-connections.md)
- [The loss of a zone made etcd collapse](zone-loss.md)
- [Creations that lengthen their own queue](creation-queue.md)
- [Naming the cause, and staying reachable](unready-nodes.md)
- [Version 0.3 on real machines](real-machines-0.3.md)
- [A server API for engines](server-c-api.md)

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
- [Scenario files that reproduce faults, open and fixed](open-faults)
- [Faults on real machines](real-machine-faults.md)
- [A second check of the promises](promise-check.md)
- [Packaging and the C API](packaging.md)
- [A third game, from the installed package](new-user-trial.md)
- [The release review](release-review.md)
- [Judging by what clients get](stricter-scenario-checks.md)
- [The independent check of the promises for 0.3](promise-check-0.3.md)
- [Review of the tests that changed for 0.3](test-review-0.3.md)
- [A game on stock Box2D](box2d-example.md)
- [A target for production servers](production-target.md)
- [Test code in a production server](test-only-code.md)
- [The 0.3 manual on a fresh machine](new-reader-trial-0.3.md)
- [A client that is one file](self-contained-client.md)
- [The bounds of version 0.3, and what is left](bounds-0.3.md)

## Bugs

- [The API served a deposed primary's result, and stale holders unlisted complete copies](bug-deposed-result.md)
- [A zone that is cut off unlisted the healthy copies of results](bug-partition-unlists-holders.md)
- [`missing_nodes` names a running node that lost its seed (open)](bug-missing-node-without-seed.md)
- [Nodes deleted results that nobody had acknowledged](bug-deletion-by-inference.md)
- [After etcd lost keys, a result was `not_found` and its id could be taken](bug-uncertain-not-found.md)
- [Running nodes did not notice a restore of etcd](bug-unnoticed-restore.md)
- [A node that missed a restore of etcd denied a match and gave its id away](bug-missed-restore.md)
- [Under a saturated etcd, repeated creations replaced running matches](bug-late-record-restoration.md)
- [After a restore of etcd, a node reported its own address as a duplicate name](bug-false-duplicate-name.md)
- [A copy that could not be orphaned kept an expired id taken](bug-failed-orphaning.md)
- [Late replication took clients below 20 snapshots per second](bug-superseded-snapshots.md)
- [A result could not be copied across a lossy network](bug-large-response-loss.md)
- [A match waits for etcd although its primary is back](bug-takeover-waits-for-etcd.md)
- [The scenario checks waived too much](bug-checker-waivers.md)
- [An acknowledgement deleted a copy that the backend had not read](bug-unread-copy-deleted.md)
- [The free top of a thread's heap stayed resident](bug-heap-top-not-returned.md)
- [A lost standby justified the deletion of a copy](bug-lost-standby-confirms-deletion.md)
- [A match that ended during a restore of etcd had no readable result](bug-end-without-last-tick.md)
- [An ended match had no readable result after takeovers at its last tick](bug-unrecognised-last-frame.md)
- [A match became `ended` after a standby had aborted it](bug-abort-became-end.md)
- [An ended match stayed `aborted` after a restore of etcd](bug-end-stayed-aborted.md)
- [A deposed primary reported the abort of an ended match](bug-deposed-primary-reports-abort.md)
- [Holders left a record from a backup as it was](bug-outdated-record.md)
- [A replaced primary resumed its match after a restore of etcd](bug-fork-after-restore.md)
- [A restore of etcd undid acknowledgements](bug-lost-acknowledgement.md)
- [Three gaps in the repetition of lost acknowledgements](bug-acknowledgement-not-repeated.md)
- [A restore of etcd undid acknowledgements whose records had expired](bug-expired-acknowledgement-not-repeated.md)
- [An acknowledgement at a node of 0.3.0 was not logged](bug-acknowledgement-at-older-node.md)
- [A key rotation disabled the repetition of lost acknowledgements](bug-rotation-disables-repetition.md)
- [A restore of etcd frees the id of an acknowledged match (open)](bug-restore-frees-acknowledged-id.md)
- [Results from the time on an empty etcd are not served after a restore (open)](bug-result-of-interim-store.md)
- [An old backup orphaned a later match with the same id](bug-old-backup-orphans-later-match.md)
- [A match with one standby did not end while a disk hung](bug-end-with-stalled-disk.md)
- [A costly match was handed to healthy workers](bug-costly-match-spreads.md)
- [A standby reported an abort while the primary was still delivering saved events](bug-abort-cuts-off-events.md)
- [A client misses the last saved events if the primary fails just after an exception (open)](bug-abort-without-last-saved-events.md)
- [`match export` and `replay` mixed two matches with one id](bug-export-of-reused-id.md)
- [Bugs in results that stay open](open-result-limits.md)
- [Review of the tests that changed for 0.4](test-review-0.4.md)
- [A new primary acknowledged inputs that it never got](bug-false-input-acknowledgement.md)
- [A client was told `kMatchEnded` or `kKicked` without its last events](bug-reason-without-last-events.md)
- [Clients were dropped as too far behind when a stalled disk recovered](bug-backlog-of-unsaved-events.md)
- [A client that held events for their view lost the last ones](bug-held-events-deadlock.md)
- [A used token was accepted again after a step of the wall clock](bug-used-token-after-clock-step.md)
- [A player who was kicked at the join was told `kTokenAlreadyUsed`](bug-end-before-admission.md)
- [A failover freed the seat of a dropped client](bug-seat-lost-after-drop.md)
- [Two cut-off machines aborted every healthy match](bug-minority-aborts.md)
- [SIGHUP and SIGTERM killed a node whose program had a thread](bug-signals-with-own-thread.md)
- [AF_XDP aborted the node on Linux 6.1](bug-xdp-send-ring.md)
- [With AF_XDP in a time namespace, clients got two views per second](bug-xdp-time-namespace.md)
- [A node aborted when it could not start a thread](bug-thread-start.md)
- [A long error message of the game aborted the node](bug-long-game-error.md)
- [Live objects were reported as despawned after a join](bug-false-despawn.md)
- [A despawned id named a new object](bug-object-id-wrap.md)
- [A predicted spawn was confirmed with an older object](bug-spawn-key-wrap.md)
- [Rewind differed from what the client drew](bug-rewind-mismatch.md)
- [Assigning a World made the standbys diverge](bug-world-assignment.md)
- [The API hung with 128 connections, and senders without a credential could occupy it](bug-api-event-loop.md)
- [Refused requests took effect, and nodes failed to answer for a match](bug-request-answers.md)
- [A replica that was cut off issued tokens after the end](bug-token-after-end.md)
- [A standby issued a token for an ended match when its partition healed](bug-token-after-healed-partition.md)
- [A failed drain ended the JSON log with a plain line](bug-plain-line-after-failed-drain.md)
- [A drain without etcd caused repeated and needless takeovers](bug-drain-takeover-loop.md)
- [A former primary took its match back after a handover](bug-lost-handover-notice.md)
- [A throttled primary filled its link with a seed during its standby's takeover](bug-yielding-primary-seeds-spare.md)
- [A healthy primary waited for the takeover of its throttled standby](bug-primary-yields-to-throttled-standby.md)
- [A primary that was cut off reported `running` after the end](bug-running-after-end.md)
- [A deposed primary answered as if its ended match were running](bug-deposed-primary-answers.md)
- [A node without a link to the primary answered 503 for a healthy match](bug-cut-link-requests.md)
- [A primary that resumed from a pause listed a spare that was gone](bug-spare-listed-after-pause.md)
- [Replicas shared a zone for 30 s after another had returned](bug-late-zone-repair.md)
- [A node that reached only etcd deleted registrations and delayed aborts forever](bug-isolated-node.md)
- [A primary without etcd kept its match through drains](bug-drain-with-primary-without-etcd.md)
- [A match stayed paused although a draining node had room](bug-draining-node-refuses-standby.md)
- [`%2F` in a match id selected another operation](bug-encoded-slash.md)
- [Alerts missed the events of a node's first seconds](bug-alerts-after-outage.md)
- [One silent connection to etcd blocked failovers for good](bug-silent-etcd-connection.md)
- [One endpoint of another etcd cluster aborted healthy matches](bug-foreign-etcd-endpoint.md)
- [Answers of a healthy etcd were discarded on https endpoints](bug-grpc-trailers.md)
- [A failed reload changed the keys, and looked like a success](bug-partial-reload.md)
- [A drain ended with status 142 if nothing read the log](bug-blocked-log-at-exit.md)
- [`doctor` passed with files that the node could not read](bug-doctor-as-root.md)
- [Open: a burst of creations delays running matches](bug-creation-burst.md)
- [Floods without a credential](bug-floods.md)
- [A client froze after a change of its address or IP family](bug-client-frozen-after-path-change.md)
- [A player who had left, or was refused, kept a seat](bug-seat-of-absent-player.md)
- [Spectators could not send commands](bug-spectator-command.md)
- [A sender without a token delayed every join of a worker](bug-connect-limit-without-token.md)
- [One crashed or quiet client made every seed large](bug-idle-client-in-seed.md)
- [A kicked client with every event got `kTooFarBehind`](bug-kick-after-dropped-events.md)
- [An idle cluster refused every match](bug-idle-refusal.md)
- [Empty seats kept an expired snapshot cost](bug-expired-cost-of-empty-seats.md)
- [Workers admitted too many matches after restarts](bug-admission-after-restart.md)
- [Empty seats lowered the snapshot rate](bug-empty-seats.md)
- [Spectators took the capacity of a new match's players](bug-spectators-in-empty-seats.md)
- [Snapshots revealed that a hidden player was near](bug-hidden-avatar-anchor.md)
- [A wrapped field left its range between two inputs](bug-wrap-between-inputs.md)
- [A predicted spawn stood still](bug-replaced-predicted-spawn.md)
- [No scenario reached the wrap of a counter](bug-sweep-counter-wrap.md)
- [A deposed primary released the events of its own fork](bug-deposed-primary-releases-fork.md)
- [The API served the events of tick 0 before any disk had them](bug-start-events-before-fsync.md)
- [A takeover listed two standbys on one machine](bug-two-replicas-on-one-machine.md)
- [A diverged primary aborted its node when it seeded a spare](bug-diverged-primary-seeds-spare.md)
- [One match crashed node after node](bug-load-crash-spreads.md)
- [A large state or a slow restore kept a match from getting a standby](bug-spare-dropped-for-lag.md)
- [Listed standbys could not take over, and no metric said so](bug-standby-cannot-take-over.md)
- [Healthy matches froze under etcd's NOSPACE alarm](bug-etcd-alarm-freezes-matches.md)
- [No match failed over for up to 5 s after an etcd alarm](bug-failover-after-alarm.md)
- [Healthy matches froze in the first seconds of an etcd alarm](bug-start-of-alarm-freezes-matches.md)
- [A match never ended if only its primary had lost etcd](bug-end-without-etcd-link.md)
- [Failures that a match still does not survive in time](bug-limits-of-failover.md)
- [What the fixes cost on the tick path and in a failover](cost-of-fixes-0.4.md)
- [A primary that received nothing replaced its healthy standbys](bug-deaf-primary-replaces-standbys.md)
- [A primary that could neither serve nor hand over kept its match](bug-useless-primary-with-heartbeats.md)
- [A slow or throttled primary kept its match](bug-slow-primary.md)
- [A standby without the last frames left its clients to time out](bug-end-at-lagging-standby.md)
- [A client with a large world capacity discarded views that it needed](bug-too-few-retained-views.md)
- [A pause between `receive` and `send` timed out a client](bug-timeout-after-pause.md)
- [A player who quit and returned at once was refused](bug-return-in-tick-of-quit.md)
- [After a pause of the match, nothing was interpolated for 100 views](bug-clock-after-moved-schedule.md)
- [The downlink cap was exceeded after the last tick](bug-cap-after-last-tick.md)
- [A node kept saving events into a segment that had lost its earlier records](bug-overwritten-segment.md)
- [A truncated segment needed a restart of the node](bug-restart-after-truncation.md)
- [Damage at the end of a segment was taken for a torn tail](bug-unreported-segment-damage.md)
- [A truncation of a stopped node's last records was not reported](bug-truncation-after-stop.md)
- [A damaged frame made a node offer an acknowledged result again](bug-close-record-after-gap.md)
- [An unreadable or truncated archive file counted as a copy](bug-damaged-copy-counted.md)
- [A corrupt archive file outlived its acknowledgement](bug-corrupt-file-after-acknowledgement.md)
- [One unreadable segment hid all results of a node, and disabled its quota](bug-unreadable-segment.md)
- [A lost scratch file made saved events 404, and kept a log open for ever](bug-scratch-file-restoration.md)
- [A corrupt `origins.two` was replaced silently](bug-corrupt-origins.md)
- [The checks of free space missed inodes and a separate journal volume](bug-disk-space-checks.md)
- [Standbys of a match with many events did not trim their logs](bug-standby-trim.md)
- [`match export` failed when a running node deleted a segment](bug-export-during-trim.md)
- [`doctor` accepted an expired certificate](bug-doctor-expired-certificate.md)
- [Listings and large checkpoints made healthy primaries fail over](bug-requests-delay-ticks.md)
- [A drain or cordon ignored its request's fields](bug-drain-ignores-body.md)
- [A rollout left results on no running node](bug-abandoned-results.md)
- [A drain counted damaged archive files as copies](bug-drain-counts-damaged-copy.md)
- [The error for a match of 0.2.0 did not name the cause](bug-unexplained-old-match.md)
- [A restored record refused a repeated creation that omitted a default](bug-unrecorded-defaults.md)
- [A standalone node served no result after a restart on a full disk](bug-standalone-full-disk.md)
- [After a restore of etcd, an acknowledgement deleted a more complete copy unread](bug-unread-copy-after-restore.md)
- [An aborted result was unreadable during an etcd alarm](bug-result-unreadable-during-alarm.md)
- [One wrong clock still freed match ids early](bug-unconfirmed-acknowledgement-time.md)
- [Retransmissions of a result's chunks filled a slow link](bug-chunk-retransmissions-fill-link.md)
- [A repeated fetch request started a second transfer](bug-repeated-fetch-request.md)
- [A drain ended during a long transfer](bug-long-transfer-ends-drain.md)
- [The drain's timeout ended a transfer that was progressing](bug-drain-timeout-ends-transfer.md)
- [A drain waited without limit for a busy target](bug-drain-waits-for-stalled-target.md)
- [The rebuild of a corrupt file offered an acknowledged result again](bug-rebuild-offers-acknowledged.md)
- [An acknowledgement deleted a result of which only the events were read](bug-unread-result-deleted.md)
- [Three results that are still denied or unavailable](bug-open-older-release-results.md)
- [An old backup hid the result of a match that had moved](bug-old-backup-hides-moved-match.md)
- [A standalone node denied a result that it had lost](bug-standalone-denies-lost-result.md)
- [A standalone node that restarted on a full disk could not complete an acknowledgement](bug-standalone-full-disk-acknowledgement.md)
- [After a restore during an upgrade, matches of 0.3.0 were denied](bug-mixed-release-restore.md)
- [Reads of a corrupt result blocked all other results](bug-corrupt-result-blocks-reads.md)
- [A damaged close record undid a standalone acknowledgement](bug-damaged-close-record.md)
- [The tools dropped the intact pages of a damaged archive file](bug-tools-skip-damaged-archive.md)
- [A cordoned node refused requests and took new matches, and a drain waited for a level load](bug-cordon-and-drain.md)
- [Large fleets found no standby or no room beside idle machines](bug-stale-worker-sample.md)
- [Replicas shared a zone although another was available](bug-shared-zone.md)
- [A node that moved to another machine left its keys in etcd](bug-machine-keys.md)
- [A partial copy became an orphaned file without a log line](bug-silent-orphan.md)
- [An installation with a relative prefix failed](bug-relative-install-prefix.md)
- [Two fixes slowed the failovers of a lost zone](bug-zone-loss-store-load.md)
- [A scenario could state one bound twice](bug-duplicate-scenario-bound.md)
- [One wrong clock freed the ids of acknowledged matches](bug-clock-frees-match-ids.md)
- [A backup of etcd from 0.2.0 hid every later result](bug-backup-without-identity.md)
- [A corrupt only copy was denied, and a full disk hid intact results](bug-corrupt-only-copy.md)
- [The upgrade steps made matches and results unreachable](bug-upgrade-steps.md)
- [Open: the quota is exceeded](bug-open-storage.md)
- [A predicted spawn was confirmed with another player's object](bug-spawn-key-after-owner-change.md)
- [A predicted spawn was confirmed with an object of the seat's previous holder](bug-spawn-key-of-previous-seat-holder.md)
- [`disconnect` left the seat taken after a change of the client's address](bug-lost-disconnect.md)
- [A game that called `exit` ended every node in turn](bug-exit-in-game-code.md)
- [Two creations of one match id blocked each other for minutes](bug-creation-livelock.md)
- [Several players whose inputs crashed the game ended most nodes](bug-crashing-players.md)
- [A level load that got its process killed ended every node](bug-killed-level-load.md)
- [A failover restarted the timeout of a client's event backlog](bug-backlog-timeout-after-failover.md)
- [`match export` printed a creation that had lost its id](bug-export-of-lost-creation.md)
- [A step of the wall clock deleted the log of acknowledgements](bug-acknowledgement-log-clock.md)
- [A stale copy hid the complete copies of a match that had moved](bug-stale-copy-hides-moved-match.md)
- [A resimulated input saw its player's projectile standing still](bug-resimulated-spawn-motion.md)
- [The drawn time left its speed limits](bug-drawn-time-speed.md)
- [A replaced client was told that it had been kicked](bug-kick-in-tick-of-rejoin.md)
- [A drain with a corrupt copy left a result on one machine](bug-drain-with-corrupt-copy.md)
- [An interrupted creation left an orphaned file and a false alert](bug-interrupted-creation-orphan.md)
- [A match vanished if its node stopped right after the creation](bug-stop-before-first-tick.md)
- [The last page of an aborted match ended before the result's last tick](bug-short-last-page.md)
- [Pages of events were short after timeouts](bug-short-pages-after-timeouts.md)
- [Requests that need two round trips always timed out between distant machines](bug-query-timeout-with-distant-replicas.md)
- [A refused removal of a standby froze a match for the rest of an alarm](bug-standby-removal-during-alarm.md)
- [The polls of new workers delayed a fleet's first failovers](bug-new-fleet-polls.md)
- [A full event queue returned events before their view](bug-events-before-their-view.md)
- [An input that got its process killed ended every node](bug-killed-primary.md)
- [The upgrade test failed one day after its fixture was written](bug-upgrade-test-depends-on-date.md)
- [A throttled uplink ended a session with `kProtocolError`](bug-input-gap-reason.md)
- [The client did not wrap the fields of a predicted spawn](bug-wrapped-field-of-spawn.md)
- [A game that cached its initial world could not create a second match](bug-cached-initial-world.md)
- [The last events of a match waited for etcd](bug-last-events-wait-for-store.md)
- [A stale copy was served while the complete ones were on nodes that the backup lacks](bug-stale-member-hides-later-copies.md)
- [A match stayed `running` after its clients were told of the abort](bug-running-after-restore.md)
- [`missing_nodes` named a running node after a restore](bug-former-member-stays-missing.md)
- [A corrupt file reserved the id of an expired match](bug-corrupt-file-reserves-id.md)
- [A gap in the snapshots was forgotten when the rate limit fell to 20](bug-gap-before-minimum-rate.md)
- [Obsolete writes can commit after a restore of etcd](bug-stale-write-after-restore.md)
- [A match depends on its last other machine even if that is throttled](bug-throttled-last-peer.md)
- [Late replication took clients of an unloaded worker below 20 snapshots per second](bug-late-replication-at-full-rate.md)
- [A client whose clock ran 2.5% fast stopped interpolating](bug-client-clock-rate.md)
- [An event that was lost in an outage waited for the next tick](bug-event-after-outage.md)
- [A destroyed `UdpClient` kept its seat after one burst of loss](bug-closing-in-an-outage.md)
- [Open: views stall on a lossy link that barely carries the world's changes](bug-marginal-link.md)
- [A partitioned zone that reached etcd took matches from healthy replicas](bug-partitioned-zone-with-etcd.md)
- [Some nodes did not ask the workers from before a loss of keys](bug-forgotten-retained-workers.md)
- [A drain never ended while its target kept restarting](bug-drain-with-restarting-target.md)
- [A delayed write of the store's identity makes results `not_found` (open)](bug-delayed-identity-write.md)
- [Three sweep seeds with wrong answers from known issues (open)](bug-late-sweep-wrong-answers.md)
