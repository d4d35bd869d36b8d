# Part of a site stayed at an IP version that its uplink had lost

Status: fixed.

## Found by
A model that tested the core on real agents.

## How it showed
All gateways and seeds had both IP versions. The uplink of a site of 20 stopped passing one. After 135 s, 3 or 4 were still found at that version, marked `relayed`, in 3 fleets of 3. `TestASiteWhoseUplinkLosesOneIPVersionUsesTheOther` also failed once in about 30 runs, with a site of two.

## Cause
A gateway tests its versions by asking a seed to pass a message back to each address. Once a mate had moved, the seed reached the dead address through that mate. So the test of the dead version came back too.

## Fix
What a gateway sends to itself is passed on directly, with no second relay. In 3 fleets of 3, all 20 had then moved within 45 s.

## Cost
None. The seeds need this release.

## Tried in vain
Testing the versions whenever two neighbors are relayed, however many answer directly. 30 of 100 answers still had the dead version, and a large block would have had thousands call the seeds.

## Test
`TestWhatAGatewaySendsToItselfIsPassedOnDirectly`, which failed before the fix.
