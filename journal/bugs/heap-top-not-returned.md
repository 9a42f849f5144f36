# The free top of a thread's heap stayed resident

**Found by** `OperationsTest.NodeReturnsTheMemoryOfEndedMatches`, which failed in some runs. It requires three nodes to
return half of what 60 matches took. They kept 16 to 19.5 MB of 35 to 45 MB. Four runs of 0.3.0 kept 15 to 17 MB.

**Cause.** `malloc_trim` returns the free pages inside each heap, but the top of the main heap only. The top of another
thread's heap is returned by `free`, if it exceeds `M_TRIM_THRESHOLD`. glibc raises that threshold to twice the largest
mapped block that has been freed, up to 64 MiB. Levels are loaded on threads that exit, so their heaps kept up to 1.6 MB
each, depending on the order of the frees. `mincore` above each heap's top pointer showed it.

**Fix.** `HeapMaintainer` fixes the threshold at 128 KiB, maps blocks from 512 KiB on, and turns the fast bins off.
In 48 runs the nodes then kept 13.4 to 17.5 MB, with a median of 14.9, and the test passed each time. Its limit was 17.8 MB
or more, so the margin of the worst runs is small. The rest is code pages, thread-local buffers and partly used pages.
The test is unchanged. [cost-of-fixes-0.4.md](../cost-of-fixes-0.4.md) has the CPU time.

**Test.** `HeapMaintainerTest.TopOfTheHeapOfAThreadThatHasExitedIsReturned`.

**Failed attempts.**

- The first guess was that the heap did not count as sparse, or that huge pages had filled it. Every sample was sparse,
  and had no huge page after the trim.
- A fixed threshold alone left tops of 0.7 to 1.3 MB. `malloc_trim` merges the fast bins into the top, and does not shrink it.
- With blocks mapped only from 1, 4 or 31 MiB on, the nodes kept 17 to 23 MB.
