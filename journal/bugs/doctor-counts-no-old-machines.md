# During an upgrade, `doctor` said that the old build ran on no machine

**Found by** an independent, model-run test of the upgrade from 746c1906.

**Cause.** A build's layout counts only nodes with the caller's protocol versions, because no others can share a match with it.

**Fix.** `doctor` says that such a build runs only on nodes of another version, and does not judge its layout.

**Test.** `LayoutCheckTest.DoesNotJudgeABuildOfAnotherProtocolVersion`.
