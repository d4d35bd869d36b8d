# A fleet with nearly all links under 128 kbit/s cannot carry the field load

Status: open.

## Found by
Models that ran the simulator's sweeps.

## How it showed
`fernlab sweep slow-radio --gateways 1000 --seed 39101` gave up 95 requests, on an earlier build.

## Cause
Not traced beyond full links. A range calls each member of its feeder, so one of 64 takes most of a second of its origin's link.

## Fix
There was no time for an attempt.

## Test
`TestAFleetOnTheNarrowestLinksCarriesTheFieldLoad` is marked to fail.
