# Two quick restarts of a dual-stack gateway gave a false conflict

Status: fixed.

**Found by** a model testing the fixes for twins, on real agents.

**How it showed.** After two crashes within a second, lookups were refused as a conflict for 30 s, for 8 gateways of 38.

**Cause.** A neighbor had the second run's echo from one address, and then the third's from the other, and took the two to have run at once.

**Fix.** If the holder's run is new, the rival must echo again.

**Cost.** A twin of a gateway that has just restarted is marked two round trips later.

**Test.** `TestRunsThatFollowEachOtherAtTwoAddressesAreNoTwins`.
