# After a clean stop, a restore undid later retirements

Status: fixed.

**Found by** a tester of the record, on real agents. It was a lead.

**How it showed.** An agent was stopped, a backup was copied over its folder, and the retirements made since were gone.

**Cause.** That was by design: the second copy of the retirements was removed at a clean stop, so the backup was all that the next run knew.

**Fix.** [The register](../register.md) has files that no backup can be copied over, and every other gateway has a copy.

**Cost.** A restore is no way to take retirements back. `--unretire` is.

**Test.** `TestNoDecisionIsLostThroughCrashesCutsClocksRollbacksAndRestores` and `TestAllFilesOfTheReleaseWithRanksOpenWhole` in runtime/store.
