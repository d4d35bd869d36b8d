# On a random mix of links, ranges are refused for over 10 s

Status: open.

## Found by
Models that ran the simulator's searches.

## How it showed
`fernlab sweep links-random --gateways 200 --seed 2 --attempt 3s` gave up 521 requests. 113 broke P4, and 132 P9.

## Cause
Not traced.

## Fix
There was no time for an attempt.

## Test
`TestNothingIsRefusedForLongOnMixedLinks` is marked to fail.
