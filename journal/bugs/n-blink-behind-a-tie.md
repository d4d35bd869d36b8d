# A link that came up for a moment behind a tie got its gateway denied

Status: fixed. 0.6.0 denies the whole district.

## Found by
A model testing the fixes to [ties](r129-tied-district-is-denied.md) on real agents.

## How it showed
The block of three gateways of a tied district lifted for 0.15 s. In 3 runs of 6, one or two of them were then denied to the end, with no mark.

## Cause
One direct echo showed that a gateway was on this side, so its next silence was a death.

## Fix
Beside a tie, direct echoes count only once they have gone on for 3 s, with no relay and no doubt.
Two real runs then denied nobody. A link that is up for longer needs a new proof when it fails, and in 11 simulated fleets that came in time.

## Cost
Beside a tie, a neighbor that dies just after it was met, doubted or relayed is denied only by an inquest.

## Tried in vain
Nothing.

## Test
`TestAMomentOfDirectEchoesBringsNobodyToThisSideOfATie`.
