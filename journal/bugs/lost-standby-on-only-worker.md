# A standby that had lost its game was never replaced on the only other worker

**Found by** an independent, model-run test with real processes.

**Symptom.** A deterministic game saves more than 1 MiB, and two machines with one worker each are usable. After one crash of the game, the match had
no ready standby for good. A second crash, a minute later, aborted it.

**Cause.** Such a standby cannot get the full state, so it must be replaced. The search excluded its worker, that worker refused a
learner beside a listed replica, and the last standby is never removed without a replacement.

**Fix.** After a first search has found no other worker, the primary asks that one too, as it does for a replica that is gone. A worker accepts a learner beside
a standby that has diverged or lost its state. A standby whose load has failed still excludes its worker, because it repeats the load itself.

**Cost.** A game with a large save that keeps diverging now gets one new standby after another on two machines, as it does on three.

**Test.** `GameRecoveryTest.StandbyThatLosesALargeGameIsReplacedOnTheOnlyOtherWorker`. On real processes, the finder's case and its two variants had a ready
standby 1 s after the crash, and survived the second one.
