# A clone without a roster passed for a member of its bench's fleet

Status: fixed.

**Found by** a model reading the census.

**How it showed.** In the simulator, four gateways with a saved size, no roster and a silent seed founded a fleet with no mark.

**Cause.** Only a roster that lacked the gateway's own id showed a disk to be another's.

**Fix.** Without a roster, a gateway is a newcomer, and the saved size is dropped if it joins without reaching any seed.

**Tried in vain.** Dropping it in any case marked an old member for a day, if most of its seeds were retired.

**Cost.** Members that all lose their rosters and seeds at once wait 45 s, and are marked.

**Test.** `TestACountOnADiskWithoutARosterDoesNotExcuseSilentSeeds`.
