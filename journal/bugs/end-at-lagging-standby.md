# A standby without the last frames left its clients to time out

**Found by** a model-run reading of the failure model, and reproduced by an independent, model-run test on real processes.

**Symptom.** A client that reached only one standby at the end of its match got `kTimedOut`, and lacked the last events.

**Cause.** A match ends once two machines have its last frame. A third replica that learned of the end without that frame
could not say `kMatchEnded`, and closed its sessions silently.

**Fix.** It fetches the rest of the log from the other members, which stay for 10 s while a client has not confirmed the
end. It applies those frames, verifies their hashes, and ends the sessions as usual. If no member supplies them, it
closes silently as before.

**Rejected.** Fetching only the events would miss a kick or a rejoin in the last frames, and could send one player's
events to another.

**Cost.** A new call between nodes. Such a standby can keep its draining node for 10 s longer.

**Test.** `LaggingStandbyEndTest.ClientThatReachesOnlyThatStandbyGetsTheLastEventsAndTheEnd`.
