# Bugs

- [The API served a deposed primary's result, and stale holders unlisted complete copies](deposed-result.md)
- [A zone that is cut off unlisted the healthy copies of results](partition-unlists-holders.md)
- [`missing_nodes` names a running node that lost its seed (open)](missing-node-without-seed.md)
- [Nodes deleted results that nobody had acknowledged](deletion-by-inference.md)
- [After etcd lost keys, a result was `not_found` and its id could be taken](uncertain-not-found.md)
- [Running nodes did not notice a restore of etcd](unnoticed-restore.md)
- [A node that missed a restore of etcd denied a match and gave its id away](missed-restore.md)
- [Under a saturated etcd, repeated creations replaced running matches](late-record-restoration.md)
- [After a restore of etcd, a node reported its own address as a duplicate name](false-duplicate-name.md)
- [A copy that could not be orphaned kept an expired id taken](failed-orphaning.md)
- [Late replication took clients below 20 snapshots per second](superseded-snapshots.md)
- [A result could not be copied across a lossy network](large-response-loss.md)
- [A match waits for etcd although its primary is back](takeover-waits-for-etcd.md)
- [The scenario checks waived too much](checker-waivers.md)
- [An acknowledgement deleted a copy that the backend had not read](unread-copy-deleted.md)
- [The free top of a thread's heap stayed resident](heap-top-not-returned.md)
- [A lost standby justified the deletion of a copy](lost-standby-confirms-deletion.md)
- [A match that ended during a restore of etcd had no readable result](end-without-last-tick.md)
- [An ended match had no readable result after takeovers at its last tick](unrecognised-last-frame.md)
- [A match became `ended` after a standby had aborted it](abort-became-end.md)
- [An ended match stayed `aborted` after a restore of etcd](end-stayed-aborted.md)
- [A deposed primary reported the abort of an ended match](deposed-primary-reports-abort.md)
- [Holders left a record from a backup as it was](outdated-record.md)
- [A replaced primary resumed its match after a restore of etcd](fork-after-restore.md)
- [A restore of etcd undid acknowledgements](lost-acknowledgement.md)
- [Three gaps in the repetition of lost acknowledgements](acknowledgement-not-repeated.md)
- [A restore of etcd undid acknowledgements whose records had expired](expired-acknowledgement-not-repeated.md)
- [An acknowledgement at a node of 0.3.0 was not logged](acknowledgement-at-older-node.md)
- [A key rotation disabled the repetition of lost acknowledgements](rotation-disables-repetition.md)
- [A restore of etcd frees the id of an acknowledged match (open)](restore-frees-acknowledged-id.md)
- [Results from the time on an empty etcd are not served after a restore (open)](result-of-interim-store.md)
- [An old backup orphaned a later match with the same id](old-backup-orphans-later-match.md)
- [A match with one standby did not end while a disk hung](end-with-stalled-disk.md)
- [A costly match was handed to healthy workers](costly-match-spreads.md)
- [A standby reported an abort while the primary was still delivering saved events](abort-cuts-off-events.md)
- [A client misses the last saved events if the primary fails just after an exception (open)](abort-without-last-saved-events.md)
- [`match export` and `replay` mixed two matches with one id](export-of-reused-id.md)
- [Bugs in results that stay open](../open-result-limits.md)
- [Review of the tests that changed for 0.4](../test-review-0.4.md)
- [A new primary acknowledged inputs that it never got](false-input-acknowledgement.md)
- [A client was told `kMatchEnded` or `kKicked` without its last events](reason-without-last-events.md)
- [Clients were dropped as too far behind when a stalled disk recovered](backlog-of-unsaved-events.md)
- [A client that held events for their view lost the last ones](held-events-deadlock.md)
- [A used token was accepted again after a step of the wall clock](used-token-after-clock-step.md)
- [A player who was kicked at the join was told `kTokenAlreadyUsed`](end-before-admission.md)
- [A failover freed the seat of a dropped client](seat-lost-after-drop.md)
- [Two cut-off machines aborted every healthy match](minority-aborts.md)
- [SIGHUP and SIGTERM killed a node whose program had a thread](signals-with-own-thread.md)
- [AF_XDP aborted the node on Linux 6.1](xdp-send-ring.md)
- [With AF_XDP in a time namespace, clients got two views per second](xdp-time-namespace.md)
- [A node aborted when it could not start a thread](thread-start.md)
- [A long error message of the game aborted the node](long-game-error.md)
- [Live objects were reported as despawned after a join](false-despawn.md)
- [A despawned id named a new object](object-id-wrap.md)
- [A predicted spawn was confirmed with an older object](spawn-key-wrap.md)
- [A change in one field's statistics sent a whole type again](demotion-resent-type.md)
- [Rewind differed from what the client drew](rewind-mismatch.md)
- [Assigning a World made the standbys diverge](world-assignment.md)
- [The API hung with 128 connections, and senders without a credential could occupy it](api-event-loop.md)
- [Refused requests took effect, and nodes failed to answer for a match](request-answers.md)
- [A replica that was cut off issued tokens after the end](token-after-end.md)
- [A standby issued a token for an ended match when its partition healed](token-after-healed-partition.md)
- [A failed drain ended the JSON log with a plain line](plain-line-after-failed-drain.md)
- [A drain without etcd caused repeated and needless takeovers](drain-takeover-loop.md)
- [A former primary took its match back after a handover](lost-handover-notice.md)
- [A throttled primary filled its link with a seed during its standby's takeover](yielding-primary-seeds-spare.md)
- [The only standby sealed late, because a throttled primary's link dropped its answers](quorum-read-behind-a-full-queue.md)
- [A healthy primary waited for the takeover of its throttled standby](primary-yields-to-throttled-standby.md)
- [A primary that was cut off reported `running` after the end](running-after-end.md)
- [A deposed primary answered as if its ended match were running](deposed-primary-answers.md)
- [A node without a link to the primary answered 503 for a healthy match](cut-link-requests.md)
- [A primary that resumed from a pause listed a spare that was gone](spare-listed-after-pause.md)
- [Replicas shared a zone for 30 s after another had returned](late-zone-repair.md)
- [A node that reached only etcd deleted registrations and delayed aborts forever](isolated-node.md)
- [A primary without etcd kept its match through drains](drain-with-primary-without-etcd.md)
- [A match stayed paused although a draining node had room](draining-node-refuses-standby.md)
- [`%2F` in a match id selected another operation](encoded-slash.md)
- [Alerts missed the events of a node's first seconds](alerts-after-outage.md)
- [One silent connection to etcd blocked failovers for good](silent-etcd-connection.md)
- [One endpoint of another etcd cluster aborted healthy matches](foreign-etcd-endpoint.md)
- [Answers of a healthy etcd were discarded on https endpoints](grpc-trailers.md)
- [A failed reload changed the keys, and looked like a success](partial-reload.md)
- [A drain ended with status 142 if nothing read the log](blocked-log-at-exit.md)
- [`doctor` passed with files that the node could not read](doctor-as-root.md)
- [Open: a burst of creations delays running matches](creation-burst.md)
- [Floods without a credential](floods.md)
- [A client froze after a change of its address or IP family](client-frozen-after-path-change.md)
- [A player who had left, or was refused, kept a seat](seat-of-absent-player.md)
- [Spectators could not send commands](spectator-command.md)
- [A sender without a token delayed every join of a worker](connect-limit-without-token.md)
- [One crashed or quiet client made every seed large](idle-client-in-seed.md)
- [A kicked client with every event got `kTooFarBehind`](kick-after-dropped-events.md)
- [An idle cluster refused every match](idle-refusal.md)
- [Empty seats kept an expired snapshot cost](expired-cost-of-empty-seats.md)
- [Workers admitted too many matches after restarts](admission-after-restart.md)
- [Empty seats lowered the snapshot rate](empty-seats.md)
- [Spectators took the capacity of a new match's players](spectators-in-empty-seats.md)
- [Snapshots revealed that a hidden player was near](hidden-avatar-anchor.md)
- [A wrapped field left its range between two inputs](wrap-between-inputs.md)
- [A predicted spawn stood still](replaced-predicted-spawn.md)
- [No scenario reached the wrap of a counter](sweep-counter-wrap.md)
- [A deposed primary released the events of its own fork](deposed-primary-releases-fork.md)
- [The API served the events of tick 0 before any disk had them](start-events-before-fsync.md)
- [A takeover listed two standbys on one machine](two-replicas-on-one-machine.md)
- [A diverged primary aborted its node when it seeded a spare](diverged-primary-seeds-spare.md)
- [One match crashed node after node](load-crash-spreads.md)
- [A large state or a slow restore kept a match from getting a standby](spare-dropped-for-lag.md)
- [Listed standbys could not take over, and no metric said so](standby-cannot-take-over.md)
- [Healthy matches froze under etcd's NOSPACE alarm](etcd-alarm-freezes-matches.md)
- [No match failed over for up to 5 s after an etcd alarm](failover-after-alarm.md)
- [Healthy matches froze in the first seconds of an etcd alarm](start-of-alarm-freezes-matches.md)
- [A match never ended if only its primary had lost etcd](end-without-etcd-link.md)
- [Failures that a match still does not survive in time](limits-of-failover.md)
- [What the fixes cost on the tick path and in a failover](../cost-of-fixes-0.4.md)
- [A primary that received nothing replaced its healthy standbys](deaf-primary-replaces-standbys.md)
- [A primary that could neither serve nor hand over kept its match](useless-primary-with-heartbeats.md)
- [A slow or throttled primary kept its match](slow-primary.md)
- [A standby without the last frames left its clients to time out](end-at-lagging-standby.md)
- [A client with a large world capacity discarded views that it needed](too-few-retained-views.md)
- [A pause between `receive` and `send` timed out a client](timeout-after-pause.md)
- [A player who quit and returned at once was refused](return-in-tick-of-quit.md)
- [After a pause of the match, nothing was interpolated for 100 views](clock-after-moved-schedule.md)
- [The downlink cap was exceeded after the last tick](cap-after-last-tick.md)
- [A node kept saving events into a segment that had lost its earlier records](overwritten-segment.md)
- [A truncated segment needed a restart of the node](restart-after-truncation.md)
- [Damage at the end of a segment was taken for a torn tail](unreported-segment-damage.md)
- [A truncation of a stopped node's last records was not reported](truncation-after-stop.md)
- [A damaged frame made a node offer an acknowledged result again](close-record-after-gap.md)
- [An unreadable or truncated archive file counted as a copy](damaged-copy-counted.md)
- [A corrupt archive file outlived its acknowledgement](corrupt-file-after-acknowledgement.md)
- [One unreadable segment hid all results of a node, and disabled its quota](unreadable-segment.md)
- [A lost scratch file made saved events 404, and kept a log open for ever](scratch-file-restoration.md)
- [A corrupt `origins.two` was replaced silently](corrupt-origins.md)
- [The checks of free space missed inodes and a separate journal volume](disk-space-checks.md)
- [Standbys of a match with many events did not trim their logs](standby-trim.md)
- [`match export` failed when a running node deleted a segment](export-during-trim.md)
- [`doctor` accepted an expired certificate](doctor-expired-certificate.md)
- [Listings and large checkpoints made healthy primaries fail over](requests-delay-ticks.md)
- [A drain or cordon ignored its request's fields](drain-ignores-body.md)
- [A rollout left results on no running node](abandoned-results.md)
- [A drain counted damaged archive files as copies](drain-counts-damaged-copy.md)
- [The error for a match of 0.2.0 did not name the cause](unexplained-old-match.md)
- [A restored record refused a repeated creation that omitted a default](unrecorded-defaults.md)
- [A standalone node served no result after a restart on a full disk](standalone-full-disk.md)
- [After a restore of etcd, an acknowledgement deleted a more complete copy unread](unread-copy-after-restore.md)
- [An aborted result was unreadable during an etcd alarm](result-unreadable-during-alarm.md)
- [One wrong clock still freed match ids early](unconfirmed-acknowledgement-time.md)
- [Retransmissions of a result's chunks filled a slow link](chunk-retransmissions-fill-link.md)
- [A repeated fetch request started a second transfer](repeated-fetch-request.md)
- [A drain ended during a long transfer](long-transfer-ends-drain.md)
- [The drain's timeout ended a transfer that was progressing](drain-timeout-ends-transfer.md)
- [A drain waited without limit for a busy target](drain-waits-for-stalled-target.md)
- [The rebuild of a corrupt file offered an acknowledged result again](rebuild-offers-acknowledged.md)
- [An acknowledgement deleted a result of which only the events were read](unread-result-deleted.md)
- [Three results that are still denied or unavailable](open-older-release-results.md)
- [An old backup hid the result of a match that had moved](old-backup-hides-moved-match.md)
- [A standalone node denied a result that it had lost](standalone-denies-lost-result.md)
- [A standalone node that restarted on a full disk could not complete an acknowledgement](standalone-full-disk-acknowledgement.md)
- [After a restore during an upgrade, matches of 0.3.0 were denied](mixed-release-restore.md)
- [Reads of a corrupt result blocked all other results](corrupt-result-blocks-reads.md)
- [A damaged close record undid a standalone acknowledgement](damaged-close-record.md)
- [The tools dropped the intact pages of a damaged archive file](tools-skip-damaged-archive.md)
- [A cordoned node refused requests and took new matches, and a drain waited for a level load](cordon-and-drain.md)
- [Large fleets found no standby or no room beside idle machines](stale-worker-sample.md)
- [Replicas shared a zone although another was available](shared-zone.md)
- [A node that moved to another machine left its keys in etcd](machine-keys.md)
- [A partial copy became an orphaned file without a log line](silent-orphan.md)
- [An installation with a relative prefix failed](relative-install-prefix.md)
- [Two fixes slowed the failovers of a lost zone](zone-loss-store-load.md)
- [A scenario could state one bound twice](duplicate-scenario-bound.md)
- [One wrong clock freed the ids of acknowledged matches](clock-frees-match-ids.md)
- [A backup of etcd from 0.2.0 hid every later result](backup-without-identity.md)
- [A corrupt only copy was denied, and a full disk hid intact results](corrupt-only-copy.md)
- [The upgrade steps made matches and results unreachable](upgrade-steps.md)
- [Open: the quota is exceeded](open-storage.md)
- [A predicted spawn was confirmed with another player's object](spawn-key-after-owner-change.md)
- [A predicted spawn was confirmed with an object of the seat's previous holder](spawn-key-of-previous-seat-holder.md)
- [`disconnect` left the seat taken after a change of the client's address](lost-disconnect.md)
- [A game that called `exit` ended every node in turn](exit-in-game-code.md)
- [Two creations of one match id blocked each other for minutes](creation-livelock.md)
- [Several players whose inputs crashed the game ended most nodes](crashing-players.md)
- [A level load that got its process killed ended every node](killed-level-load.md)
- [A failover restarted the timeout of a client's event backlog](backlog-timeout-after-failover.md)
- [`match export` printed a creation that had lost its id](export-of-lost-creation.md)
- [A step of the wall clock deleted the log of acknowledgements](acknowledgement-log-clock.md)
- [A stale copy hid the complete copies of a match that had moved](stale-copy-hides-moved-match.md)
- [A resimulated input saw its player's projectile standing still](resimulated-spawn-motion.md)
- [The drawn time left its speed limits](drawn-time-speed.md)
- [A replaced client was told that it had been kicked](kick-in-tick-of-rejoin.md)
- [A drain with a corrupt copy left a result on one machine](drain-with-corrupt-copy.md)
- [An interrupted creation left an orphaned file and a false alert](interrupted-creation-orphan.md)
- [A match vanished if its node stopped right after the creation](stop-before-first-tick.md)
- [The last page of an aborted match ended before the result's last tick](short-last-page.md)
- [Pages of events were short after timeouts](short-pages-after-timeouts.md)
- [Requests that need two round trips always timed out between distant machines](query-timeout-with-distant-replicas.md)
- [A refused removal of a standby froze a match for the rest of an alarm](standby-removal-during-alarm.md)
- [The polls of new workers delayed a fleet's first failovers](new-fleet-polls.md)
- [A full event queue returned events before their view](events-before-their-view.md)
- [An input that got its process killed ended every node](killed-primary.md)
- [The upgrade test failed one day after its fixture was written](upgrade-test-depends-on-date.md)
- [A throttled uplink ended a session with `kProtocolError`](input-gap-reason.md)
- [The client did not wrap the fields of a predicted spawn](wrapped-field-of-spawn.md)
- [A game that cached its initial world could not create a second match](cached-initial-world.md)
- [The last events of a match waited for etcd](last-events-wait-for-store.md)
- [A stale copy was served while the complete ones were on nodes that the backup lacks](stale-member-hides-later-copies.md)
- [A match stayed `running` after its clients were told of the abort](running-after-restore.md)
- [`missing_nodes` named a running node after a restore](former-member-stays-missing.md)
- [A corrupt file reserved the id of an expired match](corrupt-file-reserves-id.md)
- [A gap in the snapshots was forgotten when the rate limit fell to 20](gap-before-minimum-rate.md)
- [Obsolete writes can commit after a restore of etcd](stale-write-after-restore.md)
- [A match depends on its last other machine even if that is throttled](throttled-last-peer.md)
- [Late replication took clients of an unloaded worker below 20 snapshots per second](late-replication-at-full-rate.md)
- [A client whose clock ran 2.5% fast stopped interpolating](client-clock-rate.md)
- [An event that was lost in an outage waited for the next tick](event-after-outage.md)
- [A destroyed `UdpClient` kept its seat after one burst of loss](closing-in-an-outage.md)
- [A flood from a backend's own address closed its new connection](flood-from-own-address.md)
- [Open: views stall on a lossy link that barely carries the world's changes](marginal-link.md)
- [A partitioned zone that reached etcd took matches from healthy replicas](partitioned-zone-with-etcd.md)
- [Some nodes did not ask the workers from before a loss of keys](forgotten-retained-workers.md)
- [A drain never ended while its target kept restarting](drain-with-restarting-target.md)
- [A delayed write of the store's identity makes results `not_found` (open)](delayed-identity-write.md)
- [Three sweep seeds with wrong answers from known issues (open)](late-sweep-wrong-answers.md)
- [An abort was published before any disk had it](abort-before-fsync.md)
- [A restore offered acknowledged results again although their holders knew better](acknowledgement-lost-in-restore.md)
- [A backlog of results never reached a distant store](backlog-never-reached-distant-store.md)
- [A `BroadcastPlayer` dropped events after a long frame](broadcast-drops-unpolled-events.md)
- [Nodes answered for another incarnation than the one that owns the id](cached-owner-of-an-id.md)
- [With little free space, the scenario checker reported a false `event_undone`](checker-ignores-archive-files.md)
- [A commit without a standby was confirmed](cleared-standby-names-confirmed-a-commit.md)
- [On a busy worker, a tick of 200 to 400 ms counted as a crash](core-wait-counts-as-hang.md)
- [With a custom relevance rule, the node sent snapshots that no client could decode](custom-rule-empty-baseline.md)
- [A dead WebSocket to the primary was never replaced](dead-websocket.md)
- [A demo's listener got the changes of internal page types](demo-page-changes.md)
- [A witness over 100 ms away never became a voter](distant-witness.md)
- [`doctor` counted an asynchronous standby](doctor-counts-asynchronous-standby.md)
- [`doctor` named the API's certificate when the players' one had expired](doctor-names-wrong-certificate.md)
- [A node that was down until its match was pruned could not finish a drain](drain-after-prune.md)
- [A drain exited with 0 although a match needed its disk](drain-discards-vote.md)
- [A broadcast was lost in a drain after an abort, or never ended](end-of-aborted-broadcast.md)
- [A player's name aborted a C# match, and engines got other bytes than a command had](engine-text-and-bytes.md)
- [Filtered reads of one match made other matches fail over](event-reads-delay-ticks.md)
- [A restore lost the event types of a build that was newer than the backup](event-types-after-restore.md)
- [One spectator aborted a match by crashing its game three times](evicted-player-aborts-match.md)
- [The example backend never repeated a failed settlement while matches kept finishing](example-backend-retries.md)
- [A match whose etcd record expired during the upgrade stayed `running`](expired-reservation.md)
- [An exported demo had other events than its viewer](exported-demo-events.md)
- [Live objects were reported as despawned soon after a join](false-despawn-after-join.md)
- [Readers of the feed exhausted a node's memory](feed-readers-exhausted-memory.md)
- [The feed returned a result after its acknowledgement](feed-returned-acknowledged-result.md)
- [Filtered lists failed in a LATIN1 database](filtered-list-failed-in-latin1.md)
- [A finished drain exited with 3](finished-drain-status.md)
- [A flapping standby left hundreds of copies, which blocked results](flapping-standby-left-hundreds-of-copies.md)
- [A full store gave no feed](full-store-gave-no-feed.md)
- [Zombies at process 1, a lost OOM score, and games that a terminal stopped](game-process-surroundings.md)
- [A failed scenario did not show why the game had exited](scenario-hid-game-output.md)
- [`to_string` crashed in a GCC program with libraries from Clang](enum-argument-from-gcc.md)
- [TLS to PostgreSQL failed if the node could not enter `HOME`](unreachable-home-directory.md)
- [A node whose disk hung kept its primaries and took new ones](hung-disk-keeps-replicas.md)
- [Level loads accumulated, threads kept a low priority, and daemons outlived the node](game-threads-and-children.md)
- [The memory limit aborted a match in C# and in a relevance rule](memory-limit-aborts-match.md)
- [A crash on another thread removed an innocent player](crash-on-other-thread.md)
- [After a prune, `migrate` dropped results and reservations, and exited with 0](import-after-prune.md)
- [A confirmed kick was dropped if its player had just crashed the game](kick-during-game-crash.md)
- [A kick that waited for a lagging standby held up all later requests](kick-holds-later-requests.md)
- [A large result could not be acknowledged](large-result-could-not-be-acknowledged.md)
- [Replies of certain sizes timed out behind a TLS terminator](large-tls-records-timed-out.md)
- [A session that ended during a large snapshot never got its last events](last-events-behind-a-snapshot.md)
- [A late primary sent fewer than 20 snapshots per second](late-primary-below-minimum-rate.md)
- [Layouts did not survive what the product said](layout-promises.md)
- [A timer aborted a match that had finished](link-timeout-aborts-finished-match.md)
- [The list omitted confirmed matches, and showed outdated phases in recovery mode](list-omits-confirmed-match.md)
- [A long failure timeout blocked creations](long-failure-timeout.md)
- [Players went on playing an aborted match](minority-plays-after-abort.md)
- [A node never left a writable server that was not its store](node-stayed-on-wrong-server.md)
- [One of two players forced a handover every 2 s](one-player-forced-handovers.md)
- [One player took all WebSockets and descriptors of a node](one-player-takes-websockets.md)
- [Reads of event pages delayed a token by 10 s](pages-delay-other-responses.md)
- [Error messages quoted the password of a URL](password-in-error.md)
- [A paused node brought pruned results back](paused-node-revives-pruned-match.md)
- [Behind a pooler, nodes ran each other's statements](pooler-mixed-up-statements.md)
- [The manual's PostgreSQL set-up refused the manual's restore, and servers in other subnets](postgresql-access-rules.md)
- [The avatar's arrays were zero in the predicted world](predicted-avatar-array.md)
- [`store prune` in recovery mode made the store refuse results that were not uploaded yet](prune-in-recovery-mode.md)
- [`store status` listed nodes as reconciled that had reported nothing to the restored store](reconciled-with-another-database.md)
- [A relative path in `store.url` started at the working directory](relative-store-path.md)
- [A custom relevance rule cost the same at any snapshot rate](relevance-cost-was-not-shed.md)
- [The node repeated a crashing command until the match was aborted](repeated-crashing-command.md)
- [A restored row of a pruned match hid the later match of its id](restored-pruned-row.md)
- [A restore lost the unacknowledged results of nodes that had drained with status 0](retired-nodes-and-restore.md)
- [Concurrent rosters filled a match's queue with their own repeats](roster-repeats-fill-queue.md)
- [Two reads of a running match's events needed the store](running-events-need-the-store.md)
- [Clients, event pages and results disagreed on which events were saved](saved-tick.md)
- [Quotes, a comment or white space became part of a secret](secret-file-syntax.md)
- [A takeover waited for a standby that could only send](send-only-standby.md)
- [`systemctl stop` crashed the games on .NET](service-stop-crashes-engines.md)
- [A short fault collapsed a busy cluster](short-fault-collapsed-a-busy-cluster.md)
- [A decoded page of one event counted as a read of the last](short-page-counts-as-last.md)
- [One player kept an ended match on its nodes](slow-acknowledgements-after-the-end.md)
- [A second path with a small MTU ended a healthy session](small-second-path.md)
- [A seat's next holder was sent the despawns of objects that only the previous one saw](stream-of-previous-seat-holder.md)
- [With two paths, a snapshot that took a second never arrived](two-paths-restart-transfer.md)
- [`UdpClient` could not search for replicas](udp-client-cannot-search.md)
- [Bots on real processes bypassed the client's transport](bots-bypass-transport.md)
- [A client whose replicas were all replaced resumed after more than 2 s](slow-replica-search.md)
- [The WebSocket gateway dropped the shards of a large view (partly open)](gateway-drops-shards.md)
- [A thin link with a short queue gets fewer than 20 snapshots per second (open)](thin-link-short-queue.md)
- [A path whose MTU shrinks freezes the view for a round trip (open)](shrinking-path.md)
- [A view above 1.5 MB ends its session (open)](view-above-payload-limit.md)
- [A leak in a C# or Godot game removed an innocent player](leak-removes-player.md)
- [After an unannounced restore, a chosen id was `not_found` or started a second match](unannounced-restore.md)
- [Three protocols had changed since 746c1906 without a new version](unraised-protocol-versions.md)
- [An unread standard output evicted players and aborted the match](unread-game-output.md)
- [`min_free_seats` listed unresolved matches](unresolved-match-had-free-seats.md)
- [A match of AI players, or with a long reservation, deleted its own result](unused-match-deletes-result.md)
- [A filtered read with `wait_s` held its first event until it had scanned the match](wait-delays-first-event.md)
- [A browser with 1.5 kB of cookies could not open a WebSocket](websocket-with-cookies.md)
- [CI failed on a full disk](ci-on-a-full-disk.md)
- [A client took its primary's catch-up for a drift of its clock](catch-up-taken-for-drift.md)
- [A client whose clock ran 7% fast did not interpolate for its first 10 s](fast-clock-at-join.md)
- [After a failover, a client rejected valid deltas and needed a full snapshot](evicted-end-of-log.md)
- [A full snapshot that took over 128 ticks was followed by full snapshots without end](transfer-outlasts-history.md)
- [Reordering made snapshots undecodable on a lossless link](overtaken-snapshots.md)
- [`match_aborted` hid that the last saved events were missing](abort-hid-missing-events.md)
- [A cluster of over 32 nodes omitted a confirmed match from its list](large-cluster-list-omits-match.md)
- [A row that was deleted by hand freed its match's id](deleted-row-frees-id.md)
- [A restore right after an acknowledgement offered the result again](acknowledgement-unknown-to-holders.md)
- [A small deterministic game never got input frames](small-game-on-state-frames.md)
- [A client on a thin link took its varying delay for a drift of its clock](thin-link-taken-for-drift.md)
- [Batches of reports queued behind each other for seconds](report-batches-queue.md)
- [Each connect with an expired token read the store](expired-token-reads-store.md)
- [The simulation of 4,000 nodes needed over 90 GB](idle-peers-fill-memory.md)
- [A deletion that was committed seconds later still freed its match's id](deletion-committed-later.md)
- [Matches moved although no move could help their clients](futile-handovers.md)
- [A worker fell seconds behind beside workers with room](cooldown-blocks-overload-handover.md)
- [A short queue disconnected playing clients with `view_too_large`](short-queue-limits-view-size.md)
- [The backlog of a long first transfer was discarded](backlog-discarded.md)
- [A match stayed on a primary to which its clients had no route](second-lost-route.md)
- [A repeated attempt to read events ignored `result_revision`](repeated-read-drops-revision.md)
- [A standby that was cut off before the end ended the broadcast early](broadcast-ends-early.md)
- [A creation with players followed no failover](creation-roster-without-incarnation.md)
- [The list kept an old `free_seat_count` while the primary's node lacked the store](stale-free-seats.md)
- [The upgrade raised `saved_tick` within one `result_revision`](upgrade-raises-saved-tick.md)
- [An unresolved match that was acknowledged and then ended never offered its result](acknowledged-before-the-end.md)
- [A read of events got the answer of an older read](event-read-shares-older-read.md)
- [A result was read slowly from a distant store](slow-read-of-distant-result.md)
- [A token from after a kick by the game counted as revoked](token-after-kick-by-game.md)
- [The deletion check reported events that the store had](deletion-check-unserved-events.md)
- [A pruned unresolved match stayed unresolved after a restore](restored-row-without-voters.md)
- [An aborted match showed a lower term than before (no bug)](aborted-record-with-earlier-term.md)
- [A backlog of large results was uploaded slowly, and stored 1.7 times](large-results-upload-twice.md)
- [A request that raced a manual deletion missed recovery mode](request-races-deletion.md)
- [A deletion with a SQLite tool kept recovery mode on](sqlite-deletion-leaves-children.md)
- [With over 64 snapshots in flight, chained snapshots were undecodable](long-chain-stale-baseline.md)
- [Every transfer of a large view fails on a link with a short queue](large-view-on-short-queue.md)
- [Behind a proxy, a slow link queued seconds of stale snapshots](proxy-queue.md)
- [A hidden browser tab depended on timers to keep its seat](hidden-tab.md)
- [A thin second path froze the view after a level load](thin-second-path.md)
- [Two thin paths restarted a transfer without end](endless-transfer-restarts.md)
- [Open: a thin link resumes late after a failover](thin-link-after-failover.md)
- [Under a cap, a level load stopped the views and moved the match](level-load-under-a-cap.md)
- [A client at 5 frames per second lowered its own rate](late-read-taken-for-a-queue.md)
- [A client at 30 frames per second got 18 snapshots from a loaded worker](polling-delay-at-low-rate.md)
- [A match's first saved state was read from freed memory](saved-state-of-an-ended-thread.md)
- [A match whose replicas had all lost their game stayed running](lost-games-hang-match.md)
- [A successor that hung in set_level or restore stopped play for 60 s](hanging-restore-keeps-match.md)
- [One crash in save aborted a standalone match](standalone-crash-in-save.md)
- [One crash made a match with a large save slow for good](lost-process-counts-as-divergence.md)
- [An instance was put to use before it had the match's level](instance-without-its-level.md)
- [A standby waited 10 s for a peer that had been removed already](standby-misses-decided-record.md)
- [A drain and a stalled match waited for each other](drain-waits-for-stalled-match.md)
- [A standby behind a long queue stayed listed](standby-behind-a-queue.md)
- [A slow machine got standbys because it was empty](empty-slow-machine-gets-standbys.md)
- [A nearly full worker refused the standby that a takeover waited for](stalled-match-refused-a-standby.md)
- [A power loss of the cluster lost acknowledged inputs](acknowledged-input-lost-in-power-loss.md)
- [A restore offered an acknowledged result again if its holders had restarted](acknowledgement-lost-in-restart.md)
- [A restore offered a paid result again, without any event](empty-result-after-restore.md)
- [A drain timed out because a new standby fetched one batch of older events per round trip](history-fetch-limited-by-round-trip.md)
- [A restore lost the acknowledgement of an incomplete result](incomplete-acknowledgement-lost-in-restore.md)
- [After a power loss, a drain failed until the backend had acknowledged](drain-after-power-loss.md)
- [A drain took a running match's older events with it](drain-takes-older-events.md)
- [An abort during a failover returned tick 0, and its result never became complete](abort-during-failover.md)
- [Damage to the end of a killed node's journal was not reported](truncation-after-kill.md)
- [A backend that polled its pending results kept the nodes from uploading them](polls-starve-uploads.md)
- [During an upgrade, recovery mode started without a loss and did not end](recovery-mode-during-upgrade.md)
- [A node that had started during the store's outage denied lost results](restarted-node-denies-lost-rows.md)
- [A delay of all machines moved matches (partly open)](common-delay-moves-matches.md)
- [A large save made the other matches of its workers fail over](large-save-blocks-worker.md)
- [One suspected player could abort a match](suspect-aborts-match.md)
- [A slow restore returned the match to its former primary](slow-restore-returns-match.md)
- [The promotion of an asynchronous standby freed a running match's id (partly open)](promotion-frees-id.md)
- [A list omitted a match that was created behind a partition (partly open)](list-omits-isolated-match.md)
- [A waiting read of events took twice its time limit](shared-read-exceeds-time-limit.md)
- [A node stayed deregistered after a reload of the right keys](reloaded-node-stays-deregistered.md)
- [On a busy worker, a tick that awaited another thread counted as a crash](job-thread-wait-counts-as-hang.md)
- [A mostly idle thread delayed the timeout of a deadlocked tick by seconds](background-thread-excuses-deadlock.md)
- [A read error at one start deleted the voters' entries for good](read-error-deletes-voter-entries.md)
- [Creations that waited for the store blocked those with generated ids](registrations-take-capacity.md)
- [A node that was moved to another cluster kept its former peers](moved-node-keeps-peers.md)
- [Concurrent acknowledgements at one node starved each other](lookups-starve-acknowledgements.md)
- [A standby that had lost its game was never replaced on the only other worker](lost-standby-on-only-worker.md)
- [A learner behind a short delay was neither listed nor dismissed](learner-neither-listed-nor-dismissed.md)
- [A slow only standby on a lossy link cost snapshots (partly open)](slow-only-standby-on-lossy-link.md)
- [A handover right after its successor's load did not wait for the clients (partly open)](handover-right-after-load.md)
- [Play stops if the link between the last two machines is too slow (open)](two-machines-on-a-slow-link.md)
- [One large tick caused an endless series of takeovers](large-frame-takeover-loop.md)
- [A large frame kept a throttled primary for seconds](large-frame-keeps-throttled-primary.md)
- [A large frame made an only standby with a slow link take over](large-frame-promotes-slow-standby.md)
- [A periodic pass hid a restore from its node](pass-hides-lost-heartbeat.md)
- [A takeover listed two standbys on one machine](takeover-lists-one-machine-twice.md)
- [A drain that only waited for a broadcast exited with status 3](drain-times-out-while-waiting.md)
- [During an upgrade, `doctor` said that the old build ran on no machine](doctor-counts-no-old-machines.md)
- [A level that reached the memory limit crashed the ticks](oversized-level-crashes-ticks.md)
- [Lists failed after one node on each machine had crashed](list-needs-first-node-of-machine.md)
- [A primary played on after the abort when its partition ended](play-after-abort-when-standby-is-gone.md)
- [A game that got no core for a whole second counted as hung](starved-game-counts-as-hang.md)
- [A delayed heartbeat started recovery mode](delayed-heartbeat-starts-recovery.md)
- [A result kept may_lack_events after an abort before a new primary's first frame](abort-before-first-frame.md)
- [With a distant store, matches became unresolved eight at a time](unresolved-reports-overflow-queue.md)
- [A broadcast ends one segment early at a standby that is cut off](broadcast-ends-early-at-cut-off-standby.md)
- [A broadcast ended early after its replicas' nodes restarted](broadcast-ends-early-after-restarts.md)
