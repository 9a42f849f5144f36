# The upgrade steps made matches and results unreachable

**Found by** independent, model-run tests of the upgrade.

**Symptom.** After a cordon of the nodes of 0.2.0, requests for their matches got 503. After a cordon of the nodes of 0.3.0,
some results were on no running node.

**Cause.** 0.2.0 does not know the calls of later versions, and the load balancer used only new nodes. 0.3.0 gives up its
handover of results and still exits with 0.

**Fix.** The old programs cannot change, so the changelog has new steps: a second address beside 0.2.0, and a start of the
new version on each old data directory.

**Test.** Each sequence passed three runs with the released programs, as an upgrade to 0.4.0. One more run from 0.2.0 timed
out on overloaded cores. The repository has no test of them, because they need those programs.
