# A lost standby justified the deletion of a copy

**Found by** the sweep's check of deletions, in seed 10459.

**How it showed.** A restarted node deleted its copy of a running match, and a saved event remained on one machine.

**Cause.** The node asks the primary whether two current replicas have every saved event on disk. The primary counted each
listed standby, and a standby that is lost stays listed until it is replaced. That standby's disk had been restored from
a backup.

**Fix.** The answer counts no standby that is gone or silent.

**Failed attempt.** Requiring in addition that some standby can lead would still count a lost one beside a live one that
lacks the events.

**Test.** `ResultFaultsTest.StandbyThatIsLostDoesNotJustifyADeletion`. Its scenario failed on 76 of 200 seeds, and now on none.
