# A waiting read of events took twice its time limit

**Found by** an independent, model-run test of the core. With the store 60 ms away and 15 other readers, the second of two reads
of one page with `wait_s=1` took 6.3 to 7.9 s, against a limit of 6 s.

**Cause.** [A request that joins an older read](event-read-shares-older-read.md) needs a second read, which got a timeout of its own.
The feed has the same design.

**Fix.** `WaiterTable` fails every request that is still pending one request timeout after its `wait_s`. That replaces the separate
deadline of a scan.

**Test.** `WaitingRequestTest.RequestThatJoinsAnOlderReadKeepsItsTimeLimit`. Only its read of events fails without the fix.
