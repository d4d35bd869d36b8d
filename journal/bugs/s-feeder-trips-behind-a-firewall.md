# A feeder that tripped behind a firewall was refused for the whole block

Status: fixed.

## Found by
A model that traced the generated storms for refusals.

## How it showed
We added two trips to `firewall` at 300. Ranges over the feeder behind the firewall gave up until the run ended, 50 s later, and so did some lookups of its gateways.

## Cause
Each of the dead needs an inquest by every way, and a range needs all of them at once. A way had room for 24, and had all of them tried by the same two ends, which have room for 24 too.

## Fix
A center has room for 24 for each default budget of its own, up to 1,536. It shares them out among up to 64 of the pairs that prove the tie through it. Any such pair was good enough before, so the proof is the same.

## Cost
A center sends five tries a second for each inquest, for its first 5 s. The dead still wait about 15 s. A way with the default budget still has room for only 24.

## Tried in vain
Having keepers ask for an inquest after 0.1 s, in place of 1 s, gave up 106 against 102.

## Test
`TestAFeederThatTripsBehindAFirewallIsListed`, which had 8 of 10 ranges refused with room for one pair.
