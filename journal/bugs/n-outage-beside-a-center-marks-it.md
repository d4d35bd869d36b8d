# An outage beside a center had it marked `partitioned` for seconds

Status: fixed.

## Found by
A model testing the doors. It was what was left of [the lost dates](r110-brief-mark-loses-every-date.md).

## How it showed
30 of 192 gateways stopped beside the center with the lowest id. Its answers were marked for about 5 s, and its history got a gap.

## Cause
It lost 11 of its 12 neighbors, and with them the views that its count rests on. The count dipped for a moment, and the mark then lasted as after a heal.

## Fix
It went with [the fix for fades](n-whole-fleet-is-marked.md): a dip that no verdict bears out begins no lasting mark. The test has 4 s of marks just before that change, and none with it.
Nor had 12 ids of the center, with clean stops or crashes, or one run on real agents.

## Cost
None.

## Tried in vain
Holding every mark back for two verdicts. The 4 s stayed.

## Test
`TestAnOutageOfASixthOfTheFleetBesideACenterDoesNotMarkIt` in protocol/census.
