# On long, lossy paths, ranges are refused for over 10 s

Status: open. The main cause is fixed.

## Found by
Models that ran the simulator's searches.

## How it showed
`fernlab sweep links-random --gateways 200 --seed 2 --attempt 3s` gave up 485 requests. 107 broke P4, and 119 P9.

## Cause
From a round trip of 1 s on, an attempt holds three. A range spent nearly two on finding its members, and one on calling them, so one lost call ended it. Each retry began anew.

## Fix
A retry at once calls the members whose addresses the last attempt learned. Every other retry then asks no collectors. That run now gives up 47 requests, with one violation each of P4 and P9. Those two are not traced.

## Cost
An origin keeps up to 64 addresses for each of its last 16 failed ranges.

## Tried in vain
Asking collectors in every retry too gave up 60, and in every third 56.

## Test
`TestRangesOnLongLossyPathsAreAnsweredWithinAFewShortAttempts`, in which 53 of 120 ranges were late. `TestNothingIsRefusedForLongOnMixedLinks` is still marked to fail.
