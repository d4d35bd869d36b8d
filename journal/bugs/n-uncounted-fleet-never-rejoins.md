# A fleet that was never counted did not rejoin without a seed

Status: fixed. No release had it.

**Found by** a model testing the fixes against false denials on real agents.

**How it showed.** Ten gateways listed three seeds, of which one was not installed yet. After a power cut all but the seeds returned, found one another, and were never acknowledged. The last release took 15 s.

**Cause.** Silent seeds keep a fleet uncounted for its first day, and only a saved count showed that a gateway had been in a fleet. So they started as newcomers, which [found none without a seed](k01-second-fleet-behind-a-blocked-seed.md).

**Fix.** An acknowledged gateway that cannot count saves `fleet` with no size and at least one hour. Any saved `fleet` shows that it has been in one. It is still marked by its seeds.

**Cost.** After a restart in the first hour, the mark's day is up to an hour shorter. The file's format is the same.

**Test.** `TestAFleetThatWasNeverCountedRejoinsWithoutItsSeeds`.
