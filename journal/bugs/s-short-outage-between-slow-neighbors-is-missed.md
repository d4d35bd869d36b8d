# An outage of 8 s between slow neighbors was in no event and no gap

Status: open.

## Found by
A model that tested the recent fixes of the core on real agents.

## How it showed
The gateways beside a feeder had round trips of 2.4 s, and the feeder was off for 8 s. In 3 runs of 3, 17 of 48 gateways' outages left only the `up` of a restart. The preview of 0.7.0 has that too.

## Cause
By reading, the center counts a silence from its own doubt, which [comes late there](s-down-between-slow-neighbors-is-dated-late.md). A neighbor's word of a long silence names only one id.

## Fix
None yet. Counting from the center's doubt mended it on good links. Next, the whole stretch needs the last probe that its edge had answered.

## Cost
None.

## Test
`TestAShortOutageBetweenSlowNeighborsLeavesADownOrAGap`, which is marked.
