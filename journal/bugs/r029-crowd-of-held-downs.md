# Held downs came out for a crowd that had returned during a fade

Status: fixed.

## Found by
A model testing the clients.

## How it showed
47 of 100 gateways that were back in time were reported down.

## Cause
Only 32 are looked up at a time, and the rest came out after 0.7 s.

## Fix
The rest wait 4 s for the watch's late news, and for as long as lookups keep finding others. A refused lookup is asked again. One that settles nothing in 4 s still holds nothing back, since that is the stated bound.

## Cost
With hundreds due at once, downs come up to 4 s late.

## Test
`TestNoneOfACrowdThatReturnedInAFadeIsGone`.
