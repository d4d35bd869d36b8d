# An outage of 8 s between slow neighbors was in no event and no gap

Status: fixed.

## Found by
A model that tested the recent fixes of the core on real agents.

## How it showed
The gateways beside a feeder had round trips of 2.4 s, and the feeder was off for 8 s. In 3 runs of 3, 17 of 48 gateways' outages left only the `up` of a restart. The preview of 0.7.0 has that too.

## Cause
The center counted a silence from its own doubt, which [comes late there](s-down-between-slow-neighbors-is-dated-late.md), even after the feeder's return. A neighbor's word of a long silence named only one id.

## Fix
The center remembers for 25 s who has restarted with no verdict or goodbye. Word of a long silence counts for all of those in a row.
A slow edge also gives that word if its neighbor has a new run after 5 s of silence, since it may never have doubted it.

## Cost
A crash and restart beside a slow gateway can leave a gap though it took only 2 s.

## Test
`TestAShortOutageBetweenSlowNeighborsLeavesADownOrAGap` in lab/run/recorded has outages of 5 to 11 s. It passed on 48 seeds.
