# A leaf that is long dead gets `retry` in the first 5 s of a host's failure

Status: open.

## Found by
A second reader, a model, who took out the time that `verify` had allowed L3 after a host's fault.

## How it showed
In the simulator, a host or a site lost power. Lookups of leaves whose leases had lapsed long before were held until 5 s after that, so attempts of 3 s got `retry`. L3 has no such exception. Leaves that had said goodbye were denied within 0.6 s.

## Cause
A denial needs the word of every host that is not missing, and one is missing only after 5 s. It may hold the lease of a leaf that has lost the other site.

## Fix
None. A site that has lately heard the other say that it has no such lease either could deny by itself, at the risk of a leaf that has just returned there.

## Test
`TestALeafThatIsLongDeadIsDeniedAsAHostFails` in lab/run/sim is marked. `verify` reports it under L3, but none of its phases has a dead leaf as a host fails. The lab's checker holds a lookup to its time only while members and hosts are at rest.
