# A twin took the id of an acknowledged gateway

Status: fixed.

**Found by** a model testing the core on real agents.

**How it showed.** A second gateway started with a running one's id, while that was on a slow link, in a fade of 1.2 s, or blocked from it alone. Both were acknowledged, or the original withdrew, and lookups gave either address with no mark.

**Cause.** Four, which worked together.

- A neighbor gave the id to the newcomer as soon as the holder was a suspect.
- A join stopped counting those that withheld their consent after about 8 s.
- A twin's echo counted only while its challenge was open, which a slow link outlasts.
- No way back was learned from a relayed datagram with the gateway's own id, and one that had yielded read no relayed datagram.

**Fix.** An id moves to another run only after a goodbye or a verdict. Each answer to another claimant says where the id is held. Until it is acknowledged, a gateway that has been told so in the last 15 s answers no query, and it is acknowledged only once all in its range hold it. Late echoes count, and twins talk through the gateway that told them of each other.

The new search found one more: a restarted neighbor took the twin, gave it a verdict when it yielded, and then denied the id (seeds 19 and 106). The end of a neighbor whose id was lately named elsewhere now leaves a veto.

**Cost.** A gateway that crashes and returns at once at another address waits for the verdict on its old run, where three missed tries were enough. In a fleet of ten or fewer with blocks, that verdict can take over 10 s, as after any crash: 500 wide runs from seed 36000000 had 6 with a refusal, against 2. `Twin` is 7 bytes longer, and goes with each Sync to a rival.

**Tried in vain.** Dating a rival's echo by its next try: the audit moves that, so a restart elsewhere was taken for a conflict in 1 seed of 600. And word that an id runs behind a block put off the verdict on its old address for 15 s, until such word counted only from a gateway that holds the same address.

**Test.** `sim/twins_test.go`, a seeded search, since the checker of `fernlab chaos` takes ids to be distinct. Before the fix, `TestTwinsBesideSlowLinksFadesBlocksAndRestarts` failed 18 seeds of 24. `-twin-seeds` runs more.
