# Sweeping half a million records

## Problem

A region finishes about 500,000 matches a day, and etcd keeps each record for a day. The sweeper read them
in pages of 64, ten pages a second for the whole fleet. No test had more than 10,000 records, and the
simulator charges the same for every request. Reading the code against etcd's behaviour found two faults.

**A limit does not bound etcd's work.** etcd visits every key of the range in its index, to report their
count, and a write waits for the index's lock meanwhile. Real: one member of etcd 3.4.23 on a loaded AMD
EPYC (Zen 5) VM, with random ids and values of 100 bytes, through the JSON gateway; one run.

| Keys in the range | List with `limit` 64, p50 | A write alone, p50 / p99 | A write beside ten lists a second |
| --- | --- | --- | --- |
| 10,000 | 6 ms | 2 / 3 ms | 2 / 4 ms |
| 100,000 | 50 ms | 2 / 4 ms | 2 / 53 ms |
| 500,000 | 271 ms | 2 / 6 ms | 283 / 410 ms |

So within a day of the region's start, every takeover would have waited several times its own duration.

**With ids in the order of creation, nothing was deleted.** Each worker had its own cursor, and jumped to
one of its own matches after every fourth page. One of 4,000 workers reads a page every 400 s, in which
2,700 newer records appear, so it never reached the end again. A small cluster stopped in the same way behind
a few hundred unacknowledged records. This was read from the code, and the second case is a test.

## Options

| Option | Why not |
| --- | --- |
| Estimate the end of a range from the last page | Ids such as `eu-...` and `us-...` have gaps, and the step across one takes in everything behind it. A new worker has no estimate. |
| Fewer and larger pages | Each still blocks etcd, and thousands of records would be parsed between two ticks. |
| Move acknowledged records to keys with a lease | A creation would have to compare two keys, old nodes would not, and `GET /v1/matches` would still scan unacknowledged ones. |
| An index by expiry time | Two more writes per match, and no help for the list of matches. |
| A second key for one match in 512, at which a range ends, and one cursor in the store | Chosen. |

It is a skip list of two levels. A page costs two lists, over about 1,000 boundaries and 512 records,
and a read and a write of the cursor. A pass over 500,000 records takes 13 minutes (extrapolated). Matches
that an earlier release created have no boundaries, so ranges are short one retention after an upgrade.
