# Filtered reads of one match made other matches fail over

Found by an independent, model-run test of the guards. With 128 connections that repeated a filtered read of a running match, six other
matches changed their primary 14 to 27 times in 15 s.

**Cause.** Each request scanned page after page for 2 s. The worker copied, serialized and encrypted each page between its ticks, without a limit.

**Fix.** A worker sends one full page per 4 ms, or as many bytes in smaller ones, and refuses a read that has waited for 100 ms. A node has two
reads of a match in progress, so further ones wait there and not in the worker's queue, where they would time out and be repeated. Filtering on
the worker was rejected: the scan would still run between ticks, and unfiltered reads cost the same.

**Cost.** The readers of a worker's running matches share 16 MB/s.

**Test.** `EventReadLoadTest.ConcurrentScansGetALimitedRateOfPagesAndNoError`.

| That test, on real processes | Responses in 15 s | Changes of a primary | Longest gap |
| --- | --- | --- | --- |
| Before | 1,634 | 18 | 0.37 s |
| After | 768 | 0 | 0.03 s |
