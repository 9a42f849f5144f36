# A backend that polled its pending results kept the nodes from uploading them

**Found by** an independent, model-run test of the core, on real processes.

**How it showed.** 300 matches ended during an outage of the store, and the backend polled each result. A minute after the store's return, three were uploaded.

**Cause.** All requests of a node shared one queue, in which they expire. The polls kept it full, so reports and uploads expired too, and the polls never succeeded.

**Fix.** Heartbeats, reports and uploads skip the queue. They take at most one connection and every second turn in that way, so a backlog of uploads cannot starve the API.

**Cost.** A scan of the queue for each request that starts. During uploads, the API can have only one of the two connections.

**Test.** `RequestsOfTheNodeAndOfTheBackendTakeTurns`.
