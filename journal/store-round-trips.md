# Round trips and timeouts of store requests

A request's time grew with its rows times the store's distance. Five timeouts gave it up, none stopped its work, and the same work was sent again.
From 13 ms on, a backlog was never uploaded. The simulated store charged nothing for a round trip, so no test saw that.

## Decisions

- **Several queries share a round trip.** `SqlTransaction::enqueue_query` takes a row handler, and `flush` is the only wait. The simulator counts those
  calls, so it charges what PostgreSQL would, and gives each node two connections.
- **A batch locks and reads all its changed ids at once,** and then only writes. Reports take at most 4 round trips, uploads 3, and a page of the feed 7.
- **Pipelines have no size limit.** The limit of 7 kB kept a paused node from holding locks, because PostgreSQL's idle timeout runs only after a
  synchronization point. The connection now sends such a point every 7 kB without waiting for its answer, and starts a segment only when the socket has room for it.
  New statements are prepared in the same pipeline.
- **Uploads share requests.** One for each result would allow 33 per second and node at 20 ms (two connections, three round trips; computed). After an
  outage all three replicas send the same results, so further nodes would not add to that.
- **Only the client times out:** after 1.5 s in its queue, where the request is dropped, or after 2 s of silence, when it closes the connection and the server
  cancels the statement. A caller that can do without a read may stop waiting.
- **A failure halves the next batch,** and the first failure after a success also halves the limit of each match in it.

## Measured

Three nodes, PostgreSQL 15 with a synchronous standby, a delaying proxy and the load shared three cores of a busy 32-core VM. Each of 10,000 results has one event.
The row for 20 ms is the backlog of a store outage. For the others the tables were emptied and the nodes restarted, which is included. One run each.

| Round trip | Uploaded per second | Read from the feed per second, by one reader |
| --- | --- | --- |
| 0 ms | 531 | 4,413 |
| 20 ms | 680 | 506 |
| 100 ms | 128 | 117 |

A node that retained all 10,000 then drained with status 0 in 27 s, at 100 ms. Before these changes, 400 results took 31 s at 15 ms.
Large results were not measured: a node has at most two uploads of 512 KiB in progress.

## What failed

- **Deleting the repeat of an urgent request.** With 15% of the requests lost, a creation then missed its deadline of 4.5 s
  (`LoneStandbyLeadsWithinASecondWhileStoreRequestsAreLost`, seed 38). The repeat stays, but runs only on an idle connection, waits twice the last
  response time, and cannot fail the request. So it adds nothing to an overloaded node's queue.
- **One shared limit of the batch size.** It cycled between 5 and 10, and four matches stayed in the batch of the one that timed out.
- **A limit only for each match** would shrink every batch to one during an outage, and was not built.
