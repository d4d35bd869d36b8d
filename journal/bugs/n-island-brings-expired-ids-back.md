# A district that returns after weeks brings expired ids back

Status: open. There was no time for a safe fix.

**Found by** a model testing an operator's work on real agents.

**How it showed.** Four gateways were off for three generations of the roster, and came back 35 s before their backhaul. An id that had expired was then in every roster again, and a new picture listed it as dark.

**Cause.** A roster that is two generations old is dropped only while it is untrusted. The four had come to trust one another's.

**Why it is not simply dropped.** A young fleet that merges with an old one makes the same jump, and its ids are of running gateways. Too many ids only cost a wrong name in a list of the silent, while too few can hide the living.

**Test.** `TestAnIslandThatHasTrustedItsOldRosterBringsNoExpiredIDBack` is expected to fail.
