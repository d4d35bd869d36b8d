# An outage beside a center has it marked `partitioned` for seconds

Status: open.

## Found by
A model testing the doors. It is what is left of [the lost dates](r110-brief-mark-loses-every-date.md).

## How it showed
30 of 192 gateways stop beside the center with the lowest id. Its answers are marked for about 5 s, and its history gets a gap.

## Cause
It loses 11 of its 12 neighbors, and with them the views that its count rests on.

## Fix
None.

## Cost
None.

## Tried in vain
Nothing.

## Test
`TestAnOutageOfASixthOfTheFleetBesideACenterDoesNotMarkIt` in protocol/census is marked.
