# Damage to the history's newest events lost an outage with no gap

Status: fixed.

## Found by
A model testing the clients and connectors.

## How it showed
One flipped bit took a gateway's `down` and `up`, the last events of the file. `outage --history` exited 0, with no outage and no gap for that time.

## Cause
Damage showed only as missing numbers before a later event. A sound `until` line after it said that nothing else had happened.

## Fix
After a damaged line, no `until` counts until the next event. The gap that stands in for damaged events has no start, since one of them may have been a gap of any length.

## Cost
After damage, a report says that any earlier outage may be missing.

## Tried in vain
Nothing.

## Test
`TestDamageToTheNewestEventsLeavesAGap` and `TestTheGapForADamagedGapCoversAsMuch` in runtime/store.
