# A journal that is deleted under a running node

**Problem.** A write to an unlinked file succeeds. After `rm -rf` of the data directories, events were still delivered as
saved, and none could be read after a restart. The lock was on the data directory, so two nodes could also share one journal
through a symlink.

| Option | Finding |
| --- | --- |
| Detect it, and become unhealthy or exit | Right for one node. If a cleanup job hits all nodes, the events that were already saved are lost with the processes. |
| Detect it, and log a new seed of each replica | Keeps the events that are in memory, but not the earlier ticks, and needs work on the worker's thread. |
| **Keep the needed segments open, and copy them back** | Loses nothing, and involves only the journal's thread. Built as `JournalGuard`. |

Before each commit, the thread compares the current segment's inode with its path and checks its size: two `statx` calls. It checks
the other needed segments and both directory locks every 100 ms, since a long match needs dozens of segments. inotify
would be exact, but a user gets only 128 instances, and it does not report a parent directory that is renamed. Segments that no open log
needs are not held, so deleting them frees space.

Truncation cannot be undone. The node then counts nothing as durable until it restarts.

- The check comes before the write. After it, a truncated file has its size again, with zeros in it.
- For the same reason, the first version missed truncation: it closed the file first, which sets its size. The test found that.
- Archive files are not held open, because there can be thousands. Their holders already check each other's copies.
- The simulator does not model this: the guard sits below the file system interface that the simulator replaces.
