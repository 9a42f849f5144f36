# After a power loss, a drain failed until the backend had acknowledged

**Found by** a model-run review, which rejected the argument that it was unavoidable.

**How it showed.** The node with a match's longest log exited with 3, although the match's other replicas had healthy nodes.

**Cause.** The result counts the longest log as saved. A restore of the store would need its last events, and no other disk had them.

**Fix.** A node that is asked to verify its copy, and finds it shorter, fetches the asking node's file. It verifies the file, and retains it like
its own. The next verification then succeeds. Files move only in this case, so the store stays the only archive.

**Cost.** One copy of the file on each other active node of the match, until the retention ends. A node fetches one file at a time, 32 KiB per round trip.

**What remains.** As for any result, the last active holder waits for the acknowledgement.

**Tests.** `LongestLogDrainTest`.
