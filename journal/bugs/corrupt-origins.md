# A corrupt `origins.two` was replaced silently

**Found by** an independent, model-run test of stored data and the operator's tools.

**Symptom.** After one flipped byte, a node took its own archive files for another cluster's, and nothing named the
file.

**Cause.** The decoder substituted an id that no store has, and the node stored it.

**Fix.** The node keeps the content in a second file, and repairs either from the other. It and `journal list` report a
damaged one.

**Cost.** One more small file. Release 0.3.0 ignores it.

**Test.** `DamagedCopyTest.CorruptOriginsFileIsReportedAndRepaired`.
