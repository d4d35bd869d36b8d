# Ids that were not in the fleet were named silent for ever

Status: fixed.

**Found by** models testing an operator's work on real agents: once with a gateway from a bench, and once with one that had been off for three generations of the roster.

**How it showed.** Every gateway named the bench's ids, or the long-stopped one, in a range's `silent`.

**Cause.** `silent` was also filled from neighbors' lost peers. Those are saved, and knocked on for ever so that a partition can heal.

**Fix.** An origin with a trusted roster names only ids that are in it. The lost peers are still knocked on.

**Cost.** None.

**Test.** `TestALostPeerThatIsNotInTheRosterIsNotNamedSilent`.
