# A result was read slowly from a distant store

**Found by** an independent, model-run test: about 200 kB/s with the store 40 ms away.

**Cause.** The node filled a page of any `limit` with reads of 1,000 events, and each of those takes about seven round trips.

**Fix.** After the first read has shown that the match is over, the next one asks the store for the rest of `limit`. With
`limit=20000` and a round trip of 40 ms, the simulator reads 790 kB/s instead of 126 kB/s. Real processes on a loaded machine read
12,700 to 15,200 events per second instead of 2,700 to 2,800 (three reads each). The default `limit` is as slow as before.

**Test.** `DistantStoreTest.LargePageOfAResultTakesFewRoundTrips`.
