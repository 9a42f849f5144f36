# Drains and damaged outbox files

**Problem.** The outbox replaced the transfers between nodes before their tests were ported. Porting them found these defects.
All figures are simulated.

| Symptom | Cause | Fix |
| --- | --- | --- |
| A drain exited with 0 although the only file of a result was corrupt. | The store had all that the node could upload, which counted as a confirmation. | The match stays pending until the result is complete or acknowledged. |
| Eight results on 2 Mbit/s sent 143% of their bytes; the limit is 120%. | The request size grew until requests timed out. | It grows only after a request that took under a third of the timeout. |
| A node that returned after the pruning revived its match. | Its first report had no creation time. | See the outbox's tests of pruning. |
| A drained node accepted a request for up to 50 ms after it became empty. | The condition was evaluated by a timer. | It is evaluated for each request. |
| The same node then missed the test's 2 s limit for its exit. | Its deregistration waited for a registration cycle that a pause of the store had stalled. | It deregisters directly. |

**Wrong guesses.** The timer looked like the whole cause of `DrainedNodeExitsWhileRequestsKeepArriving`, and it hid the second
one. Waiting for the cycle looked necessary, lest a late heartbeat register the node again, but the store already ignores
heartbeats of a deregistered run.

**The rebuild.** It scanned the whole journal in one task of the archive thread, which also writes and reads every other outbox
file. At 4 GiB that had taken [6.7 s](bugs/corrupt-result-blocks-reads.md) on real processes. Options, of which only the last was built:

- Another thread. It needs a second owner of the directory, and a model of it in the simulator.
- The log's segment range in the file's header. That changes the format, and fails if the header is the damaged part.
- One segment per task. A task reads at most 64 MiB, and gives up its transfer slot afterwards, so four rebuilds cannot stop the
  uploads. A waiting scan holds only its index. Each damaged match still reads the whole journal once.

**Verification.** A retained file matters only after a restore of the store, up to a day later, when the quota may have deleted
its log. So the node verifies it hourly. With 1.2 GB of files that reads 0.33 MB/s (extrapolated). A file that cannot be rebuilt
costs a scan of the journal every hour until its retention ends.

**The exit rule.** The simulator has no drain timeout. `drain_status.h` holds the process's rule, so that simulated tests apply
that rule and not a copy.
