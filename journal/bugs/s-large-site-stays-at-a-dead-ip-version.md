# Part of a large site stayed at an IP version that its uplink had lost

Status: open.

## Found by
A model that tested the core on real agents.

## How it showed
All gateways and seeds had both IP versions. The uplink of a site of 20 stopped passing one. After 135 s, 3 or 4 were still found at that version, marked `relayed`, in 3 fleets of 3. Sites of 1, 6 and 12 all moved within 45 s.

## Cause
Not traced. By reading, `confinedToSite` has the versions tested only while few neighbors answer directly. Mates that have moved end the cut and relay for the rest.

## Fix
None yet.

## Cost
None.

## Tried in vain
Testing the versions whenever two neighbors are relayed, however many answer directly. 30 of 100 answers still had the dead version.

## Test
`TestALargeSiteWhoseUplinkLosesOneIPVersionUsesTheOther`, which is marked.
