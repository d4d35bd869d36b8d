# One restart let newcomers behind a blocked seed found a second fleet

Status: fixed.

**Found by** a model testing the fixes against false denials on real agents.

**How it showed.** Five newcomers [waited for a blocked seed](k01-second-fleet-behind-a-blocked-seed.md), and one restarted. All were then acknowledged, and 27 of 30 lookups between the two fleets were denied with no mark. Clones of a bench image also founded a fleet once they were power-cycled.

**Cause.** A newcomer counted those who waited with it, and its next run took that count for a fleet's. A clone saved the bench's roster with its own id added, which made the bench's count its own.

**Fix.** Nothing is counted or saved in `fleet` before a gateway's first acknowledgement. Until the join, a roster goes back to disk as it was read.

**Cost.** None known.

**Test.** `TestNewcomersThatRestartStillWaitForASilentSeed` and `TestAnothersDiskIsSavedAsSuchUntilTheJoin`.
